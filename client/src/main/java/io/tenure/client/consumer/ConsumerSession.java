package io.tenure.client.consumer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lease;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An instance's membership under one lease: the shards that it owns, and a reader of their
 * partitions. One asynchronous method runs at a time.
 */
final class ConsumerSession {
  private final TenureClient client;
  private final ConsumerStore store;
  private final ConsumerDefinition definition;
  private final List<List<Integer>> partitionsByShard;
  private final Lease lease;
  private final boolean snapshotIfExpired;
  private final boolean applicationCursors;
  private final NavigableMap<Integer, OwnedShard> ownedShards = new ConcurrentSkipListMap<>();
  private @Nullable FeedReader reader;

  /** The cursor that the application has stored for each grant of a shard. */
  private final Map<AssignedShard, FeedCursor> cursorsOfApplication = new ConcurrentHashMap<>();

  /** The reader's last batch. All earlier ones are acknowledged. */
  private volatile @Nullable PendingBatch batch;

  /** Counts the changes that were acknowledged in earlier batches. */
  private long earlierChangeCount;

  private long committedChangeCount;

  /** The highest fencing token of an instance lock that this session has seen. */
  private long newestInstanceToken;

  /**
   * Whether the next commit writes every owned shard. The application may have restored its output
   * since a cursor was stored, so an instance trusts only those written after it joined.
   */
  private boolean rewriteDue;

  /**
   * The stored overlay of the first owned shard. It may have positions of shards that another
   * instance owns now.
   */
  private @Nullable FeedCursor overlay;

  /**
   * {@code committedCursor} is {@code storedCursor}, the content of the shard's key, with the
   * overlays applied.
   */
  private record OwnedShard(Lock lock, FeedCursor storedCursor, FeedCursor committedCursor) {}

  ConsumerSession(
      TenureClient client,
      ConsumerStore store,
      ConsumerDefinition definition,
      Lease lease,
      ConsumerOptions options) {
    this.snapshotIfExpired = options.feed.isSnapshotIfExpired();
    this.applicationCursors = options.shardListener != null;
    this.client = client;
    this.store = store;
    this.definition = definition;
    this.partitionsByShard = definition.computeShards();
    this.lease = lease;
  }

  Lease getLease() {
    return lease;
  }

  boolean hasShards() {
    return !ownedShards.isEmpty();
  }

  /** Thread-safe. */
  List<Integer> getPartitions() {
    return ownedShards.keySet().stream()
        .flatMap(shard -> partitionsByShard.get(shard).stream())
        .sorted()
        .toList();
  }

  /** Thread-safe. */
  List<AssignedShard> getShards() {
    return ownedShards.entrySet().stream()
        .map(
            entry ->
                new AssignedShard(
                    entry.getKey(),
                    entry.getValue().lock.fencingToken(),
                    partitionsByShard.get(entry.getKey())))
        .toList();
  }

  /** Returns whether the application has supplied the cursor of every owned shard. Thread-safe. */
  boolean isResumed() {
    return cursorsOfApplication.keySet().containsAll(getShards());
  }

  /** Thread-safe. */
  void recordApplicationCursors(Map<AssignedShard, FeedCursor> cursors) {
    cursors.forEach(cursorsOfApplication::replace);
  }

  /** Makes the next reader start {@code shard} at the application's {@code cursor}. */
  void resumeShard(AssignedShard shard, FeedCursor cursor) {
    OwnedShard owned = ownedShards.get(shard.index());
    if (owned != null && owned.lock.fencingToken() == shard.fencingToken()) {
      closeReader();
      ownedShards.put(shard.index(), new OwnedShard(owned.lock, owned.storedCursor, cursor));
      cursorsOfApplication.keySet().retainAll(getShards());
      cursorsOfApplication.put(shard, cursor);
      rewriteDue = true;
    }
  }

  /** Returns the reader's acknowledged position, or null before its first batch. Thread-safe. */
  @Nullable FeedCursor findAcknowledgedCursor() {
    PendingBatch current = batch;
    return current == null ? null : current.getCursorAfter(current.getAcknowledgedCount());
  }

  /** Returns the batch with the next unacknowledged change. A shard must be owned. */
  CompletableFuture<Optional<PendingBatch>> readBatch(Duration timeout) {
    if (batch != null && !batch.isAcknowledged()) {
      return completedFuture(Optional.of(batch));
    }
    return (reader != null ? completedFuture(reader) : openReader())
        .thenCompose(current -> current.pollAsync(timeout))
        .thenApply(
            received -> {
              received.map(next -> new PendingBatch(next)).ifPresent(this::replaceBatch);
              return Optional.ofNullable(batch).filter(pending -> !pending.isAcknowledged());
            });
  }

  /**
   * Opens at the committed cursors. One of format version 1 may have a start to resolve and save.
   */
  private CompletableFuture<FeedReader> openReader() {
    FeedOptions options = definition.createFeedOptions(mergeCommittedCursors());
    return client
        .openFeedAsync(snapshotIfExpired ? options.snapshotIfExpired() : options)
        .thenCompose(
            opened -> {
              reader = opened;
              FeedCursor start = opened.cursor();
              getShards()
                  .forEach(
                      shard ->
                          cursorsOfApplication.replace(
                              shard, start.selectPartitions(shard.partitions())));
              return saveCursor(opened.cursor()).thenApply(saved -> opened);
            });
  }

  private FeedCursor mergeCommittedCursors() {
    return FeedCursor.merge(
        ownedShards.values().stream().map(OwnedShard::committedCursor).toList());
  }

  private void replaceBatch(@Nullable PendingBatch next) {
    earlierChangeCount = countAcknowledgedChanges();
    batch = next;
  }

  private long countAcknowledgedChanges() {
    return earlierChangeCount + (batch == null ? 0 : batch.getAcknowledgedCount());
  }

  void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
    replaceBatch(null);
  }

  /** Returns whether the committed cursors of the owned shards have reached {@code target}. */
  boolean hasCommittedThrough(FeedCursor target) {
    return !hasShards()
        || mergeCommittedCursors().hasReached(target.selectPartitions(getPartitions()));
  }

  boolean isRewriteDue() {
    return rewriteDue;
  }

  boolean hasUncommittedChanges() {
    return countAcknowledgedChanges() > committedChangeCount;
  }

  CompletableFuture<?> commitCursors() {
    if (batch == null) {
      // An application's cursor is stored only once a reader has accepted it.
      return reader == null ? completedFuture(true) : saveCursor(mergeCommittedCursors());
    }
    int acknowledgedCount = batch.getAcknowledgedCount();
    return saveCursor(getCommittableCursor(batch, acknowledgedCount))
        .thenRun(() -> committedChangeCount = earlierChangeCount + acknowledgedCount);
  }

  /**
   * The next owner resumes from the application's cursors. A copy that was ahead of them would
   * report a snapshot, a target or a lag that they have not reached.
   */
  private FeedCursor getCommittableCursor(PendingBatch pending, int acknowledgedCount) {
    return applicationCursors
        ? FeedCursor.merge(
            getShards().stream()
                .map(shard -> Objects.requireNonNull(cursorsOfApplication.get(shard)))
                .toList())
        : pending.getCursorAfter(acknowledgedCount);
  }

  /**
   * Commits a position that has passed no change since the last commit. See {@link StoredCursors}.
   */
  CompletableFuture<?> commitIdleProgress() {
    if (batch == null) {
      return completedFuture(true);
    }
    PositionCursor cursor =
        PositionCursor.of(getCommittableCursor(batch, batch.getAcknowledgedCount()));
    PositionCursor stored =
        PositionCursor.mergeCursors(
            ownedShards.values().stream().map(OwnedShard::storedCursor).toList());
    if (hasUncommittedChanges() || !cursor.hasOnlyIndexes() || !stored.hasOnlyIndexes()) {
      return commitCursors();
    }
    List<Integer> advanced = cursor.listAdvancedPartitions(stored);
    if (advanced.isEmpty()) {
      return completedFuture(true);
    }
    FeedCursor next = addUnownedPositions(cursor.selectPartitions(advanced));
    Map.Entry<Integer, OwnedShard> first = ownedShards.firstEntry();
    return next.equals(overlay)
        ? completedFuture(true)
        : store
            .saveOverlay(definition, first.getKey(), first.getValue().lock, next)
            .thenRun(() -> overlay = next);
  }

  private FeedCursor addUnownedPositions(FeedCursor owned) {
    if (overlay == null) {
      return owned;
    }
    Set<Integer> unowned = new TreeSet<>(overlay.partitions());
    getPartitions().forEach(unowned::remove);
    return unowned.isEmpty()
        ? owned
        : FeedCursor.merge(List.of(owned, overlay.selectPartitions(unowned)));
  }

  private CompletableFuture<?> saveCursor(FeedCursor cursor) {
    Map<Integer, OwnedShard> advancedShards = new TreeMap<>();
    ownedShards.forEach(
        (shard, owned) -> {
          FeedCursor shardCursor = cursor.selectPartitions(partitionsByShard.get(shard));
          if (rewriteDue || !shardCursor.equals(owned.storedCursor)) {
            advancedShards.put(shard, new OwnedShard(owned.lock, shardCursor, shardCursor));
          }
        });
    return store
        .saveCursors(
            definition,
            advancedShards.values().stream()
                .map(owned -> Map.entry(owned.lock, owned.committedCursor))
                .toList())
        .thenRun(
            () -> {
              ownedShards.putAll(advancedShards);
              rewriteDue = false;
            });
  }

  /**
   * Releases the shards above this instance's equal share, or acquires free ones up to it. The
   * oldest instances take the remainder.
   */
  CompletableFuture<?> rebalanceShards() {
    return store.listLocks().thenCompose(this::moveShards);
  }

  private CompletableFuture<?> moveShards(Map<String, LockInfo> locks) {
    List<LockInfo> instances = store.selectInstances(locks);
    for (LockInfo instance : instances) {
      rewriteDue |= applicationCursors && instance.fencingToken() > newestInstanceToken;
      newestInstanceToken = Math.max(newestInstanceToken, instance.fencingToken());
    }
    List<Long> leaseIds = instances.stream().map(LockInfo::leaseId).toList();
    int rank = leaseIds.indexOf(lease.id());
    if (locks.values().stream().filter(lock -> lock.leaseId() == lease.id()).count()
            != ownedShards.size() + 1L
        || rank < 0) {
      throw new StaleTokenException(
          "lease %d has lost a lock of consumer %s".formatted(lease.id(), store.name));
    }
    int shardCount = partitionsByShard.size();
    int targetCount = shardCount / leaseIds.size() + (rank < shardCount % leaseIds.size() ? 1 : 0);
    List<Integer> freeShards =
        new ArrayList<>(
            IntStream.range(0, shardCount)
                .filter(shard -> !locks.containsKey(store.getShardKey(shard)))
                .boxed()
                .toList());
    int acquiredCount = Math.min(freeShards.size(), targetCount - ownedShards.size());
    if (acquiredCount == 0) {
      return completedFuture(true);
    }
    // Instances start at different offsets, so that they rarely contend for a shard.
    Collections.rotate(freeShards, -rank * freeShards.size() / leaseIds.size());
    return commitCursors()
        .thenRun(this::closeReader)
        .thenCompose(
            closed ->
                acquiredCount > 0
                    ? acquireShards(freeShards.subList(0, acquiredCount))
                    : releaseShards(targetCount));
  }

  private CompletableFuture<Void> releaseShards(int keptCount) {
    Transaction transaction = client.transaction();
    while (ownedShards.size() > keptCount) {
      transaction.release(ownedShards.pollLastEntry().getValue().lock);
    }
    return transaction.commitAsync().thenRun(() -> {});
  }

  /**
   * Leaves a shard that an overloaded node refuses to the next rebalance. Joining again would
   * repeat the same burst of calls.
   */
  private CompletableFuture<Optional<Lock>> tryAcquireShard(int shard) {
    return client
        .tryAcquireLockAsync(store.getShardKey(shard), LockOptions.lease(lease))
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof OverloadedException
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> acquireShards(List<Integer> shards) {
    List<CompletableFuture<Optional<Lock>>> attempts =
        shards.stream().map(this::tryAcquireShard).toList();
    // The cursors are read after the grants, which fence the previous owners' commits.
    return CompletableFuture.allOf(attempts.toArray(CompletableFuture[]::new))
        .thenCompose(granted -> store.loadCursors(definition))
        .thenAccept(
            cursors -> {
              for (int i = 0; i < shards.size(); i++) {
                int shard = shards.get(i);
                attempts
                    .get(i)
                    .join()
                    .ifPresent(
                        lock ->
                            ownedShards.put(
                                shard,
                                new OwnedShard(
                                    lock,
                                    cursors.shardCursors().get(shard),
                                    cursors.computeCursor(shard))));
              }
              // An earlier overlay may be ahead of the application's cursors.
              overlay =
                  ownedShards.isEmpty() || applicationCursors
                      ? null
                      : cursors.overlaysByShard().get(ownedShards.firstKey());
            });
  }
}
