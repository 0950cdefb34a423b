package io.tenure.cli.backup;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Copies the feed into the log of one chain, with a checkpoint every second.
 *
 * <p>Changes alone do not show how complete the log is, because an idle partition is as silent as
 * an unavailable one. So the follower asks for the end of every partition, and the log is complete
 * up to the time of that request once its cursor has reached the answer.
 */
final class LogFollower {
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  /** With only one, the backup would be behind by twice the feed's delay. */
  private static final int MAX_PENDING_ENDS = 4;

  private record FeedEnd(long requestMillis, FeedCursor cursor) {}

  private final TenureClient client;
  private final ClusterClock clock;
  private volatile Chain chain;
  private volatile boolean stopRequested;

  /** The partitions whose history the cluster no longer has. Their positions stay as they are. */
  private final Set<Integer> lostPartitions = ConcurrentHashMap.newKeySet();

  LogFollower(TenureClient client, ClusterClock clock, Chain chain) {
    this.client = client;
    this.clock = clock;
    this.chain = chain;
  }

  /** Returns the chain as of its last checkpoint. */
  Chain getChain() {
    return chain;
  }

  void requestStop() {
    stopRequested = true;
  }

  boolean hasLostPartitions() {
    return !lostPartitions.isEmpty();
  }

  /**
   * Stops following the partitions whose cursors have expired. Returns whether it found any, and
   * others remain.
   */
  boolean excludeLostPartitions() {
    FeedCursor cursor = selectFollowedCursor();
    List<Integer> partitions = cursor.partitions();
    List<FeedLag> lags =
        client.measureLag(
            partitions.stream()
                .map(partition -> cursor.selectPartitions(List.of(partition)))
                .toList());
    List<Integer> expired =
        IntStream.range(0, partitions.size())
            .filter(index -> lags.get(index).expiredPartitionCount() > 0)
            .mapToObj(partitions::get)
            .toList();
    lostPartitions.addAll(expired);
    return !expired.isEmpty() && expired.size() < partitions.size();
  }

  private FeedCursor parseSavedCursor() {
    return FeedCursor.parse(Objects.requireNonNull(chain.checkpoint()).cursor());
  }

  private FeedCursor selectFollowedCursor() {
    FeedCursor cursor = parseSavedCursor();
    return cursor.selectPartitions(
        cursor.partitions().stream()
            .filter(partition -> !lostPartitions.contains(partition))
            .toList());
  }

  /** Continues from the last checkpoint, and returns after {@link #requestStop}. */
  void copyChanges() throws IOException {
    for (ChangeFile file : chain.listFiles(Long.MAX_VALUE)) {
      file.verifySize();
    }
    clock.fetchMillis();
    Checkpoint start = Objects.requireNonNull(chain.checkpoint());
    try (LogWriter log = new LogWriter(chain.directory(), start.segments(), start.undatedMillis());
        FeedReader reader =
            client.openFeed(FeedOptions.from(selectFollowedCursor()).kinds(SnapshotWriter.KINDS))) {
      long completeMillis = start.completeMillis();
      Queue<CompletableFuture<FeedEnd>> ends = new ArrayDeque<>(List.of(requestEnd()));
      while (!stopRequested && !Thread.currentThread().isInterrupted()) {
        try {
          copyInterval(reader, log, completeMillis);
        } catch (TenureException exception) {
          saveCheckpoint(log, reader.cursor(), completeMillis);
          throw exception;
        }
        FeedCursor cursor = reader.cursor();
        ends.removeIf(CompletableFuture::isCompletedExceptionally);
        while (!hasLostPartitions() && !ends.isEmpty() && isReached(ends.element(), cursor)) {
          completeMillis = ends.remove().resultNow().requestMillis;
        }
        if (ends.size() < MAX_PENDING_ENDS) {
          ends.add(requestEnd());
        }
        saveCheckpoint(log, cursor, completeMillis);
      }
    }
  }

  private static boolean isReached(CompletableFuture<FeedEnd> end, FeedCursor position) {
    return end.state() == Future.State.SUCCESS && position.hasReached(end.resultNow().cursor);
  }

  private void copyInterval(FeedReader reader, LogWriter log, long completeMillis)
      throws IOException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < CHECKPOINT_INTERVAL_NANOS
        && !Thread.currentThread().isInterrupted()) {
      List<Change> changes = reader.poll(POLL_TIMEOUT).map(FeedBatch::changes).orElse(List.of());
      long receivedMillis = selectReceivedMillis(changes);
      for (Change change : changes) {
        log.appendChange(
            TimedChange.fromChange(change, completeMillis, receivedMillis),
            change.time().isPresent());
      }
    }
  }

  /** Returns a time of the cluster that none of {@code changes} follows by more than the skew. */
  private long selectReceivedMillis(List<Change> changes) {
    long lastMillis = clock.getLastMillis();
    Instant limit = Instant.ofEpochMilli(lastMillis + TimedChange.MAX_CLOCK_SKEW_MILLIS);
    if (changes.stream().allMatch(change -> change.time().filter(limit::isAfter).isPresent())) {
      return lastMillis;
    }
    try {
      return clock.fetchMillis();
    } catch (TenureException _) {
      // The reader has passed the changes, so they must be written.
      return changes.stream()
          .flatMap(change -> change.time().stream())
          .mapToLong(Instant::toEpochMilli)
          .reduce(clock.estimateMillis(), Math::max);
    }
  }

  private void saveCheckpoint(LogWriter log, FeedCursor cursor, long completeMillis)
      throws IOException {
    FeedCursor fullCursor =
        hasLostPartitions()
            ? FeedCursor.merge(List.of(cursor, parseSavedCursor().selectPartitions(lostPartitions)))
            : cursor;
    chain =
        new Chain(
            chain.directory(),
            chain.manifest(),
            log.saveCheckpoint(fullCursor, completeMillis, clock.estimateMillis()));
  }

  private CompletableFuture<FeedEnd> requestEnd() {
    return clock.fetchMillisAsync().thenCompose(this::requestEnd);
  }

  private CompletableFuture<FeedEnd> requestEnd(long nowMillis) {
    return client
        .openFeedAsync(FeedOptions.fromLatest().kinds(SnapshotWriter.KINDS))
        .thenApply(
            reader -> {
              try (reader) {
                // A write of the same millisecond may follow the request.
                return new FeedEnd(nowMillis - 1, reader.cursor());
              }
            });
  }
}
