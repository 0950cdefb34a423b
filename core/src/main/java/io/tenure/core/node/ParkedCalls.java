package io.tenure.core.node;

import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The calls that wait for a partition's primary. After a failover they resume in short slices, so
 * that the oldest ones commit while the others are still evaluated. See journal/failover-stalls.md.
 */
final class ParkedCalls<T> {
  static final long MAX_PARKED_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A slice lasts at least this fraction of the time since the last one. */
  private static final int SLICE_DIVISOR = 4;

  private static final int CALLS_PER_TURN = 8;

  private final EventLoop loop;
  private final Predicate<T> dispatcher;
  private final Consumer<T> refuser;
  private final Predicate<T> canOvertake;
  private final Map<Integer, PartitionQueue<T>> queuesByPartition = new TreeMap<>();
  private final ArrayDeque<PartitionQueue<T>> resumingQueues = new ArrayDeque<>();
  private final BitSet resumingPartitions = new BitSet();
  private long lastSliceEndNanos;

  private record ParkedCall<T>(T call, long parkedNanos) {}

  private record PartitionQueue<T>(int partition, ArrayDeque<ParkedCall<T>> calls) {
    boolean hasExpiredCall(long nowNanos) {
      return !calls.isEmpty() && nowNanos - calls.element().parkedNanos > MAX_PARKED_NANOS;
    }
  }

  /**
   * @param dispatcher evaluates or redirects a call, and returns false if it must wait
   * @param refuser answers a call that has waited for too long
   * @param canOvertake selects the calls that resume ahead of the others
   */
  ParkedCalls(
      EventLoop loop, Predicate<T> dispatcher, Consumer<T> refuser, Predicate<T> canOvertake) {
    this.canOvertake = canOvertake;
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.refuser = refuser;
  }

  /** Dispatches a new call, unless it must wait or keep its order behind parked ones. */
  void dispatchOrParkCall(int partition, T call) {
    if ((isResuming(partition) && !canOvertake.test(call)) || !dispatcher.test(call)) {
      parkCall(partition, call);
    }
  }

  private boolean isResuming(int partition) {
    return resumingPartitions.get(partition);
  }

  void parkCall(int partition, T call) {
    queuesByPartition
        .computeIfAbsent(partition, _ -> new PartitionQueue<>(partition, new ArrayDeque<>()))
        .calls
        .add(new ParkedCall<>(call, loop.getNanos()));
  }

  void resumeCalls(int partition) {
    PartitionQueue<T> queue = queuesByPartition.get(partition);
    if (queue == null || isResuming(partition)) {
      return;
    }
    queue.calls.removeIf(parked -> canOvertake.test(parked.call) && dispatcher.test(parked.call));
    if (resumingQueues.isEmpty()) {
      lastSliceEndNanos = loop.getNanos();
      loop.defer(this::runSlice);
    }
    resumingPartitions.set(partition);
    resumingQueues.add(queue);
  }

  void refuseExpiredCalls(long nowNanos) {
    queuesByPartition
        .values()
        .removeIf(
            queue -> {
              if (isResuming(queue.partition)) {
                return false;
              }
              while (queue.hasExpiredCall(nowNanos)) {
                refuser.accept(queue.calls.remove().call);
              }
              return queue.calls.isEmpty();
            });
  }

  private void runSlice() {
    long startNanos = loop.getNanos();
    long endNanos =
        startNanos + Math.max(MIN_SLICE_NANOS, (startNanos - lastSliceEndNanos) / SLICE_DIVISOR);
    do {
      PartitionQueue<T> queue = resumingQueues.remove();
      if (runTurn(queue, startNanos)) {
        resumingQueues.add(queue);
      } else {
        queue.calls.removeIf(parked -> dispatcher.test(parked.call));
        resumingPartitions.clear(queue.partition);
      }
      lastSliceEndNanos = loop.getNanos();
    } while (!resumingQueues.isEmpty() && lastSliceEndNanos < endNanos);
    if (!resumingQueues.isEmpty()) {
      loop.execute(this::runSlice);
    }
  }

  /** Returns false if the queue is empty, blocked or too far behind for further turns. */
  private boolean runTurn(PartitionQueue<T> queue, long nowNanos) {
    for (int count = 0; count < CALLS_PER_TURN; count++) {
      if (queue.calls.isEmpty() || !dispatcher.test(queue.calls.element().call)) {
        return false;
      }
      queue.calls.remove();
    }
    return !queue.hasExpiredCall(nowNanos);
  }
}
