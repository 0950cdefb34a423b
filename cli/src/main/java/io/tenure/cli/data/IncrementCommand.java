package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.Bounds;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "increment",
    description = "Add to a key's decimal value, or to 0 if it is absent, and print the new value.")
public final class IncrementCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "KEY")
  String key;

  @Parameters(
      index = "1",
      paramLabel = "DELTA",
      defaultValue = "1",
      description = "May be negative. Default: 1.")
  long delta;

  @Option(names = "--min", paramLabel = "N", description = "Fail if the new value is below this.")
  long min = Long.MIN_VALUE;

  @Option(names = "--max", paramLabel = "N", description = "Fail if the new value is above this.")
  long max = Long.MAX_VALUE;

  @ArgGroup(exclusive = false)
  @Nullable FenceArguments fence;

  @Override
  int runCommand(TenureClient client) throws IOException {
    Transaction transaction = client.transaction().increment(key, delta, new Bounds(min, max));
    if (fence != null) {
      transaction.fencedBy(fence.lockName, fence.token);
    }
    TransactionResult result = transaction.commitWithResult();
    long value = Objects.requireNonNull(result.counters().get(key));
    printResult(
        value,
        JsonLines.createObject()
            .put("key", key)
            .put("value", value)
            .put("version", result.version()));
    return ExitCodes.SUCCESS;
  }
}
