package io.tenure.cli.common;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Backups;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Reads a snapshot of the feed to its end. */
public final class SnapshotReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  public interface BatchHandler {
    void handleChanges(List<Change> changes) throws IOException;
  }

  private SnapshotReader() {}

  /**
   * Passes the rows and changes of {@code options} to {@code handler}, and returns the last cursor.
   *
   * @throws UnavailableException if there is no {@linkplain Backups#takeProgress progress} for
   *     {@code timeout}
   */
  public static FeedCursor readSnapshot(
      TenureClient client, FeedOptions options, Duration timeout, BatchHandler handler)
      throws IOException, InterruptedException {
    Backups.enableSlowStart(client);
    try (FeedReader reader = client.openFeed(options.untilCaughtUp())) {
      long waitedNanos = 0;
      while (!reader.isFinished()) {
        long startNanos = System.nanoTime();
        List<Change> changes = reader.poll(POLL_TIMEOUT).map(FeedBatch::changes).orElse(List.of());
        waitedNanos += System.nanoTime() - startNanos;
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        handler.handleChanges(changes);
        if (Backups.takeProgress(reader)) {
          waitedNanos = 0;
        } else if (waitedNanos >= timeout.toNanos() && !reader.isFinished()) {
          throw new UnavailableException(
              "the snapshot made no progress for %d ms; 'tenure status' shows unavailable partitions"
                  .formatted(timeout.toMillis()));
        }
      }
      return reader.cursor();
    }
  }
}
