package io.tenure.client.internal.link;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for one link's connection or window. Small and large calls have a queue each
 * and get equal shares of bytes, so a bulk load does not delay the client's other calls. A write
 * joins the queue of its predecessor (R22).
 *
 * <p>A call that leaves the link stays in its queue until it comes first, or until {@link
 * #removeDepartedCalls}.
 */
final class Backlog {
  private static final int MAX_SMALL_CALL_BYTES = 16 << 10;

  /** A longer time without a sent call is a failover or a pause, and not overload. */
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeLink link;
  private final ArrayDeque<Call> smallCalls = new ArrayDeque<>(0);
  private final ArrayDeque<Call> largeCalls = new ArrayDeque<>(0);

  /** What small calls may send before the next large one. */
  private int deficitBytes;

  private long lastProgressNanos;

  /** After a stall, the node gets as long again to catch up. */
  private long catchUpEndNanos;

  Backlog(NodeLink link) {
    this.link = link;
  }

  boolean isEmpty() {
    return smallCalls.isEmpty() && largeCalls.isEmpty();
  }

  void addCall(Call call) {
    if (isEmpty()) {
      lastProgressNanos = call.dispatchNanos;
    }

    Call predecessor = call.predecessor;
    call.state = Call.State.QUEUED;
    call.queuedAsLarge =
        (predecessor != null && isQueued(predecessor))
            ? predecessor.queuedAsLarge
            : call.windowBytes > MAX_SMALL_CALL_BYTES;
    (call.queuedAsLarge ? largeCalls : smallCalls).add(call);
  }

  /** Returns the call whose turn it is, or null. */
  @Nullable Call peekCall() {
    Call small = peekCall(false);
    Call large = peekCall(true);
    return large == null || (small != null && deficitBytes > 0) ? small : large;
  }

  /** Removes the result of {@link #peekCall}. */
  void removeCall(Call call, long nowNanos) {
    long gapNanos = nowNanos - lastProgressNanos;
    if (gapNanos >= MIN_STALL_NANOS) {
      catchUpEndNanos = Math.max(catchUpEndNanos, nowNanos + gapNanos);
    }
    lastProgressNanos = nowNanos;

    (call.queuedAsLarge ? largeCalls : smallCalls).remove();
    deficitBytes =
        call.queuedAsLarge ? call.windowBytes : Math.max(0, deficitBytes - call.windowBytes);
  }

  /**
   * Returns how long the oldest call of the queue that {@code call} would join has waited, apart
   * from stalls and the catch-up after them.
   */
  long getDelayNanos(Call call, long nowNanos) {
    Call oldest = peekCall(call.windowBytes > MAX_SMALL_CALL_BYTES);
    return oldest == null || nowNanos - lastProgressNanos >= MIN_STALL_NANOS
        ? 0
        : nowNanos - Math.max(oldest.dispatchNanos, catchUpEndNanos);
  }

  /** Returns the queued calls that need not wait for their turn. */
  List<Call> listBypassingCalls() {
    return Stream.concat(smallCalls.stream(), largeCalls.stream())
        .filter(call -> isQueued(call) && call.windowBytes == 0)
        .toList();
  }

  void removeDepartedCalls() {
    smallCalls.removeIf(call -> !isQueued(call));
    largeCalls.removeIf(call -> !isQueued(call));
  }

  void clear() {
    smallCalls.clear();
    largeCalls.clear();
  }

  private @Nullable Call peekCall(boolean large) {
    ArrayDeque<Call> queue = large ? largeCalls : smallCalls;
    while (!queue.isEmpty()
        && !(isQueued(queue.element()) && queue.element().queuedAsLarge == large)) {
      queue.remove();
    }
    return queue.peek();
  }

  boolean isQueued(Call call) {
    return call.link == link && call.state == Call.State.QUEUED;
  }
}
