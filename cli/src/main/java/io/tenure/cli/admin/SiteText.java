package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.common.PlainText;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Prints the JSON form of a site's status as plain text. */
record SiteText(PrintWriter out) {
  private static final int MAX_PRINTED_PARTITIONS = 10;

  void printStatus(JsonNode site) {
    printSummary(site);
    if (!site.path("ceiling_distance").isNull()) {
      out.printf("ceiling     %s indexes ahead%n", site.path("ceiling_distance"));
    }
    printPartitions(site.path("partitions"), "");
    if (!site.path("lost_tail").isEmpty()) {
      out.printf(
          "%nThe forced promotion lost every write after COPIED_INDEX, perhaps beyond"
              + " SOURCE_COMMIT_INDEX. Writes before %s are complete.%n",
          site.path("lost_tail")
              .valueStream()
              .map(row -> Instant.parse(row.path("copied_until").asText()))
              .min(Comparator.naturalOrder())
              .orElseThrow());
      printPartitions(site.path("lost_tail"), " as lost_tail");
    }
  }

  void printRoles(JsonNode site) {
    out.printf("site        %s, term %s%n", site.path("role").asText(), site.path("term"));
    if (!site.path("peer_endpoints").isEmpty()) {
      out.printf(
          "other site  %s at %s%n",
          site.path("peer_reachable").asBoolean() ? site.path("peer_role").asText() : "unreachable",
          site.path("peer_endpoints")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(",")));
    }
  }

  void printSummary(JsonNode site) {
    printRoles(site);
    out.printf(
        "standby     %s%s%n",
        site.path("lag_ms").isNull() ? "" : "%s ms behind, ".formatted(site.path("lag_ms")),
        site.path("promotable").asBoolean()
            ? "can be promoted"
            : PlainText.escapeText(site.path("promotion_refusal").asText()));
    if (site.path("grants_withheld").asBoolean()) {
      out.println(
          "locks       withheld until the old site is retired, or `tenure site confirm-stopped`");
    } else if (site.path("holdoff_remaining_ms").asLong() > 0) {
      out.printf(
          "locks       withheld for %d s more%n",
          Math.ceilDiv(site.path("holdoff_remaining_ms").asLong(), 1_000));
    }
  }

  /** Prints the partitions that are furthest behind. */
  private void printPartitions(JsonNode partitions, String jsonNote) {
    if (partitions.isEmpty()) {
      return;
    }
    List<String> fields = List.of("partition", "copied_index", "source_commit_index", "lag_ms");
    List<List<?>> rows = new ArrayList<>();
    rows.add(fields.stream().map(field -> field.toUpperCase(Locale.ROOT)).toList());
    partitions
        .valueStream()
        .sorted(
            Comparator.<JsonNode>comparingLong(row -> row.path("lag_ms").asLong())
                .thenComparingLong(
                    row ->
                        row.path("source_commit_index").asLong()
                            - row.path("copied_index").asLong())
                .reversed())
        .limit(MAX_PRINTED_PARTITIONS)
        .forEach(row -> rows.add(fields.stream().map(row::path).toList()));
    out.println();
    PlainText.printTable(out, rows);
    if (partitions.size() > MAX_PRINTED_PARTITIONS) {
      out.printf(
          "%d more partitions; --json lists all%s%n",
          partitions.size() - MAX_PRINTED_PARTITIONS, jsonNote);
    }
  }
}
