package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;

/**
 * Limits a link's unanswered bytes to what the node answers within a target delay. Unlike the
 * node's window, it also covers the calls that wait in sockets and gateways. It applies only from
 * an interval in which every response was late, until the backlog has ended. See
 * journal/admission-by-time.md.
 */
final class DelayWindow {
  /**
   * A response is late if it takes this much longer than the link's fastest, and half again as
   * long.
   */
  private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MIN_BYTES = 8 << 10;

  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final long NOT_LATE = Long.MAX_VALUE;

  private long limitBytes = UNLIMITED;
  private long baseNanos = DelayEstimator.MAX_TIMEOUT_NANOS;

  /** The consecutive round trips in which every response was late, and when the last one ended. */
  private int lateRoundCount;

  private long roundEndNanos;

  // The responses since the last prompt one or the last decrease.
  private long firstLateNanos = NOT_LATE;
  private long maxFittingBytes;

  long getLimitBytes() {
    return limitBytes;
  }

  void lowerLimit(long byteCount) {
    limitBytes = Math.min(limitBytes, byteCount);
  }

  /**
   * Accounts for the response to {@code call}.
   *
   * @param backlogged whether calls wait for the window
   */
  void recordResponse(Call call, boolean backlogged, long nowNanos) {
    long delayNanos = Math.max(1, nowNanos - call.sendNanos);
    baseNanos = Math.min(baseNanos, delayNanos);
    if (delayNanos > getTargetDelayNanos()) {
      recordLateResponse(call, delayNanos, backlogged, nowNanos);
      return;
    }
    firstLateNanos = NOT_LATE;
    lateRoundCount = 0;
    if (!backlogged && delayNanos - baseNanos < TARGET_NANOS / 2) {
      limitBytes = UNLIMITED;
    } else if (limitBytes != UNLIMITED) {
      long fittingBytes = computeFittingBytes(call, delayNanos);
      limitBytes = Math.max(limitBytes, Math.min(fittingBytes, 2 * call.bytesInFlightAtSend));
    }
  }

  private void recordLateResponse(Call call, long delayNanos, boolean backlogged, long nowNanos) {
    if (firstLateNanos == NOT_LATE) {
      firstLateNanos = nowNanos;
      maxFittingBytes = 0;
    }
    maxFittingBytes = Math.max(maxFittingBytes, computeFittingBytes(call, delayNanos));
    if (nowNanos - firstLateNanos < DelayEstimator.TICK_NANOS) {
      return;
    }
    boolean endsRound = lateRoundCount == 0 || call.sendNanos > roundEndNanos;
    if (backlogged && endsRound && lateRoundCount > 0 && limitBytes == MIN_BYTES) {
      // No queue of this client explains the delay, so the disks or the network have become slower.
      baseNanos = Math.min(delayNanos, DelayEstimator.MAX_TIMEOUT_NANOS);
      limitBytes = UNLIMITED;
      lateRoundCount = 0;
    } else {
      if (endsRound) {
        limitBytes >>= Math.min(lateRoundCount++, Integer.SIZE);
        roundEndNanos = nowNanos;
      }
      limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, maxFittingBytes));
    }
    firstLateNanos = nowNanos;
    maxFittingBytes = 0;
  }

  /** Applies Little's law to the bytes that were ahead of {@code call}. */
  private long computeFittingBytes(Call call, long delayNanos) {
    return (long) ((double) call.bytesInFlightAtSend * getTargetDelayNanos() / delayNanos);
  }

  private long getTargetDelayNanos() {
    return baseNanos + Math.max(TARGET_NANOS, baseNanos / 2);
  }
}
