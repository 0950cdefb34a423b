package io.tenure.client.internal.link;

import io.tenure.protocol.request.Credit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One link's window for reads or for writes, and the calls that wait for it or for the connection.
 * Small and large calls have a queue each and get equal shares of bytes, so a bulk load does not
 * delay the client's other calls. A write joins the queue of its predecessor (R22).
 */
final class Backlog {
  private static final int MAX_SMALL_CALL_BYTES = 16 << 10;

  private final NodeLink link;
  private final CallQueue smallCalls = new CallQueue(call -> isQueued(call) && !call.queuedAsLarge);
  private final CallQueue largeCalls = new CallQueue(call -> isQueued(call) && call.queuedAsLarge);
  private final DelayWindow delayWindow = new DelayWindow();
  private final LoadShedder shedder = new LoadShedder();

  /** What small calls may send before the next large one. */
  private int deficitBytes;

  private long creditBytes = Credit.INITIAL_WINDOW_BYTES;
  private long bytesInFlight;
  private long lastProgressNanos;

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

  void setCreditBytes(int byteCount) {
    creditBytes = byteCount;
  }

  /** One call may exceed the window. */
  boolean hasRoom(Call call) {
    return bytesInFlight == 0
        || bytesInFlight + call.windowBytes <= Math.min(creditBytes, delayWindow.getLimitBytes());
  }

  /**
   * Continues the window and the overload of the call's previous link or connection. An overload
   * follows its partitions, and would otherwise hit the next primary with full windows.
   */
  void inheritLimits(Call call) {
    if (call.lastWindowBytes < Credit.INITIAL_WINDOW_BYTES
        && bytesInFlight < call.lastWindowBytes) {
      delayWindow.lowerLimit(call.lastWindowBytes);
    }
    call.lastWindowBytes = Math.min(creditBytes, delayWindow.getLimitBytes());
    call.overloadEndNanos = shedder.extendOverload(call.overloadEndNanos);
  }

  void startWarmUp(long nowNanos) {
    shedder.startWarmUp(nowNanos);
  }

  void recordResponse(Call call, long nowNanos) {
    if (call.windowBytes > 0) {
      getQueue(isLarge(call)).answeredBytes += call.windowBytes;
      delayWindow.recordResponse(call, !isEmpty(), nowNanos);
      shedder.recordResponse(call, nowNanos);
    }
  }

  void addCall(Call call) {
    if (isEmpty()) {
      lastProgressNanos = call.dispatchNanos;
    }
    shedder.recordQueuedCall(call, isEmpty());
    Call predecessor = call.predecessor;
    call.state = Call.State.QUEUED;
    call.queuedAsLarge =
        (predecessor != null && isQueued(predecessor)) ? predecessor.queuedAsLarge : isLarge(call);
    getQueue(call.queuedAsLarge).addCall(call);
  }

  /** Returns the call whose turn it is, or null. */
  @Nullable Call peekCall() {
    Call small = smallCalls.peekCall();
    Call large = largeCalls.peekCall();
    return large == null || (small != null && deficitBytes > 0) ? small : large;
  }

  /** Removes the result of {@link #peekCall}. */
  void removeCall(Call call, long nowNanos) {
    lastProgressNanos = nowNanos;
    getQueue(call.queuedAsLarge).removeCall();
    deficitBytes =
        call.queuedAsLarge ? call.windowBytes : Math.max(0, deficitBytes - call.windowBytes);
  }

  /** See {@link LoadShedder#selectCall}. */
  @Nullable Call selectShedCall(Call newCall, int shedCount, ClientLoad load, long nowNanos) {
    return shedder.selectCall(getQueue(isLarge(newCall)), newCall, shedCount, load, nowNanos);
  }

  /** Returns the queued calls that need not wait for their turn. */
  List<Call> listBypassingCalls() {
    return Stream.concat(smallCalls.streamCalls(), largeCalls.streamCalls())
        .filter(call -> call.windowBytes == 0)
        .toList();
  }

  /** Does nothing while the backlog advances, which removes them too. */
  void removeDepartedCalls(long nowNanos) {
    if (nowNanos - lastProgressNanos >= DelayEstimator.TICK_NANOS) {
      smallCalls.removeDepartedCalls();
      largeCalls.removeDepartedCalls();
    }
  }

  void handleDisconnect() {
    creditBytes = Credit.INITIAL_WINDOW_BYTES;
    smallCalls.clear();
    largeCalls.clear();
  }

  boolean isQueued(Call call) {
    return call.link == link && call.state == Call.State.QUEUED;
  }

  private CallQueue getQueue(boolean large) {
    return large ? largeCalls : smallCalls;
  }

  private static boolean isLarge(Call call) {
    return call.windowBytes > MAX_SMALL_CALL_BYTES;
  }
}
