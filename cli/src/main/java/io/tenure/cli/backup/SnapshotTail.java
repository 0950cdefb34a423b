package io.tenure.cli.backup;

import io.tenure.cli.common.SnapshotReader;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.system.Backups;
import io.tenure.protocol.feed.TransactionMarker;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes the transactions across partitions of a snapshot, whose partitions were copied at
 * different instants, from the log that follows it (T11).
 *
 * <p>The <em>end positions</em> are read after the last partition was copied. So the cluster's
 * state at that instant lies between the snapshot and them, and the {@link TransactionCut} is no
 * shorter.
 */
record SnapshotTail(TenureClient client, Duration timeout) {
  /** Takes a change to apply after the snapshot's. */
  interface ChangeHandler {
    void handleChange(int partition, KeyChange change) throws IOException;
  }

  /**
   * Passes on the changes that the snapshot at {@code start} needs, and returns the cursor after
   * them.
   */
  FeedCursor completeSnapshot(FeedCursor start, ChangeHandler handler)
      throws IOException, InterruptedException {
    TransactionCut cut =
        new TransactionCut(
            Arrays.stream(Backups.listIndexes(start)).boxed().toList(), /* checksCommits= */ false);
    AtomicBoolean hasMarker = new AtomicBoolean();
    FeedCursor end =
        readLog(
            start,
            (partition, change, _) -> {
              TransactionMarker marker = TransactionCut.findMarker(change);
              if (marker != null) {
                hasMarker.set(true);
                cut.addMarker(partition, marker, /* late= */ false);
              }
            });
    // An end position follows the resolution of the intents that existed when it was requested
    // (T6).
    if (!hasMarker.get()) {
      return start;
    }
    // For that reason the end of this second pass follows the commits of the first one's decisions.
    long[] endIndexes = Backups.listIndexes(end);
    TransactionCut.Selector selector = cut.createSelector();
    readLog(
        start,
        (partition, change, index) -> {
          if (selector.acceptChange(partition, change, /* late= */ index > endIndexes[partition])) {
            handler.handleChange(partition, change);
          }
        });
    return Backups.rewindCursor(end, cut.listShortenedEnds());
  }

  private interface IndexedHandler {
    void handleChange(int partition, KeyChange change, long index) throws IOException;
  }

  private FeedCursor readLog(FeedCursor start, IndexedHandler handler)
      throws IOException, InterruptedException {
    return SnapshotReader.readSnapshot(
        client,
        FeedOptions.from(start).kinds(SnapshotWriter.KINDS),
        timeout,
        changes -> {
          for (Change change : changes) {
            handler.handleChange(change.partition(), KeyChange.fromChange(change), change.index());
          }
        });
  }
}
