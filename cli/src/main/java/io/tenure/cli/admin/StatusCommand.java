package io.tenure.cli.admin;

import static io.tenure.cli.common.PlainText.formatConstant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.Consumers;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.NodeHealth;
import io.tenure.core.manager.health.PartitionHealth;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.http.monitor.StatusJson;
import io.tenure.protocol.map.NodeInfo;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = {
      "Show the health of partitions, nodes and managers.",
      "The exit code is 3 if a partition is unavailable."
    })
public final class StatusCommand extends AdminCommand {
  private static final int MAX_PRINTED_PROBLEMS = 20;
  private static final int MAX_PRINTED_PARTITIONS = 8;
  private static final int MAX_PRINTED_FAILOVERS = 5;

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    ClusterHealth health = client.fetchHealth();
    if (arguments.isJson()) {
      ObjectNode json = StatusJson.toJson(client.getClusterId(), health);
      fetchConsumerWarnings(health).forEach(json.withArrayProperty("warnings")::add);
      out.println(json);
    } else {
      printSummary(out, client.getClusterId(), health);
      printNodes(out, health);
      printProblems(out, health);
      printFailovers(out, health);
      StatusJson.listWarnings(health).forEach(warning -> out.printf("%nwarning: %s%n", warning));
      // Last, because measuring many consumers takes seconds.
      fetchConsumerWarnings(health).forEach(warning -> out.printf("%nwarning: %s%n", warning));
    }
    return health.computeState() == HealthState.UNAVAILABLE
        ? ExitCodes.UNAVAILABLE
        : ExitCodes.SUCCESS;
  }

  private List<String> fetchConsumerWarnings(ClusterHealth health) {
    if (health.getMap().getMode().isRestoring()) {
      return List.of("the cluster serves no application until 'tenure restore' has completed");
    }
    if (health.computeState() == HealthState.UNAVAILABLE) {
      return List.of("consumer lag is unknown while a partition is unavailable");
    }
    try (TenureClient client = arguments.connect()) {
      return new Consumers(client).listWarnings();
    } catch (TenureException e) {
      return List.of("consumer lag is unknown: " + e.getMessage());
    }
  }

  private static void printSummary(PrintWriter out, UUID clusterId, ClusterHealth health) {
    ManagerStatus status = health.findManagerStatus();
    out.printf("health      %s%n", formatConstant(health.computeState()));
    out.printf("cluster     %s, map version %d%n", clusterId, health.getMap().getVersion());
    out.printf(
        "partitions  %d: %d unavailable, %d degraded, %d moving%n",
        health.getMap().getPartitionCount(),
        StatusJson.countPartitions(health, HealthState.UNAVAILABLE),
        StatusJson.countPartitions(health, HealthState.DEGRADED),
        health.countMoves());
    out.printf(
        "managers    %s%n",
        status == null
            ? "no leader answers, so no partition can fail over"
            : status.getMemberAddressesList().stream()
                .map(
                    address ->
                        address.equals(status.getLeaderAddress()) ? address + " (leader)" : address)
                .collect(Collectors.joining(", ")));
  }

  private static void printNodes(PrintWriter out, ClusterHealth health) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "STATE", "ADDRESS", "HOST", "ZONE", "REPLICAS", "PRIMARIES"));
    for (NodeHealth entry : StatusJson.getSortedNodes(health)) {
      NodeInfo node = entry.node();
      String state =
          formatConstant(entry.state())
              + (node.lifecycle() == NodeInfo.Lifecycle.ACTIVE
                  ? ""
                  : ", " + formatConstant(node.lifecycle()));
      rows.add(
          List.of(
              node.name(),
              state,
              node.address(),
              node.host(),
              node.zone().isEmpty() ? "-" : node.zone(),
              entry.replicaCount(),
              entry.primaryCount()));
    }
    out.println();
    PlainText.printTable(out, rows);
  }

  private static void printProblems(PrintWriter out, ClusterHealth health) {
    Map<PartitionHealth, List<Integer>> problems = health.computeProblems();
    problems.entrySet().stream()
        .limit(MAX_PRINTED_PROBLEMS)
        .forEach(
            problem -> {
              List<Integer> partitions = problem.getValue();
              out.printf(
                  "%n%s: %s%n  partitions %s%s%n",
                  formatConstant(problem.getKey().state()),
                  problem.getKey().reason(),
                  partitions.stream()
                      .limit(MAX_PRINTED_PARTITIONS)
                      .map(String::valueOf)
                      .collect(Collectors.joining(", ")),
                  partitions.size() > MAX_PRINTED_PARTITIONS
                      ? " and %d more".formatted(partitions.size() - MAX_PRINTED_PARTITIONS)
                      : "");
            });
    if (problems.size() > MAX_PRINTED_PROBLEMS) {
      out.printf("%n%d more problems; --json lists all%n", problems.size() - MAX_PRINTED_PROBLEMS);
    }
  }

  private static void printFailovers(PrintWriter out, ClusterHealth health) {
    ManagerStatus status = health.findManagerStatus();
    if (status == null || status.getFailoversCount() == 0) {
      return;
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("FAILOVER FROM", "CAUSE", "PARTITIONS", "AGE"));
    status.getFailoversList().reversed().stream()
        .limit(MAX_PRINTED_FAILOVERS)
        .forEach(
            failover ->
                rows.add(
                    List.of(
                        failover.getRecord().getNodeName(),
                        formatConstant(failover.getRecord().getCause()),
                        failover.getRecord().getPartitionCount(),
                        failover.hasAgeMillis()
                            ? TimeUnit.MILLISECONDS.toSeconds(failover.getAgeMillis()) + "s"
                            : "-")));
    out.println();
    PlainText.printTable(out, rows);
  }
}
