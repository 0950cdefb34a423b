package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = {
      "Print the current value of a key, or the holder of a lock, and then each change.",
      "Columns: partition, index, kind, key, value, token, lease."
    })
public final class WatchCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY", description = "A key or a lock name. Both are watched.")
  String name;

  @Option(
      names = "--prefix",
      description =
          "Watch every key and lock that starts with KEY, which must contain a {hash tag}.")
  boolean prefix;

  @Option(names = "--lock", description = "Watch only the lock, which needs no read permission.")
  boolean lockOnly;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Exit after this many lines, those of the current state included.")
  long limit = Long.MAX_VALUE;

  private volatile @Nullable FeedReader openReader;

  @Override
  int runCommand(TenureClient client) throws IOException {
    Limits.checkRange("--limit", limit, 0, Long.MAX_VALUE);
    if (prefix && lockOnly) {
      throw new IllegalArgumentException("--prefix and --lock exclude each other");
    }
    OutputSink sink = new OutputSink(this, /* savesCursor= */ false);
    try (FeedReader reader =
        client.watch(
            prefix
                ? WatchOptions.prefix(name)
                : lockOnly ? WatchOptions.lock(name) : WatchOptions.keyAndLock(name))) {
      openReader = reader;
      long remainingCount = limit;
      for (Iterator<FeedBatch> batches = reader.iterator();
          remainingCount > 0 && batches.hasNext(); ) {
        List<Change> changes = batches.next().changes();
        int endIndex = (int) Math.min(changes.size(), remainingCount);
        for (int printedCount = 0; printedCount < endIndex; ) {
          printedCount += sink.deliverChanges(changes.subList(printedCount, endIndex));
        }
        remainingCount -= endIndex;
      }
    }
    return ExitCodes.SUCCESS;
  }

  @Override
  void stopCommand() {
    FeedReader reader = openReader;
    if (reader != null) {
      reader.close();
    }
  }
}
