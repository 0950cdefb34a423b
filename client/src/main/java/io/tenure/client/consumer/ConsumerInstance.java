package io.tenure.client.consumer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tenure.client.FeedCursor;
import io.tenure.client.Lease;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.OverloadedException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins, commits, rebalances and reads for a {@link FeedConsumer}, in steps that run one at a time.
 * A step always runs to its end: an interrupt or a cancellation only stops the caller's wait.
 */
final class ConsumerInstance {
  private static final Logger LOG = LoggerFactory.getLogger(FeedConsumer.class);
  private static final long COORDINATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Applies to a cursor that has passed no change. Each commit is a record that advances the cursor
   * again.
   */
  private static final long IDLE_COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TenureClient client;
  private final ClientEngine engine;
  private final ConsumerStore store;
  private final ConsumerDefinition definition;
  private final ConsumerOptions options;
  private final @Nullable FeedCursor target;
  private final AtomicReference<CompletableFuture<Boolean>> lastStep =
      new AtomicReference<>(completedFuture(true));
  private volatile @Nullable ConsumerSession session;
  private volatile long lastLeaseId;
  private volatile long lastPollNanos;
  private volatile long processingTimeoutNanos;

  /** A poll's own calls may wait behind snapshot pages, which is no processing time. */
  private volatile boolean polling;

  private volatile boolean finished;
  private long nextCoordinationNanos;
  private long nextIdleCommitNanos;

  /** The log index at which the session joined. See {@link ConsumerSession#isRewriteDue}. */
  private long joinIndex;

  ConsumerInstance(
      ConsumerStore store,
      ConsumerDefinition definition,
      ConsumerOptions options,
      @Nullable FeedCursor target) {
    this.client = store.client;
    this.engine = store.engine;
    this.store = store;
    this.definition = definition;
    this.options = options;
    this.target = target;
    processingTimeoutNanos = options.getProcessingTimeoutNanos();
    nextCoordinationNanos = getNanos();
    nextIdleCommitNanos = getNanos();
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns the id of the lease under which the last poll ran. */
  long getLastLeaseId() {
    return lastLeaseId;
  }

  List<Integer> getPartitions() {
    ConsumerSession current = findLiveSession();
    return current == null ? List.of() : current.getPartitions();
  }

  List<AssignedShard> getShards() {
    ConsumerSession current = findLiveSession();
    return current == null ? List.of() : current.getShards();
  }

  FeedCursor getStart(AssignedShard shard) {
    return definition.start().selectPartitions(shard.partitions());
  }

  /** Returns whether nothing is read until {@link #resumeShard}. */
  boolean needsApplicationCursor() {
    ConsumerSession current = findLiveSession();
    return current != null && needsApplicationCursor(current);
  }

  private boolean needsApplicationCursor(ConsumerSession current) {
    return options.shardListener != null && !current.isResumed();
  }

  void resumeShard(AssignedShard shard, FeedCursor cursor) {
    var unused =
        runStep(
            () -> {
              Optional.ofNullable(session).ifPresent(current -> current.resumeShard(shard, cursor));
              return completedFuture(true);
            });
  }

  /** Notes the cursors that the application has stored, which the next commit copies. */
  void recordApplicationCursors(Map<AssignedShard, FeedCursor> cursors) {
    Optional.ofNullable(session).ifPresent(current -> current.recordApplicationCursors(cursors));
  }

  /** Returns whether a shard's {@code cursor} has passed its snapshot and the target, if any. */
  boolean isComplete(FeedCursor cursor) {
    PositionCursor position = PositionCursor.of(cursor);
    return position.isSnapshotComplete()
        && (target == null
            || (position.getClusterId().equals(client.getClusterId()) // Or the reader refuses it.
                && position.hasReached(target.selectPartitions(position.partitions()))));
  }

  /** The timeout applies to each call of the application, not to all those of a poll together. */
  void restartProcessingTimeout() {
    lastPollNanos = getNanos();
  }

  /**
   * Raises a default timeout that a batch has outlasted. No batch is smaller than one record, so a
   * slow record could otherwise never be committed.
   */
  void recordAcknowledgedBatch(long elapsedNanos) {
    if (options.hasDefaultProcessingTimeout() && elapsedNanos > processingTimeoutNanos) {
      processingTimeoutNanos = 2 * elapsedNanos;
    }
  }

  /** Releases the shards before the next step. A later poll gets shards under new tokens. */
  void rejoinConsumer() {
    var unused = runStep(this::leaveSession);
  }

  @Nullable FeedCursor findAcknowledgedCursor() {
    ConsumerSession current = session;
    return current == null ? null : current.findAcknowledgedCursor();
  }

  CompletableFuture<FeedCursor> loadCommittedCursor() {
    return store.loadCursors(definition).thenApply(StoredCursors::computeMergedCursor);
  }

  /**
   * Coordinates if that is due, and then waits for unacknowledged changes until the next
   * coordination, or for {@code timeoutNanos}.
   */
  CompletableFuture<Optional<PendingBatch>> pollBatch(long timeoutNanos) {
    long startNanos = getNanos();
    return runStep(
        () -> {
          polling = true;
          return coordinateIfDue()
              .thenCompose(coordinated -> readBatch(timeoutNanos - (getNanos() - startNanos)))
              .whenComplete(
                  (batch, failure) -> {
                    lastPollNanos = getNanos();
                    polling = false;
                  })
              .exceptionallyCompose(this::leaveAfterFailure);
        });
  }

  CompletableFuture<?> commitCursors() {
    return runStep(this::commitSession);
  }

  /** Commits and releases the lease, which expires if that fails. */
  CompletableFuture<?> closeInstance() {
    finished = true;
    return runStep(() -> runThenLeave(commitSession()));
  }

  private <T> CompletableFuture<T> runStep(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    return lastStep
        .getAndSet(ended)
        .thenCompose(previous -> step.get())
        .whenComplete((value, failure) -> ended.complete(true))
        .copy();
  }

  private long getNanos() {
    return engine.getLoop().getNanos();
  }

  private @Nullable ConsumerSession findLiveSession() {
    ConsumerSession current = session;
    return current != null && current.getLease().isHeld() ? current : null;
  }

  private CompletableFuture<Optional<PendingBatch>> readBatch(long timeoutNanos) {
    if (finished || needsApplicationCursor()) {
      return completedFuture(Optional.empty());
    }
    long waitNanos = Math.max(0, Math.min(timeoutNanos, nextCoordinationNanos - getNanos()));
    ConsumerSession current = findLiveSession();
    if (current == null || !current.hasShards() || needsApplicationCursor(current)) {
      CompletableFuture<Optional<PendingBatch>> elapsed = new CompletableFuture<>();
      engine
          .getLoop()
          .execute(
              () -> engine.getLoop().schedule(waitNanos, () -> elapsed.complete(Optional.empty())));
      return engine.publish(elapsed);
    }
    return current
        .readBatch(Duration.ofNanos(waitNanos))
        .thenApply(batch -> batch.filter(pending -> current.getLease().isHeld()))
        // What was acknowledged before the reader ended must not be delivered again.
        .exceptionallyCompose(
            failure ->
                commitSession().thenCompose(committed -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<?> coordinateIfDue() {
    if (finished || getNanos() - nextCoordinationNanos < 0) {
      return completedFuture(true);
    }
    ConsumerSession live = findLiveSession();
    return (live != null ? completedFuture(live) : startSession())
        .thenCompose(
            current -> commitIfDue(current).thenCompose(committed -> current.rebalanceShards()))
        .thenCompose(rebalanced -> checkTarget())
        .whenComplete((value, failure) -> delayCoordination());
  }

  private void delayCoordination() {
    nextCoordinationNanos = getNanos() + COORDINATION_INTERVAL_NANOS;
  }

  private CompletableFuture<?> commitIfDue(ConsumerSession current) {
    if (current.hasUncommittedChanges() || current.isRewriteDue() || target != null) {
      return commitSession();
    } else if (getNanos() - nextIdleCommitNanos < 0) {
      return completedFuture(true);
    }
    nextIdleCommitNanos = getNanos() + IDLE_COMMIT_INTERVAL_NANOS;
    return current.commitIdleProgress();
  }

  private CompletableFuture<Boolean> commitSession() {
    nextIdleCommitNanos = getNanos() + IDLE_COMMIT_INTERVAL_NANOS;
    return completedFuture(Optional.ofNullable(session))
        .thenCompose(
            current ->
                current.isEmpty()
                    ? completedFuture(true)
                    : current.get().commitCursors().thenApply(committed -> true));
  }

  private CompletableFuture<?> checkTarget() {
    FeedCursor expected = target;
    ConsumerSession current = session;
    // A stored overlay may be ahead of the application's cursor.
    return expected == null
            || current == null
            || needsApplicationCursor(current)
            || !current.hasCommittedThrough(expected)
        ? completedFuture(true)
        : store
            .loadCursorsAfter(definition, options.shardListener == null ? 0 : joinIndex)
            .thenAccept(
                cursors -> {
                  if (cursors.computeMergedCursor().hasReached(expected)) {
                    finished = true;
                  }
                });
  }

  private CompletableFuture<ConsumerSession> startSession() {
    var unused = leaveSession();
    return store
        .checkDefinition(definition)
        .thenCompose(checked -> client.grantLeaseAsync(store.getDefinitionKey(), options.lease))
        .thenCompose(
            lease -> {
              lease.onRenewed(deadlineNanos -> enforceProcessingTimeout(lease));
              ConsumerSession started =
                  new ConsumerSession(client, store, definition, lease, options);
              session = started;
              lastLeaseId = lease.id();
              return client
                  .acquireLockAsync(
                      store.getInstanceLockName(lease.id()),
                      LockOptions.lease(lease).holder(options.label))
                  .thenApply(
                      lock -> {
                        joinIndex = lock.fencingToken();
                        return started;
                      });
            });
  }

  private void enforceProcessingTimeout(Lease lease) {
    if (!polling
        && getNanos() - lastPollNanos > processingTimeoutNanos + COORDINATION_INTERVAL_NANOS) {
      LOG.warn(
          "An instance of consumer {} has not polled within its processingTimeout of {} ms; it"
              + " loses its partitions, and its uncommitted changes will be delivered again",
          store.name,
          TimeUnit.NANOSECONDS.toMillis(processingTimeoutNanos));
      lease.abandon();
    }
  }

  /**
   * After a failure the owned locks are unknown, or the reader has ended, so the lease is released
   * with all of them. The next coordination joins again.
   */
  private CompletableFuture<Optional<PendingBatch>> leaveAfterFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof UnavailableException
        || cause instanceof OverloadedException
        || cause instanceof OutcomeUnknownException
        || cause instanceof StaleTokenException
        || cause instanceof LeaseNotFoundException) {
      LOG.warn("An instance of consumer {} joins again: {}", store.name, cause.getMessage());
      List<Integer> partitions = getPartitions();
      var unused = leaveSession();
      delayCoordination();
      return cause instanceof UnavailableException || cause instanceof OutcomeUnknownException
          ? failIfCutOff(partitions)
          : completedFuture(Optional.empty());
    }
    nextCoordinationNanos = getNanos();
    return runThenLeave(CompletableFuture.failedFuture(cause));
  }

  /** Joining again would fail in the same way. See {@link ClientEngine#findCutOffFailure}. */
  private CompletableFuture<Optional<PendingBatch>> failIfCutOff(List<Integer> ownedPartitions) {
    CompletableFuture<Optional<PendingBatch>> result = new CompletableFuture<>();
    engine
        .getLoop()
        .execute(
            () ->
                Stream.concat(
                        Stream.of(client.getPartition(store.getDefinitionKey())),
                        ownedPartitions.stream())
                    .flatMap(partition -> engine.findCutOffFailure(partition).stream())
                    .findFirst()
                    .ifPresentOrElse(
                        result::completeExceptionally, () -> result.complete(Optional.empty())));
    return engine.publish(result);
  }

  /** Returns the outcome of {@code action} once the session has been left after it. */
  private <T> CompletableFuture<T> runThenLeave(CompletableFuture<T> action) {
    return action
        .handle((value, failure) -> true)
        .thenCompose(ended -> leaveSession())
        .thenCompose(left -> action);
  }

  /** The result never fails: a lease that cannot be released expires. */
  private CompletableFuture<Boolean> leaveSession() {
    ConsumerSession left = session;
    session = null;
    if (left == null) {
      return completedFuture(true);
    }
    left.closeReader();
    return left.getLease().releaseAsync().handle((released, failure) -> true);
  }
}
