package io.tenure.client.consumer;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.Lease;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.support.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An instance's membership under one lease: the shards that it owns, and a reader of their
 * partitions.
 */
final class ConsumerSession {
  private final TenureClient client;
  private final ConsumerStore store;
  private final ConsumerDefinition definition;
  private final List<List<Integer>> partitionsByShard;
  private final Lease lease;
  private final NavigableMap<Integer, OwnedShard> ownedShards = new TreeMap<>();
  private @Nullable FeedReader reader;

  /** Builds the cursor of the last acknowledgement, unless that is committed. */
  private @Nullable Supplier<FeedCursor> uncommittedCursor;

  private record OwnedShard(Lock lock, FeedCursor committedCursor) {}

  ConsumerSession(
      TenureClient client, ConsumerStore store, ConsumerDefinition definition, Lease lease) {
    this.client = client;
    this.store = store;
    this.definition = definition;
    this.partitionsByShard = definition.computeShards();
    this.lease = lease;
  }

  Lease getLease() {
    return lease;
  }

  List<Integer> getPartitions() {
    return ownedShards.keySet().stream()
        .flatMap(shard -> partitionsByShard.get(shard).stream())
        .sorted()
        .toList();
  }

  /** Returns null if no shard is owned. A new reader starts at the committed cursors. */
  @Nullable FeedReader getOrOpenReader() {
    if (reader == null && !ownedShards.isEmpty()) {
      reader =
          client.openFeed(
              definition.createFeedOptions(
                  FeedCursor.merge(
                      ownedShards.values().stream().map(OwnedShard::committedCursor).toList())));
    }
    return reader;
  }

  void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  void acknowledgeChanges(FeedBatch batch, int changeCount) {
    uncommittedCursor = () -> batch.cursorAfter(changeCount);
  }

  void commitCursors() {
    if (uncommittedCursor == null) {
      return;
    }
    FeedCursor cursor = uncommittedCursor.get();
    Map<Integer, OwnedShard> advancedShards = new TreeMap<>();
    ownedShards.forEach(
        (shard, owned) -> {
          FeedCursor shardCursor = cursor.selectPartitions(partitionsByShard.get(shard));
          if (!shardCursor.equals(owned.committedCursor)) {
            advancedShards.put(shard, new OwnedShard(owned.lock, shardCursor));
          }
        });
    store.saveCursors(
        definition,
        advancedShards.values().stream()
            .map(owned -> Map.entry(owned.lock, owned.committedCursor))
            .toList());
    ownedShards.putAll(advancedShards);
    uncommittedCursor = null;
  }

  /**
   * Releases the shards above this instance's equal share, or acquires free ones up to it. The
   * oldest instances take the remainder.
   */
  void rebalanceShards() {
    Map<String, LockInfo> locks = store.listLocks();
    List<Long> leaseIds = store.selectInstances(locks).stream().map(LockInfo::leaseId).toList();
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
        IntStream.range(0, shardCount)
            .filter(shard -> !locks.containsKey(store.getShardKey(shard)))
            .boxed()
            .toList();
    if (ownedShards.size() == targetCount
        || (ownedShards.size() < targetCount && freeShards.isEmpty())) {
      return;
    }
    commitCursors();
    closeReader();
    if (ownedShards.size() > targetCount) {
      Transaction transaction = client.transaction();
      while (ownedShards.size() > targetCount) {
        transaction.release(ownedShards.pollLastEntry().getValue().lock);
      }
      transaction.commit();
    } else {
      // Instances start at different offsets, so that they rarely contend for a shard.
      List<Integer> candidates = new ArrayList<>(freeShards);
      Collections.rotate(candidates, -rank * freeShards.size() / leaseIds.size());
      acquireShards(
          candidates.subList(0, Math.min(candidates.size(), targetCount - ownedShards.size())));
    }
  }

  private void acquireShards(List<Integer> shards) {
    List<CompletableFuture<Optional<Lock>>> attempts =
        shards.stream()
            .map(
                shard ->
                    client.tryAcquireLockAsync(store.getShardKey(shard), LockOptions.lease(lease)))
            .toList();
    List<Optional<Lock>> grants = attempts.stream().map(Futures::await).toList();
    // Read after the grants, which fence the previous owners' commits.
    List<FeedCursor> cursors = store.loadCursors(definition);
    for (int i = 0; i < shards.size(); i++) {
      int shard = shards.get(i);
      grants
          .get(i)
          .ifPresent(lock -> ownedShards.put(shard, new OwnedShard(lock, cursors.get(shard))));
    }
  }
}
