package io.tenure.gateway.forward;

import io.tenure.protocol.request.Credit;
import java.util.concurrent.TimeUnit;

/**
 * The largest window of each caller on one {@link NodeConnection}. A node cannot see the calls that
 * wait in that connection, and thousands of small callers each have too few to notice. The delay of
 * the connection's probes shows them. See journal/admission-by-time.md.
 */
final class ChannelWindow {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** A probe is late if it takes this much longer than the recent minimum. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long PROMPT_NANOS = LATE_NANOS / 4;
  private static final long INCREASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The window rises only after this long without a slow probe. Callers that wait for their windows
   * send in bursts, between which a probe is prompt however overloaded the node is.
   */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The minimum delay is that of one to two such intervals, since a route can become slower. */
  private static final long BASE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MANY_CHANNELS = 32;

  /** What the active callers may always have unanswered together. */
  private static final int MIN_TOTAL_BYTES = 16 << 10;

  private int windowBytes = UNLIMITED;
  private long lastChangeNanos;
  private long lastSlowProbeNanos;
  private boolean lastProbeWasPrompt = true;
  private long minDelayNanos = Long.MAX_VALUE;
  private long previousMinDelayNanos = Long.MAX_VALUE;
  private long baseEndNanos;

  // A round lasts from one probe to the next.
  private long round = 1;
  private long roundStartNanos;
  private long roundBytes;
  private int roundChannelCount;
  private boolean decreasedInRound;

  int getWindowBytes() {
    return windowBytes;
  }

  void startRound(long nowNanos) {
    round++;
    roundStartNanos = nowNanos;
    roundBytes = 0;
    roundChannelCount = 0;
    decreasedInRound = false;
  }

  /**
   * Counts a request of a channel whose last one was in {@code lastRound}, and returns the round.
   */
  long recordRequest(long lastRound, int byteCount) {
    roundBytes += byteCount + Credit.CALL_OVERHEAD_BYTES / 2;
    roundChannelCount += lastRound == round ? 0 : 1;
    return round;
  }

  /** Call it at each tick while the probe is unanswered. */
  void checkDelay(long nowNanos) {
    long excessNanos = nowNanos - roundStartNanos - getBaseNanos();
    // A pause of the node makes a single probe late. Small windows would then slow large callers.
    int minChannelCount = lastProbeWasPrompt ? MANY_CHANNELS : 1;
    if (excessNanos > LATE_NANOS && roundChannelCount >= minChannelCount && !decreasedInRound) {
      decreasedInRound = true;
      lastChangeNanos = nowNanos;
      long usedBytes = Math.min(windowBytes, roundBytes / roundChannelCount);
      int minBytes = Math.max(Credit.CALL_OVERHEAD_BYTES, MIN_TOTAL_BYTES / roundChannelCount);
      windowBytes = (int) Math.min(windowBytes, Math.max(minBytes, usedBytes / 2));
    }
  }

  void recordProbeAnswer(long nowNanos) {
    checkDelay(nowNanos);
    if (nowNanos >= baseEndNanos) {
      baseEndNanos = nowNanos + BASE_INTERVAL_NANOS;
      previousMinDelayNanos = minDelayNanos;
      minDelayNanos = Long.MAX_VALUE;
    }
    minDelayNanos = Math.min(minDelayNanos, nowNanos - roundStartNanos);
    lastProbeWasPrompt = nowNanos - roundStartNanos - getBaseNanos() <= PROMPT_NANOS;
    if (!lastProbeWasPrompt) {
      lastSlowProbeNanos = nowNanos;
    }
    if (nowNanos - lastSlowProbeNanos >= HOLD_NANOS
        && nowNanos - lastChangeNanos >= INCREASE_INTERVAL_NANOS) {
      lastChangeNanos = nowNanos;
      windowBytes = windowBytes < Credit.INITIAL_WINDOW_BYTES ? 2 * windowBytes : UNLIMITED;
    }
  }

  private long getBaseNanos() {
    return Math.min(minDelayNanos, previousMinDelayNanos);
  }
}
