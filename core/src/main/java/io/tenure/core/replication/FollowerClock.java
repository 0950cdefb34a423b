package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.state.PrimaryLog;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A primary's part of the shared partition clock (R11), for one follower.
 *
 * <p>A learner's time may be ahead of the deadlines that were set without it, so the primary has it
 * replaced at intervals, and admits the learner only shortly after a replacement.
 */
final class FollowerClock implements TimeExchange.PrimarySide {
  /**
   * The most by which a joining replica's time may differ from the primary's: half of P3's bound.
   */
  private static final long MAX_JOIN_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** A member of an idle partition gets an append once its time is behind by more than this. */
  private static final long MAX_IDLE_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private final EventLoop loop;
  private final Primary primary;
  private final FollowerStream stream;

  /** The last prompt answer on any connection, or else the first answer. */
  private @Nullable Acknowledgement clockSample;

  /** The records up to this index are older than the append that {@link #clockSample} echoes. */
  private long clockSampleIndex;

  /** The missed time that has been reported for {@link #clockSample}. */
  private long reportedMissedMicros;

  private long replacementCount;
  private long replacementNanos;
  private boolean replacementDue = true;

  /** The primary's time in the last append whose commit index can replace the learner's time. */
  private long lastCommitOrderMicros = Long.MIN_VALUE;

  private long lastAppendMicros = Long.MIN_VALUE;

  FollowerClock(EventLoop loop, Primary primary, FollowerStream stream) {
    this.loop = loop;
    this.primary = primary;
    this.stream = stream;
  }

  void startRound() {
    replacementCount = 0;
    replacementDue = true;
  }

  @Override
  public Append.TimeOrder takeTimeOrder(long timeMicros, boolean advancesCommitIndex) {
    Append.TimeOrder order = selectTimeOrder();
    if (order == Append.TimeOrder.REPLACE_BEFORE_COMMIT && advancesCommitIndex) {
      // The echo of an earlier append with the same time must not count.
      lastCommitOrderMicros = timeMicros == lastAppendMicros ? timeMicros + 1 : timeMicros;
    }
    lastAppendMicros = timeMicros;
    return order;
  }

  @Override
  public void acceptAcknowledgement(Acknowledgement acknowledgement) {
    if (isTimeCounted(acknowledgement)) {
      primary.raiseTime(acknowledgement.timeMicros());
    } else if (acknowledgement.timeMicros() > primary.getTimeMicros()) {
      replacementDue = true;
    }
    updateClockSample(acknowledgement);
    if (acknowledgement.timeProof() != null) {
      primary.acceptTimeProof(acknowledgement.timeProof());
    }
  }

  /**
   * Otherwise the next acknowledgement would cut a new lease or TTL short by the drift of the whole
   * idle period.
   */
  @Override
  public void compareClocks(Acknowledgement acknowledgement, long timeMicros, long roundTripNanos) {
    if (stream.isListed()) {
      primary.raiseTime(timeMicros);
    }
    long lagMicros = primary.getTimeMicros() - timeMicros;
    if (lagMicros < 0) {
      replacementDue = true;
      stream.requestAcknowledgement();
    } else if (lagMicros - roundTripNanos / 1000 > MAX_IDLE_LAG_MICROS) {
      stream.requestAcknowledgement();
    }
  }

  @Override
  public Membership.JoinObstacle findJoinObstacle(Acknowledgement acknowledgement) {
    if (!isClose(acknowledgement, primary.getTimeMicros())
        || isStoredTimeAhead(acknowledgement)
        || !(isTimeCounted(acknowledgement)
            || isRecentlyReplaced(
                acknowledgement, loop.getNanos(), stream.getLink().getFailureTimeoutNanos()))) {
      return Membership.JoinObstacle.TIME;
    }
    return acknowledgement.appendTimeMicros() < primary.getTtlConfirmations().getLastStartMicros()
            || !followsCommitOrders(acknowledgement)
        ? Membership.JoinObstacle.OLD_ANSWER
        : Membership.JoinObstacle.NONE;
  }

  /** A delayed answer proves only a part of a freeze, so it must not displace an older sample. */
  private void updateClockSample(Acknowledgement acknowledgement) {
    if (clockSample != null) {
      reportedMissedMicros =
          primary.detectMissedTime(
              clockSample, clockSampleIndex, acknowledgement, reportedMissedMicros);
    }
    if (clockSample == null
        || primary.getTimeMicros() - acknowledgement.appendTimeMicros()
            < Primary.MIN_MISSED_MICROS) {
      clockSample = acknowledgement;
      reportedMissedMicros = 0;
      // The index in a request to resend can come from a snapshot that is newer than any append.
      if (acknowledgement.status() != Acknowledgement.Status.RESEND) {
        clockSampleIndex = acknowledgement.index();
      }
    }
  }

  /**
   * Returns whether no reply can have been sent by a time that was behind this follower's. Before
   * the epoch starts, that also holds for a learner that has every record, because its time was
   * replaced whenever it got one. It may be the only replica that kept power.
   */
  private boolean isTimeCounted(Acknowledgement acknowledgement) {
    return stream.isListed()
        || (!primary.isEpochStarted()
            && acknowledgement.status() != Acknowledgement.Status.RESEND
            && acknowledgement.index() >= primary.getEpochStartIndex());
  }

  private Append.TimeOrder selectTimeOrder() {
    if (stream.isListed()) {
      return Append.TimeOrder.RAISE;
    }
    if (!primary.isEpochStarted()) {
      return Append.TimeOrder.REPLACE_BEFORE_EFFECTS;
    }
    // A replica that was evicted for its silence would get the order late, and lose that delay.
    return stream.getLastAcknowledgement() == null
        ? Append.TimeOrder.REPLACE_BEFORE_COMMIT
        : takeLearnerOrder(loop.getNanos(), stream.getLink().getFailureTimeoutNanos());
  }

  /** Returns the order for the next append to a learner. */
  private Append.TimeOrder takeLearnerOrder(long nowNanos, long intervalNanos) {
    if (!replacementDue && nowNanos - replacementNanos <= intervalNanos) {
      return Append.TimeOrder.REPLACE_BEFORE_COMMIT;
    }
    replacementNanos = nowNanos;
    replacementCount++;
    replacementDue = false;
    return Append.TimeOrder.REPLACE;
  }

  /**
   * Returns whether {@code acknowledgement} follows every append that advances the learner's commit
   * index. One that is still in flight would lower the time by its delay, which is unbounded if the
   * learner is paused.
   */
  private boolean followsCommitOrders(Acknowledgement acknowledgement) {
    return acknowledgement.appendTimeMicros() >= lastCommitOrderMicros;
  }

  /** Returns whether the follower has carried out a replacement within {@code intervalNanos}. */
  private boolean isRecentlyReplaced(
      Acknowledgement acknowledgement, long nowNanos, long intervalNanos) {
    return !replacementDue
        && acknowledgement.replacementCount() == replacementCount
        && nowNanos - replacementNanos <= intervalNanos;
  }

  /**
   * Returns whether a copy of the follower's store with its reported counter may be ahead. Both
   * times are from one instant: the primary's current time would hide a lead up to the delay of
   * {@code acknowledgement}.
   */
  private static boolean isStoredTimeAhead(Acknowledgement acknowledgement) {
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
  private static boolean isClose(Acknowledgement acknowledgement, long primaryTimeMicros) {
    long lagMicros = primaryTimeMicros - acknowledgement.timeMicros();
    long roundTripMicros = primaryTimeMicros - acknowledgement.appendTimeMicros();
    return lagMicros >= 0 && Math.max(lagMicros, roundTripMicros) <= MAX_JOIN_LAG_MICROS;
  }
}
