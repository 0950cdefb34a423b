package io.tenure.client.internal.call;

import java.util.ArrayDeque;

/**
 * The asynchronous write batches that have unstarted calls, in the order of their submission. Only
 * the first one fills its window, and a later write first starts the calls that precede it in its
 * partition (R22). Runs on the event loop.
 */
public final class BatchQueue {
  /** A batch of writes. It starts them with {@link ClientEngine#startCallInTurn}. */
  public interface QueuedBatch {
    /** Starts calls up to the window's limit, and returns whether any remain to be started. */
    boolean fillWindow();

    /** Starts all remaining calls of {@code partition}, whatever the window's limit. */
    void startPartition(int partition);
  }

  private final ArrayDeque<QueuedBatch> batches = new ArrayDeque<>(0);

  public void addBatch(QueuedBatch batch) {
    batches.add(batch);
    advanceQueue();
  }

  /** Starts the calls for which the first batch's window has room. */
  public void advanceQueue() {
    while (!batches.isEmpty() && !batches.element().fillWindow()) {
      batches.remove();
    }
  }

  void startPartition(int partition) {
    if (!batches.isEmpty()) {
      batches.forEach(batch -> batch.startPartition(partition));
    }
  }
}
