package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.TenureClient;
import io.tenure.client.system.OperationClient;
import io.tenure.http.api.TopApi;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.TrafficReport;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure top}. */
@Command(
    name = "top",
    description = "Print the busiest keys, partitions and callers of the last 10 to 20 s.")
public final class TopCommand implements Callable<Integer> {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The rows of each table, at most 100. Default: ${DEFAULT-VALUE}.")
  int limit = TopApi.DEFAULT_LIMIT;

  @Mixin ClientArguments arguments;
  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Limits.checkRange("--limit", limit, 1, TrafficReport.MAX_LIST_SIZE);
    ObjectNode top;
    try (TenureClient client = arguments.connect()) {
      top = TopApi.fetchTop(OperationClient.of(client), limit);
    }
    PrintWriter out = spec.commandLine().getOut();
    if (arguments.isJson()) {
      out.println(top);
      return ExitCodes.SUCCESS;
    }
    double totalRate = top.path("requests_per_second").asDouble();
    out.printf(Locale.ROOT, "%.1f requests/s on %d nodes%n", totalRate, top.path("nodes").asInt());
    top.path("unanswered_nodes")
        .forEach(
            address -> out.printf("warning: the node at %s did not answer%n", address.asText()));
    printRows(out, top.path("keys"), totalRate, "partition", "kind", "key");
    printRows(out, top.path("partitions"), totalRate, "partition", "node");
    printRows(out, top.path("callers"), totalRate, "host", "principal");
    return ExitCodes.SUCCESS;
  }

  private static void printRows(
      PrintWriter out, JsonNode rows, double totalRate, String... fieldNames) {
    List<List<?>> table = new ArrayList<>();
    table.add(
        Stream.concat(Stream.of("requests/s", "share"), Stream.of(fieldNames))
            .map(name -> name.toUpperCase(Locale.ROOT))
            .toList());
    for (JsonNode row : rows) {
      double rate = row.path("requests_per_second").asDouble();
      table.add(
          Stream.concat(
                  Stream.of(
                      String.format(Locale.ROOT, "%.1f", rate),
                      String.format(Locale.ROOT, "%.1f%%", Math.min(100, 100 * rate / totalRate))),
                  Stream.of(fieldNames).map(name -> formatCell(row.path(name))))
              .toList());
    }
    out.println();
    PlainText.printTable(out, table);
  }

  private static String formatCell(JsonNode value) {
    return value.isNull() || value.asText().isEmpty() ? "-" : PlainText.escapeText(value.asText());
  }
}
