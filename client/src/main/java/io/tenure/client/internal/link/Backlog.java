package io.tenure.client.internal.link;

import io.tenure.protocol.request.Credit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One link's window for reads or for writes, and the calls that wait for it or for the connection.
 * Small and large calls have a queue each and get equal shares of bytes, so a bulk load does not
 * delay the client's other calls. A write joins the queue of its predecessor (R22).
 *
 * <p>A call that leaves the link stays in its queue until it comes first, or until {@link
 * #removeDepartedCalls}.
 */
final class Backlog {
  private static final int MAX_SMALL_CALL_BYTES = 16 << 10;

  private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeLink link;
  private final ArrayDeque<Call> smallCalls = new ArrayDeque<>(0);
  private final ArrayDeque<Call> largeCalls = new ArrayDeque<>(0);

  /** What small calls may send before the next large one. */
  private int deficitBytes;

  private long windowBytes = Credit.INITIAL_WINDOW_BYTES;
  private long bytesInFlight;
  private long lastProgressNanos;

  /**
   * A clock that runs while calls leave the backlog. It omits failovers and pauses, of the node or
   * of this client, which are no overload.
   */
  private long serviceNanos;

  /**
   * The longest stall since the backlog was empty or overloaded. The calls of that time take no
   * longer than it to send, unless they start faster than the node accepts them.
   */
  private long stallNanos;

  private long overloadEndNanos;

  Backlog(NodeLink link) {
    this.link = link;
  }

  boolean isEmpty() {
    return smallCalls.isEmpty() && largeCalls.isEmpty();
  }

  long getBytesInFlight() {
    return bytesInFlight;
  }

  void addBytesInFlight(int byteCount) {
    bytesInFlight += byteCount;
  }

  void setWindowBytes(int byteCount) {
    windowBytes = byteCount;
  }

  /** One call may exceed the window. */
  boolean hasRoom(Call call) {
    return bytesInFlight == 0 || bytesInFlight + call.windowBytes <= windowBytes;
  }

  void addCall(Call call) {
    if (isEmpty()) {
      lastProgressNanos = call.dispatchNanos;
      stallNanos = 0;
    }
    if (call.priority == Call.Priority.NORMAL) {
      recordStall(call.dispatchNanos - call.startNanos); // The call has waited for a failover.
    }

    Call predecessor = call.predecessor;
    call.state = Call.State.QUEUED;
    call.queuedServiceNanos = serviceNanos;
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
    recordStall(nowNanos - lastProgressNanos);
    serviceNanos += Math.min(nowNanos - lastProgressNanos, DelayEstimator.TICK_NANOS);
    lastProgressNanos = nowNanos;

    (call.queuedAsLarge ? largeCalls : smallCalls).remove();
    deficitBytes =
        call.queuedAsLarge ? call.windowBytes : Math.max(0, deficitBytes - call.windowBytes);
  }

  /** A shorter stall fits in the limit for a burst. */
  private void recordStall(long durationNanos) {
    if (durationNanos >= MAX_BURST_NANOS) {
      stallNanos = Math.max(stallNanos, Math.min(durationNanos, DelayEstimator.MAX_TIMEOUT_NANOS));
    }
  }

  /**
   * Returns whether the oldest call of the queue that {@code call} would join has waited too long
   * behind other calls. After a refusal the limit is lower, because a queue that absorbs a burst
   * only adds delay and memory under a lasting overload.
   */
  boolean tryRefuse(Call call, long nowNanos) {
    Call oldest = peekCall(call.windowBytes > MAX_SMALL_CALL_BYTES);
    long maxDelayNanos =
        nowNanos < overloadEndNanos
            ? DelayEstimator.MIN_TIMEOUT_NANOS
            : MAX_BURST_NANOS + stallNanos;
    if (oldest == null || serviceNanos - oldest.queuedServiceNanos <= maxDelayNanos) {
      return false;
    }
    stallNanos = 0;
    overloadEndNanos = nowNanos + MAX_BURST_NANOS;
    return true;
  }

  /** Returns the queued calls that need not wait for their turn. */
  List<Call> listBypassingCalls() {
    return Stream.concat(smallCalls.stream(), largeCalls.stream())
        .filter(call -> isQueued(call) && call.windowBytes == 0)
        .toList();
  }

  /** Does nothing while the backlog advances, which removes them too. */
  void removeDepartedCalls(long nowNanos) {
    if (nowNanos - lastProgressNanos >= DelayEstimator.TICK_NANOS) {
      smallCalls.removeIf(call -> !isQueued(call));
      largeCalls.removeIf(call -> !isQueued(call));
    }
  }

  void handleDisconnect() {
    windowBytes = Credit.INITIAL_WINDOW_BYTES;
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
