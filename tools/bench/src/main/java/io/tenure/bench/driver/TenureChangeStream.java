package io.tenure.bench.driver;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureException;
import io.tenure.history.FeedRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link FeedReader}. */
final class TenureChangeStream implements ChangeStream {
  private static final Duration NO_PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_TIMEOUT = Duration.ofMillis(100);

  private final FeedReader reader;
  private final @Nullable FeedRecorder recorder;

  TenureChangeStream(FeedReader reader, @Nullable FeedRecorder recorder) {
    this.reader = reader;
    this.recorder = recorder;
  }

  @Override
  public void poll(Duration timeout, Listener listener) throws IOException, InterruptedException {
    deliverBatch(timeout, listener);
  }

  @Override
  public String saveCursor() {
    if (recorder != null) {
      recorder.recordCursorSave();
    }
    return reader.cursor().toString();
  }

  @Override
  public void drain(Position end, Listener listener) throws IOException, InterruptedException {
    FeedCursor endCursor = FeedCursor.parse(end.cursor());
    long progressNanos = System.nanoTime();
    while (!reader.cursor().hasReached(endCursor)) {
      List<Change> changes = deliverBatch(DRAIN_POLL_TIMEOUT, listener);
      // The run's own lock is renewed until the end, so renewals are no evidence of progress.
      if (changes.stream().anyMatch(change -> change.kind() != Change.Kind.LEASE_RENEW)) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > NO_PROGRESS_TIMEOUT.toNanos()) {
        FeedCursor cursor = reader.cursor();
        List<Integer> behind =
            endCursor.partitions().stream()
                .filter(
                    partition -> !cursor.hasReached(endCursor.selectPartitions(List.of(partition))))
                .toList();
        throw new IOException(
            "%d partitions delivered nothing for %d s before their end, such as %s"
                .formatted(
                    behind.size(),
                    NO_PROGRESS_TIMEOUT.toSeconds(),
                    behind.stream().limit(5).toList()));
      }
    }
    if (recorder != null) {
      recorder.recordCaughtUp(end.requestNanos());
    }
  }

  @Override
  public void close() {
    reader.close();
  }

  private List<Change> deliverBatch(Duration timeout, Listener listener)
      throws IOException, InterruptedException {
    List<Change> changes;
    try {
      changes = reader.poll(timeout).map(FeedBatch::changes).orElse(List.of());
    } catch (TenureException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    BatchDelivery delivery = new BatchDelivery(listener);
    for (Change change : changes) {
      Kind kind =
          switch (change.kind()) {
            case PUT -> Kind.PUT;
            case DELETE -> Kind.DELETE;
            case LOCK_GRANT -> Kind.LOCK_GRANT;
            case LOCK_RELEASE -> Kind.LOCK_RELEASE;
            case LOCK_EXPIRE -> Kind.LOCK_EXPIRY;
            default -> null;
          };
      if (kind != null) {
        delivery.addChange(
            change.partition(), change.index(), kind, change.key(), change.value(), change.lease());
      }
    }
    delivery.endBatch();
    if (recorder != null) {
      recorder.recordChanges(changes);
    }
    return changes;
  }
}
