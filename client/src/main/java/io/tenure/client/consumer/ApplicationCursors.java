package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * What a {@link ShardListener} has been told, and what it has stored. Used by the polling thread.
 */
final class ApplicationCursors {
  /** A cursor that has passed no change is saved this often, so that it keeps up with retention. */
  private static final long IDLE_SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ConsumerInstance instance;
  private final ShardListener listener;
  private final Map<AssignedShard, FeedCursor> savedCursors = new LinkedHashMap<>();
  private Map<AssignedShard, FeedCursor> dueCursors = Map.of();

  /**
   * The shards whose saved cursor is inside a snapshot or short of the target. The consumer
   * completes neither until the application has stored that, so each of their advances is due.
   */
  private final Set<AssignedShard> incompleteShards = ConcurrentHashMap.newKeySet();

  private long nextIdleSaveNanos;

  ApplicationCursors(ConsumerInstance instance, ShardListener listener, long nowNanos) {
    this.instance = instance;
    this.listener = listener;
    nextIdleSaveNanos = nowNanos;
  }

  /**
   * An unacknowledged transaction may still commit, also after {@code onAssigned} has read its
   * cursors. Only higher tokens fence it, so the instance then joins again.
   */
  void announceShards(boolean changesUnacknowledged) {
    if (changesUnacknowledged || !savedCursors.entrySet().containsAll(dueCursors.entrySet())) {
      instance.rejoinConsumer();
    }
    dueCursors = Map.of();
    List<AssignedShard> owned = instance.getShards();
    for (AssignedShard shard : List.copyOf(savedCursors.keySet())) {
      if (!owned.contains(shard)) {
        instance.restartProcessingTimeout();
        listener.onRevoked(shard);
        savedCursors.remove(shard);
        incompleteShards.remove(shard);
      }
    }
    for (AssignedShard shard : owned) {
      if (!savedCursors.containsKey(shard)) {
        instance.restartProcessingTimeout();
        FeedCursor cursor = listener.onAssigned(shard).orElseGet(() -> instance.getStart(shard));
        if (!cursor.partitions().equals(shard.partitions())) {
          throw new IllegalArgumentException(
              "onAssigned returned a cursor of other partitions than those of shard "
                  + shard.index());
        }
        instance.resumeShard(shard, cursor);
        recordCursor(shard, cursor);
      }
    }
  }

  /** Selects the cursors to store with {@code changes}, which {@code cursor} follows. */
  void selectDueCursors(List<Change> changes, FeedCursor cursor, long nowNanos) {
    Set<Integer> duePartitions = new HashSet<>();
    changes.forEach(change -> duePartitions.add(change.partition()));
    if (nowNanos - nextIdleSaveNanos >= 0) {
      nextIdleSaveNanos = nowNanos + IDLE_SAVE_INTERVAL_NANOS;
      duePartitions.addAll(cursor.partitions());
    }
    if (!incompleteShards.isEmpty()) {
      incompleteShards.forEach(shard -> duePartitions.addAll(shard.partitions()));
      // The cursor lacks the shards that this poll released. The next poll revokes them.
      duePartitions.retainAll(new HashSet<>(cursor.partitions()));
    }
    Map<AssignedShard, FeedCursor> selected = new LinkedHashMap<>(dueCursors);
    savedCursors.forEach(
        (shard, saved) -> {
          if (!Collections.disjoint(duePartitions, shard.partitions())) {
            FeedCursor next = cursor.selectPartitions(shard.partitions());
            if (!next.equals(saved)) {
              selected.put(shard, next);
            }
          }
        });
    dueCursors = Collections.unmodifiableMap(selected);
  }

  Map<AssignedShard, FeedCursor> getDueCursors() {
    return dueCursors;
  }

  void markSaved() {
    dueCursors.forEach(this::recordCursor);
    instance.recordApplicationCursors(dueCursors);
  }

  /** Returns whether a poll without changes may have cursors that should not wait. Thread-safe. */
  boolean hasIncompleteShards() {
    return !incompleteShards.isEmpty();
  }

  private void recordCursor(AssignedShard shard, FeedCursor cursor) {
    savedCursors.put(shard, cursor);
    if (instance.isComplete(cursor)) {
      incompleteShards.remove(shard);
    } else {
      incompleteShards.add(shard);
    }
  }
}
