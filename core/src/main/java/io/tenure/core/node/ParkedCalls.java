package io.tenure.core.node;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The calls that wait for a partition's primary. They resume through their callers' queues. */
final class ParkedCalls {
  static final long MAX_PARKED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Consumer<PendingCall> refuser;
  private final Map<Integer, ArrayDeque<PendingCall>> callsByPartition = new TreeMap<>();

  /**
   * @param refuser answers a call that has waited for too long
   */
  ParkedCalls(Consumer<PendingCall> refuser) {
    this.refuser = refuser;
  }

  void parkCall(PendingCall call, long nowNanos) {
    if (call.parkedNanos == 0) {
      call.parkedNanos = nowNanos;
    }
    callsByPartition
        .computeIfAbsent(call.getRequest().partition(), _ -> new ArrayDeque<>())
        .add(call);
  }

  /** Returns each call to the front of its caller's queue, the newest first (R22). */
  void resumeCalls(int partition) {
    ArrayDeque<PendingCall> calls = callsByPartition.remove(partition);
    if (calls != null) {
      // Queues take turns in the order of their activation, so renewals precede the backlog.
      calls.stream()
          .filter(call -> call.kind == CallKind.HOLD)
          .forEach(call -> call.owner.activateHoldCalls());
      calls.reversed().forEach(call -> call.owner.requeueCall(call));
    }
  }

  void refuseExpiredCalls(long nowNanos) {
    callsByPartition
        .values()
        .removeIf(
            calls -> {
              while (!calls.isEmpty()
                  && nowNanos - calls.element().parkedNanos > MAX_PARKED_NANOS) {
                refuser.accept(calls.remove());
              }
              return calls.isEmpty();
            });
  }
}
