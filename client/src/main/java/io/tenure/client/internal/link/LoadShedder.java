package io.tenure.client.internal.link;

import io.tenure.protocol.request.Credit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link Backlog} is an overload rather than a burst, a start or a failover, and
 * which calls then give way to new ones. See journal/admission-by-time.md.
 */
final class LoadShedder {
  /** An overload is a backlog in which a new call would wait for longer than this. */
  private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A shorter wait says little about the node's rate. */
  private static final long MIN_OBSERVED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The longest wait during an overload, in which a longer queue would only add delay. */
  private static final long OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** An overload ends this long after its last refusal. */
  private static final long OVERLOAD_LINGER_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * It also ends after an interval with more answers than this per refusal. The node has then
   * caught up, and each of its short stalls would otherwise extend the overload.
   */
  private static final int MAX_ANSWERS_PER_REFUSAL = 16;

  /** An interval with fewer answers may lack refusals by chance. */
  private static final int MIN_JUDGED_ANSWER_COUNT = 200;

  /** How long a node may be slow after its start or a failover, and a call wait for that. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double RATE_DECAY_PER_INTERVAL = 0.9;

  /**
   * A clock that runs while calls are answered. It omits failovers and pauses, of the node or of
   * this client, which are no overload.
   */
  private long serviceNanos;

  private long lastProgressNanos;
  private long lastDelayNanos;
  private long warmUpEndNanos;
  private long overloadEndNanos;

  /** The client's incomplete calls when the expected wait passed its limit, or 0. */
  private int initialCallCount;

  /** The client's excess calls when the backlog was last too short to judge. */
  private long initialExcessCallCount;

  private double peakBytesPerNano;
  private long intervalStartNanos;
  private long intervalBytes;
  private int intervalAnswerCount;
  private int intervalRefusalCount;
  private boolean intervalStartedInOverload;

  /** Notes a new connection, or a call that comes from another primary. */
  void startWarmUp(long nowNanos) {
    warmUpEndNanos = Math.max(warmUpEndNanos, nowNanos + WARM_UP_NANOS);
  }

  /** Lets an overload last until {@code endNanos} at least, and returns its end. */
  long extendOverload(long endNanos) {
    overloadEndNanos = Math.max(overloadEndNanos, endNanos);
    return overloadEndNanos;
  }

  void recordQueuedCall(Call call, boolean startsBacklog) {
    call.queuedServiceNanos = serviceNanos;
    if (startsBacklog) {
      initialCallCount = 0;
      initialExcessCallCount = Long.MAX_VALUE;
    }
  }

  void recordResponse(Call call, long nowNanos) {
    long usualGapNanos =
        Math.max(DelayEstimator.MIN_TIMEOUT_NANOS, Math.min(lastDelayNanos, RATE_INTERVAL_NANOS));
    serviceNanos += Math.min(nowNanos - lastProgressNanos, usualGapNanos);
    lastDelayNanos = nowNanos - call.sendNanos;
    lastProgressNanos = nowNanos;
    intervalBytes += call.windowBytes;
    intervalAnswerCount++;
    if (nowNanos - intervalStartNanos >= RATE_INTERVAL_NANOS) {
      completeInterval(nowNanos);
    }
  }

  private void completeInterval(long nowNanos) {
    peakBytesPerNano =
        Math.max(
            (double) intervalBytes / (nowNanos - intervalStartNanos),
            peakBytesPerNano * RATE_DECAY_PER_INTERVAL);
    if (intervalStartedInOverload
        && intervalAnswerCount >= MIN_JUDGED_ANSWER_COUNT
        && intervalAnswerCount / MAX_ANSWERS_PER_REFUSAL > intervalRefusalCount) {
      overloadEndNanos = nowNanos;
      initialExcessCallCount = Long.MAX_VALUE;
    }
    intervalStartedInOverload = nowNanos < overloadEndNanos;
    intervalStartNanos = nowNanos;
    intervalBytes = 0;
    intervalAnswerCount = 0;
    intervalRefusalCount = 0;
  }

  /**
   * Returns the call to refuse because {@code newCall} is about to join {@code queue}: an old one,
   * the new one if no old one may be refused, or null.
   *
   * @param shedCount how many calls have been refused for {@code newCall} already
   */
  @Nullable Call selectCall(
      CallQueue queue, Call newCall, int shedCount, ClientLoad load, long nowNanos) {
    Call oldest = queue.peekCall();
    if (oldest == null) {
      return null;
    }
    boolean continuesOutageShedding = shedCount > 0 && hasWaitedForOutage(oldest, nowNanos);
    if (nowNanos >= overloadEndNanos
        && !continuesOutageShedding
        && !detectOverload(queue, oldest, load, nowNanos)) {
      return null;
    }
    Call candidate = queue.peekSheddableCall();
    if (candidate != null && hasWaitedForOutage(candidate, nowNanos)) {
      initialExcessCallCount = Long.MAX_VALUE; // The remaining calls are judged afresh.
      return candidate;
    }
    boolean refuses =
        candidate == null
            ? shedCount == 0 && getWaitNanos(oldest) > MIN_OBSERVED_WAIT_NANOS
            : getWaitNanos(candidate) > OVERLOAD_WAIT_NANOS;
    if (!refuses || (nowNanos >= overloadEndNanos && hasWaitedForOutage(oldest, nowNanos))) {
      return null;
    }
    overloadEndNanos = nowNanos + OVERLOAD_LINGER_NANOS;
    intervalRefusalCount++;
    load.recordExcessCall();
    return candidate == null ? newCall : candidate;
  }

  private boolean detectOverload(CallQueue queue, Call oldest, ClientLoad load, long nowNanos) {
    long waitNanos = getWaitNanos(oldest);
    if (waitNanos < MIN_OBSERVED_WAIT_NANOS || initialExcessCallCount == Long.MAX_VALUE) {
      initialExcessCallCount = load.getExcessCallCount();
      return false;
    }
    if (load.getExcessCallCount() > initialExcessCallCount) {
      return true; // Calls fail anyway, so the old ones should.
    }

    long answeredBytes =
        Math.max(oldest.windowBytes, queue.answeredBytes - oldest.queuedAnsweredBytes);
    long excessBytes = queue.getQueuedBytes();
    if (nowNanos - oldest.startNanos < WARM_UP_NANOS
        && isDisturbed((double) answeredBytes / (nowNanos - oldest.dispatchNanos), nowNanos)) {
      excessBytes -= Credit.INITIAL_WINDOW_BYTES;
    }
    if ((double) waitNanos * excessBytes <= (double) MAX_EXPECTED_WAIT_NANOS * answeredBytes) {
      initialCallCount = 0;
      return false;
    }
    // A single burst shrinks, and callers that wait for their responses keep a constant number.
    if (initialCallCount == 0) {
      initialCallCount = load.getIncompleteCallCount();
    }
    return hasWaitedForOutage(oldest, nowNanos)
        || load.getIncompleteCallCount() > initialCallCount + initialCallCount / 8 + 1;
  }

  /** Returns whether the node is probably slower than it will be soon. */
  private boolean isDisturbed(double bytesPerNano, long nowNanos) {
    return nowNanos < warmUpEndNanos || bytesPerNano < peakBytesPerNano / 2;
  }

  private boolean hasWaitedForOutage(Call call, long nowNanos) {
    return nowNanos - call.startNanos - getWaitNanos(call) > DelayEstimator.MAX_TIMEOUT_NANOS;
  }

  private long getWaitNanos(Call call) {
    return serviceNanos - call.queuedServiceNanos;
  }
}
