package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.common.PlainText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Prints the JSON form of a status as plain text. */
record StatusText(PrintWriter out) {
  private static final int MAX_PRINTED_PROBLEMS = 20;
  private static final int MAX_PRINTED_PARTITIONS = 8;
  private static final int MAX_PRINTED_SERVERS = 3;
  private static final int MAX_PRINTED_FAILOVERS = 5;

  void printStatus(JsonNode status) {
    printSummary(status);
    printNodes(status.path("nodes"));
    JsonNode problems = status.path("problems");
    problems.valueStream().limit(MAX_PRINTED_PROBLEMS).forEach(this::printProblem);
    if (problems.size() > MAX_PRINTED_PROBLEMS) {
      out.printf("%n%d more problems; --json lists all%n", problems.size() - MAX_PRINTED_PROBLEMS);
    }
    printFailovers(status.path("failovers"));
    status.path("warnings").forEach(warning -> printWarning(warning.asText()));
  }

  void printWarning(String warning) {
    out.printf("%nwarning: %s%n", warning);
  }

  private void printSummary(JsonNode status) {
    out.printf("health      %s%n", status.path("health").asText());
    out.printf(
        "restart     %s%n",
        status.path("safe_to_restart").asBoolean() ? "safe, one machine at a time" : "not safe");
    out.printf(
        "cluster     %s, map version %s%n",
        status.path("cluster_id").asText(), status.path("map_version"));
    out.printf(
        "partitions  %s: %s unavailable, %s degraded, %s moving%n",
        status.path("partitions"),
        status.path("unavailable_partitions"),
        status.path("degraded_partitions"),
        status.path("moving_partitions"));
    out.printf(
        "versions    %s; feature level %s%n", formatVersions(status), status.path("feature_level"));
    JsonNode managers = status.path("manager_details");
    out.printf(
        "managers    %s%n",
        managers.isEmpty() ? "no leader answers" : formatServers(managers, "follower"));
    if (!status.path("gateways").isEmpty()) {
      out.printf("gateways    %s%n", formatServers(status.path("gateways"), "up"));
    }
    if (status.has("site")) {
      new SiteText(out).printSummary(status.path("site"));
    }
  }

  /** Counts the servers of each version, and names them if they are few. */
  private static String formatVersions(JsonNode status) {
    Map<String, List<String>> serversByVersion = new TreeMap<>();
    for (String field : List.of("nodes", "manager_details", "gateways")) {
      for (JsonNode server : status.path(field)) {
        serversByVersion
            .computeIfAbsent(server.path("version").asText("unknown"), _ -> new ArrayList<>())
            .add(server.path(server.has("name") ? "name" : "address").asText());
      }
    }
    return serversByVersion.entrySet().stream()
        .map(
            entry ->
                entry.getValue().size() <= MAX_PRINTED_SERVERS && serversByVersion.size() > 1
                    ? "%s on %s".formatted(entry.getKey(), String.join(" and ", entry.getValue()))
                    : "%s on %d servers".formatted(entry.getKey(), entry.getValue().size()))
        .collect(Collectors.joining(", "));
  }

  private static String formatServers(JsonNode servers, String ordinaryState) {
    return servers
        .valueStream()
        .map(
            server -> {
              String state = server.path("state").asText();
              return server.path("address").asText()
                  + (state.equals(ordinaryState) ? "" : " (%s)".formatted(state));
            })
        .collect(Collectors.joining(", "));
  }

  private void printNodes(JsonNode nodes) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "STATE", "ADDRESS", "HOST", "ZONE", "REPLICAS", "PRIMARIES"));
    for (JsonNode node : nodes) {
      String lifecycle = node.path("lifecycle").asText();
      String zone = node.path("zone").asText();
      rows.add(
          List.of(
              node.path("name").asText(),
              node.path("state").asText() + (lifecycle.equals("active") ? "" : ", " + lifecycle),
              node.path("address").asText(),
              node.path("host").asText(),
              zone.isEmpty() ? "-" : zone,
              node.path("replicas"),
              node.path("primaries")));
    }
    out.println();
    PlainText.printTable(out, rows);
  }

  private void printProblem(JsonNode problem) {
    out.printf("%n%s: %s%n", problem.path("health").asText(), problem.path("reason").asText());
    JsonNode partitions = problem.path("partitions");
    if (!partitions.isEmpty()) {
      out.printf(
          "  partitions %s%s%n",
          partitions
              .valueStream()
              .limit(MAX_PRINTED_PARTITIONS)
              .map(JsonNode::asText)
              .collect(Collectors.joining(", ")),
          partitions.size() > MAX_PRINTED_PARTITIONS
              ? " and %d more".formatted(partitions.size() - MAX_PRINTED_PARTITIONS)
              : "");
    }
    out.printf(
        "  action: %s (runbook: %s)%n",
        problem.path("action").asText(), problem.path("alert").asText());
  }

  private void printFailovers(JsonNode failovers) {
    if (failovers.isEmpty()) {
      return;
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("FAILOVER FROM", "CAUSE", "PARTITIONS", "AGE"));
    for (JsonNode failover : failovers.valueStream().limit(MAX_PRINTED_FAILOVERS).toList()) {
      JsonNode age = failover.path("age_ms");
      rows.add(
          List.of(
              failover.path("node").asText(),
              failover.path("cause").asText(),
              failover.path("partitions"),
              age.isNull() ? "-" : TimeUnit.MILLISECONDS.toSeconds(age.asLong()) + "s"));
    }
    out.println();
    PlainText.printTable(out, rows);
  }
}
