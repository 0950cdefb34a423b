package io.tenure.verification.feed;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedReader;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Polls a reader under the simulator and keeps what it delivers. */
final class FeedConsumer {
  final FeedReader reader;
  final List<Change> changes = new ArrayList<>();
  final List<FeedBatch> batches = new ArrayList<>();
  Throwable failure;

  private boolean paused;
  private boolean polling;

  FeedConsumer(FeedReader reader) {
    this.reader = reader;
    pollNextBatch();
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    pollNextBatch();
  }

  List<String> getChangePositions() {
    return toChangePositions(changes);
  }

  /**
   * Returns {@code PARTITION.INDEX.ORDINAL} of each change, by partition, and then in order of
   * delivery.
   */
  static List<String> toChangePositions(List<Change> changes) {
    return changes.stream()
        .sorted(Comparator.comparingInt(Change::partition))
        .map(change -> change.partition() + "." + change.index() + "." + change.ordinal())
        .toList();
  }

  private void pollNextBatch() {
    if (paused || polling || reader.isFinished()) {
      return;
    }
    polling = true;
    Futures.addCallbacks(
        reader.pollAsync(Duration.ofSeconds(1)),
        result -> {
          polling = false;
          result.ifPresent(
              batch -> {
                batches.add(batch);
                changes.addAll(batch.changes());
              });
          pollNextBatch();
        },
        cause -> failure = cause);
  }
}
