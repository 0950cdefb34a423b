package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a named consumer. It delivers the changes of its share of the partitions at least
 * once, and in commit order. One thread uses it at a time.
 *
 * <p>Partitions move and cursors are committed inside {@link #poll}, so a change is repeated only
 * if it was not acknowledged, or its instance failed before the commit.
 */
public final class FeedConsumer implements AutoCloseable {
  private final ClientEngine engine;
  private final ConsumerInstance instance;
  private final BatchLimit batchLimit;
  private final ConsumerStore store;
  private final @Nullable ApplicationCursors applicationCursors;
  private @Nullable Poll lastPoll;

  FeedConsumer(ConsumerStore store, ConsumerInstance instance, ConsumerOptions options) {
    this.store = store;
    this.engine = store.engine;
    this.instance = instance;
    this.batchLimit = new BatchLimit(options);
    this.applicationCursors =
        options.shardListener == null
            ? null
            : new ApplicationCursors(instance, options.shardListener, engine.getLoop().getNanos());
  }

  /**
   * Returns the changes after the last acknowledged one, or an empty list if {@code timeout}
   * passes, the consumer is finished, the thread is interrupted, or {@link #getCursorsToStore} may
   * have cursors that complete a snapshot or {@link FeedOptions#untilCaughtUp}. An instance that
   * has lost its lease joins again. While the consumer's own partition is unavailable, this may
   * exceed {@code timeout} by the client's call timeout.
   *
   * @throws RefusedException if the consumer cannot continue, such as {@code CURSOR_EXPIRED}. The
   *     instance has then released its partitions
   */
  public List<Change> poll(Duration timeout) {
    Poll poll = createPoll(timeout, Runnable::run);
    if (Thread.currentThread().isInterrupted()) {
      poll.result.complete(List.of());
    } else {
      poll.pollBatch();
    }
    try {
      return poll.result.get();
    } catch (InterruptedException exception) {
      poll.result.complete(List.of());
      Thread.currentThread().interrupt();
    } catch (ExecutionException exception) {
      // Thrown below, with the caller's stack trace.
    }
    return Futures.await(poll.result);
  }

  /** Like {@link #poll}. At most one poll may be pending. A cancelled poll returns no change. */
  public CompletableFuture<List<Change>> pollAsync(Duration timeout) {
    Poll poll = createPoll(timeout, engine::runCallback);
    poll.pollBatch();
    return poll.result;
  }

  /**
   * Marks the changes of the last poll as processed. A later poll or {@link #close} commits that.
   */
  public void acknowledge() {
    PendingBatch.Slice slice = findReturnedSlice();
    acknowledge(slice == null ? 0 : slice.changes().size());
  }

  /** Marks the first {@code changeCount} changes of the last poll as processed. */
  public void acknowledge(int changeCount) {
    PendingBatch.Slice slice = findReturnedSlice();
    Limits.checkRange("changeCount", changeCount, 0, slice == null ? 0 : slice.changes().size());
    if (slice != null) {
      if (applicationCursors != null && changeCount < slice.changes().size()) {
        throw new IllegalArgumentException(
            "changeCount is %d, but the cursors to store cover all %d changes of the poll"
                .formatted(changeCount, slice.changes().size()));
      }
      slice.acknowledgeChanges(changeCount);
    }
    if (applicationCursors != null) {
      applicationCursors.markSaved();
    }
  }

  /**
   * With {@link ConsumerOptions#applicationCursors}, returns the cursors to store in the same
   * transaction as the last poll's changes. That transaction must abort unless each shard's stored
   * token equals its fencing token. Call this after an empty poll too, and {@link #acknowledge}
   * after the commit. Without that, the next poll assigns every shard again.
   */
  public Map<AssignedShard, FeedCursor> getCursorsToStore() {
    if (applicationCursors == null) {
      throw new IllegalStateException("the instance was opened without applicationCursors");
    }
    PendingBatch.Slice slice = findReturnedSlice();
    List<Change> changes = slice == null ? List.of() : slice.changes();
    FeedCursor cursor =
        slice == null
            ? instance.findAcknowledgedCursor()
            : slice.batch().getCursorAfter(slice.offset() + changes.size());
    if (cursor != null) {
      applicationCursors.selectDueCursors(changes, cursor, engine.getLoop().getNanos());
    }
    return applicationCursors.getDueCursors();
  }

  /** Returns the means by which another process acknowledges this instance's polls. */
  public Receipts openReceipts() {
    return new Receipts(store, instance);
  }

  /** Asks the cluster whether all instances together have committed the whole snapshot. */
  public boolean isSnapshotComplete() {
    return Futures.await(instance.loadCommittedCursor()).isSnapshotComplete();
  }

  /**
   * Stores the acknowledged position now.
   *
   * @throws StaleTokenException if this instance has lost its partitions
   */
  public void commit() {
    Futures.await(commitAsync());
  }

  public CompletableFuture<Void> commitAsync() {
    return instance.commitCursors().thenRun(() -> {});
  }

  /**
   * Returns the partitions that this instance owns. Reads the clock, so it is correct after a
   * process pause.
   */
  public List<Integer> getPartitions() {
    return instance.getPartitions();
  }

  /**
   * Returns whether this instance is closed, or all instances together have caught up under {@link
   * FeedOptions#untilCaughtUp}.
   */
  public boolean isFinished() {
    return instance.isFinished();
  }

  /**
   * Commits the acknowledged position and releases this instance's partitions. An interrupt is how
   * another thread stops the poll loop, so it does not end the wait for that commit.
   *
   * @throws TenureException if the commit fails, so that changes may be delivered again
   */
  @Override
  public void close() {
    CompletableFuture<Void> closed = closeAsync();
    closed.handle((value, failure) -> true).join();
    Futures.await(closed);
  }

  public CompletableFuture<Void> closeAsync() {
    return instance.closeInstance().thenRun(() -> {});
  }

  private Poll createPoll(Duration timeout, Executor executor) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    Limits.checkRange("timeout in ns", timeoutNanos, 0, Long.MAX_VALUE);
    if (lastPoll != null && !lastPoll.result.isDone()) {
      throw new IllegalStateException("another poll of this consumer instance is pending");
    }
    Poll poll = new Poll(timeoutNanos, executor);
    PendingBatch.Slice slice = findReturnedSlice();
    if (lastPoll != null && slice != null) {
      int acknowledgedCount = slice.getAcknowledgedCount();
      long elapsedNanos = poll.startNanos - lastPoll.endNanos;
      batchLimit.recordProcessing(
          acknowledgedCount > 0 ? acknowledgedCount : slice.changes().size(), elapsedNanos);
      if (acknowledgedCount > 0) {
        instance.recordAcknowledgedBatch(elapsedNanos);
      }
    }
    if (applicationCursors != null) {
      lastPoll = null;
      applicationCursors.announceShards(slice != null && slice.getAcknowledgedCount() == 0);
    }
    lastPoll = poll;
    return poll;
  }

  /** Returns null unless the last poll gave changes to the caller. */
  private PendingBatch.@Nullable Slice findReturnedSlice() {
    return lastPoll == null
            || lastPoll.result.isCompletedExceptionally()
            || lastPoll.result.getNow(List.of()).isEmpty()
        ? null
        : lastPoll.slice;
  }

  /** One call of a poll. Its slice counts as delivered only if its result completes with it. */
  private final class Poll {
    final CompletableFuture<List<Change>> result = new CompletableFuture<>();
    final long startNanos = engine.getLoop().getNanos();
    PendingBatch.@Nullable Slice slice;
    long endNanos;
    private final long timeoutNanos;
    private final Executor executor;

    Poll(long timeoutNanos, Executor executor) {
      this.timeoutNanos = timeoutNanos;
      this.executor = executor;
    }

    void pollBatch() {
      Futures.addCallbacks(
          instance.pollBatch(timeoutNanos - (engine.getLoop().getNanos() - startNanos)),
          this::handleBatch,
          failure ->
              executor.execute(() -> result.completeExceptionally(Futures.unwrapFailure(failure))));
    }

    private void handleBatch(Optional<PendingBatch> batch) {
      endNanos = engine.getLoop().getNanos();
      if (result.isDone()) {
        return;
      }
      if (batch.isEmpty()
          && !instance.isFinished()
          && !instance.needsApplicationCursor()
          && (applicationCursors == null || !applicationCursors.hasIncompleteShards())
          && endNanos - startNanos < timeoutNanos) {
        pollBatch();
        return;
      }
      slice = batch.map(pending -> pending.createSlice(batchLimit.getChangeCount())).orElse(null);
      List<Change> changes = slice == null ? List.of() : slice.changes();
      executor.execute(() -> result.complete(changes));
    }
  }
}
