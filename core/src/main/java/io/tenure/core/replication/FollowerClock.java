package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.state.PrimaryLog;
import java.util.concurrent.TimeUnit;

/**
 * What a primary knows of one follower's partition time in the current round (R11).
 *
 * <p>A learner's time may be ahead of the deadlines that were set without it, so the primary has it
 * replaced at intervals, and admits the learner only shortly after a replacement.
 */
final class FollowerClock {
  /**
   * The most by which a joining replica's time may differ from the primary's: half of P3's bound.
   */
  private static final long MAX_JOIN_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  private long replacementCount;
  private long replacementNanos;
  private boolean replacementDue = true;

  /** The primary's time in the last append whose commit index can replace the learner's time. */
  private long lastCommitOrderMicros = Long.MIN_VALUE;

  void startRound() {
    replacementCount = 0;
    replacementDue = true;
  }

  /** Notes that the learner's time was seen to be ahead. */
  void requestReplacement() {
    replacementDue = true;
  }

  /** Returns the order for the next append to a learner. */
  Append.TimeOrder takeLearnerOrder(long nowNanos, long intervalNanos) {
    if (!replacementDue && nowNanos - replacementNanos <= intervalNanos) {
      return Append.TimeOrder.REPLACE_BEFORE_COMMIT;
    }
    replacementNanos = nowNanos;
    replacementCount++;
    replacementDue = false;
    return Append.TimeOrder.REPLACE;
  }

  /** Notes an append at {@code timeMicros} that advances the learner's commit index. */
  void recordCommitOrder(long timeMicros) {
    lastCommitOrderMicros = timeMicros;
  }

  /**
   * Returns whether {@code acknowledgement} follows every such append. One that is still in flight
   * would lower the time by its delay, which is unbounded if the learner is paused.
   */
  boolean followsCommitOrders(Acknowledgement acknowledgement) {
    return acknowledgement.appendTimeMicros() > lastCommitOrderMicros;
  }

  /** Returns whether the follower has carried out a replacement within {@code intervalNanos}. */
  boolean isRecentlyReplaced(Acknowledgement acknowledgement, long nowNanos, long intervalNanos) {
    return !replacementDue
        && acknowledgement.replacementCount() == replacementCount
        && nowNanos - replacementNanos <= intervalNanos;
  }

  /**
   * Returns whether a copy of the follower's store with its reported counter may be ahead. Both
   * times are from one instant: the primary's current time would hide a lead up to the delay of
   * {@code acknowledgement}.
   */
  static boolean isStoredTimeAhead(Acknowledgement acknowledgement) {
    Acknowledgement.StoredTime storedTime = acknowledgement.storedTime();
    return storedTime != null
        && storedTime.maxTimeMicros() - acknowledgement.timeMicros()
            > PrimaryLog.MAX_STORED_LEAD_MICROS;
  }

  /**
   * Returns whether the follower's time is close to the primary's. Only a short round trip proves
   * that: a delayed append leaves the follower behind, and a delayed acknowledgement hides that it
   * is ahead.
   */
  static boolean isClose(Acknowledgement acknowledgement, long primaryTimeMicros) {
    long lagMicros = primaryTimeMicros - acknowledgement.timeMicros();
    long roundTripMicros = primaryTimeMicros - acknowledgement.appendTimeMicros();
    return lagMicros >= 0 && Math.max(lagMicros, roundTripMicros) <= MAX_JOIN_LAG_MICROS;
  }
}
