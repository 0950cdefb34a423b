package io.tenure.cli.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.OutputException;
import io.tenure.cli.common.SnapshotReader;
import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure export}. */
@Command(
    name = "export",
    description = "Print the keys with a prefix as JSON lines with their TTLs, for tenure import.")
public final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PREFIX", defaultValue = "", description = "Default: all keys.")
  String prefix;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  private long leasedKeyCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FeedOptions options = FeedOptions.fromSnapshot().prefix(prefix).kinds(Change.Kind.PUT);
    try (TenureClient client = arguments.connect()) {
      SnapshotReader.readSnapshot(client, options, arguments.getTimeout(), this::printRows);
    }
    if (leasedKeyCount > 0) {
      spec.commandLine()
          .getErr()
          .printf("omitted %d keys that are attached to a lease%n", leasedKeyCount);
    }
    return ExitCodes.SUCCESS;
  }

  private void printRows(List<Change> changes) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (Change change : changes) {
      if (change.isSnapshot() && change.lease() != 0) {
        leasedKeyCount++;
      } else if (change.isSnapshot()) {
        ObjectNode json = JsonLines.createObject().put("key", change.key());
        JsonLines.putBytes(json, "value", change.value());
        change.ttl().ifPresent(ttl -> json.put("ttl_ms", ttl.toMillis()));
        lines.append(json).append('\n');
      }
    }
    PrintWriter out = spec.commandLine().getOut();
    if (out.append(lines).checkError()) {
      throw new OutputException();
    }
  }
}
