package io.tenure.storage.valuelog;

import io.tenure.runtime.StateStore;
import io.tenure.runtime.StateStore.RowUsage;
import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Counts the key rows that the index lacks. That takes a scan of the ordered store, so it runs only
 * on request, in steps of the background thread.
 */
final class InlineRowCounter {
  private static final int STEP_ROWS = 8192;
  private static final long RECOUNT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The cost of starting a scan, in rows. */
  private static final int SEEK_ROWS = 2;

  private static final class Count {
    final long groupId;
    final CompletableFuture<RowUsage> result = new CompletableFuture<>();
    byte[] nextKey;
    RowUsage usage = RowUsage.NONE;

    Count(long groupId) {
      this.groupId = groupId;
      this.nextKey = RowGroup.getStartKey(groupId);
    }
  }

  private final StateStore ordered;
  private final Queue<Count> queue = new ConcurrentLinkedQueue<>();
  private final Map<Long, Count> countsByGroupId = new ConcurrentHashMap<>();
  private final Map<Long, RowUsage> resultsByGroupId = new ConcurrentHashMap<>();
  private final Map<Long, Long> requestNanosByGroupId = new ConcurrentHashMap<>();
  private int remainingRows;

  InlineRowCounter(StateStore ordered) {
    this.ordered = ordered;
  }

  /** Starts a count unless one is running, and returns the last result if there is one. */
  CompletableFuture<RowUsage> requestCount(long groupId) {
    Count count = new Count(groupId);
    Count running = countsByGroupId.putIfAbsent(groupId, count);
    if (running == null) {
      queue.add(count);
    }
    RowUsage lastResult = resultsByGroupId.get(groupId);
    return lastResult != null
        ? CompletableFuture.completedFuture(lastResult)
        : (running == null ? count : running).result;
  }

  /** Returns the last result, or none, and starts a count if the last one began minutes ago. */
  RowUsage getRecentCount(long groupId) {
    long nowNanos = System.nanoTime();
    Long requestNanos = requestNanosByGroupId.get(groupId);
    if (requestNanos == null || nowNanos - requestNanos >= RECOUNT_INTERVAL_NANOS) {
      requestNanosByGroupId.put(groupId, nowNanos);
      var _ = requestCount(groupId);
    }
    return resultsByGroupId.getOrDefault(groupId, RowUsage.NONE);
  }

  void runStep() {
    if (queue.isEmpty()) {
      return;
    }
    try (StateStore.View view = ordered.openView()) {
      for (remainingRows = STEP_ROWS; remainingRows > SEEK_ROWS && !queue.isEmpty(); ) {
        Count count = queue.element();
        remainingRows -= SEEK_ROWS;
        view.scanRows(
            count.nextKey,
            RowGroup.getStartKey(count.groupId + 1),
            (key, value) -> countRow(count, key, value));
        if (remainingRows >= 0) {
          resultsByGroupId.put(count.groupId, count.usage);
          removeFirstCount().result.complete(count.usage);
        }
      }
    } catch (IOException failure) {
      // A metric must not stop the store. Reads and scrubs report the damage.
      if (!queue.isEmpty()) {
        removeFirstCount().result.completeExceptionally(failure);
      }
    }
  }

  private Count removeFirstCount() {
    Count count = queue.remove();
    countsByGroupId.remove(count.groupId);
    return count;
  }

  private boolean countRow(Count count, byte[] key, byte[] value) {
    if (--remainingRows < 0) {
      count.nextKey = key;
      return false;
    }
    if (!BatchWriter.isMarker(key, value)) {
      count.usage = count.usage.add(new RowUsage(1, key.length + (long) value.length));
    }
    return true;
  }
}
