package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.KeyValue;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.ScanRow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "scan",
    description = "Print the keys with a prefix, and their values, in key order.")
public final class ScanCommand extends ClientCommand {
  @Parameters(paramLabel = "PREFIX", defaultValue = "")
  String prefix;

  @Option(names = "--limit", paramLabel = "N", description = "Print at most this many keys.")
  long limit = Long.MAX_VALUE;

  @Option(
      names = "--start-after",
      paramLabel = "KEY",
      description = "Skip this key and all before it in the scan's direction.")
  String startAfter = "";

  @Option(names = "--end-before", paramLabel = "KEY", description = "Stop before this key.")
  String endBefore = "";

  @Option(names = "--reverse", description = "Scan in descending order.")
  boolean reverse;

  @Override
  int runCommand(TenureClient client) throws IOException {
    ScanOptions options =
        ScanOptions.defaults().limit(limit).startAfter(startAfter).endBefore(endBefore);
    Supplier<List<ScanRow>> pages =
        OperationClient.of(client).scanRows(prefix, reverse ? options.reverse() : options);
    for (List<ScanRow> page = pages.get(); !page.isEmpty(); page = pages.get()) {
      printLine(page.stream().map(this::formatRow).collect(Collectors.joining("\n")));
    }
    return ExitCodes.SUCCESS;
  }

  private String formatRow(ScanRow row) {
    KeyValue entry =
        new KeyValue(new String(row.key(), StandardCharsets.UTF_8), row.value(), row.version());
    if (!arguments.isJson()) {
      return PlainText.escapeText(entry.key()) + "\t" + PlainText.escapeBytes(entry.value());
    }
    return toJson(entry, Origins.toLeaseId(row.leaseId()), row.remainingTtlMillis()).toString();
  }
}
