package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.KeyValue;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.util.List;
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
    Scan scan = client.scan(prefix, reverse ? options.reverse() : options);
    for (List<KeyValue> page = scan.nextPage(); !page.isEmpty(); page = scan.nextPage()) {
      printLine(page.stream().map(this::formatEntry).collect(Collectors.joining("\n")));
    }
    return ExitCodes.SUCCESS;
  }

  private String formatEntry(KeyValue entry) {
    return arguments.isJson()
        ? toJson(entry).toString()
        : PlainText.escapeText(entry.key()) + "\t" + PlainText.escapeBytes(entry.value());
  }
}
