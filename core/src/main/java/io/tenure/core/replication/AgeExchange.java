package io.tenure.core.replication;

import io.tenure.core.log.RecordAges;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Passes the ages of records between replicas (R11). An age is a lower bound whoever states it, so
 * a receiver in any role keeps the higher one, as far as both logs are known to match.
 */
final class AgeExchange {
  /** A slower round trip could leave a joining replica behind by over half of P3's bound. */
  private static final long MAX_JOIN_ROUND_TRIP_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** A follower of an idle partition gets an append once it is behind by more than this. */
  private static final long MAX_IDLE_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private AgeExchange() {}

  record PrimarySide(EventLoop loop, Primary primary, FollowerStream stream)
      implements TimeExchange.PrimarySide {
    /** Only a follower whose log does not have the start of the ages yet obeys this order. */
    @Override
    public Append.TimeOrder takeTimeOrder(long timeMicros, boolean advancesCommitIndex) {
      if (stream.isListed()) {
        return Append.TimeOrder.RAISE;
      }
      return primary.isEpochStarted()
          ? Append.TimeOrder.REPLACE_BEFORE_COMMIT
          : Append.TimeOrder.REPLACE_BEFORE_EFFECTS;
    }

    @Override
    public void acceptAcknowledgement(Acknowledgement acknowledgement) {
      acceptAges(acknowledgement, acknowledgement.timeMicros());
    }

    @Override
    public void compareClocks(
        Acknowledgement acknowledgement, long timeMicros, long roundTripNanos) {
      acceptAges(acknowledgement, timeMicros);
      if (primary.getTimeMicros() - timeMicros - roundTripNanos / 1000 > MAX_IDLE_LAG_MICROS) {
        stream.requestAcknowledgement();
      }
    }

    @Override
    public Membership.JoinObstacle findJoinObstacle(Acknowledgement acknowledgement) {
      if (stream.getSyncedIndex() < primary.getAgesIndex()) {
        return Membership.JoinObstacle.LOG;
      }
      return primary.getTimeMicros() - acknowledgement.appendTimeMicros()
              > MAX_JOIN_ROUND_TRIP_MICROS
          ? Membership.JoinObstacle.TIME
          : Membership.JoinObstacle.NONE;
    }

    /** Every gain reorders deadlines, so a primary takes only notable ones. */
    private void acceptAges(Acknowledgement acknowledgement, long timeMicros) {
      if (isLogMatched(acknowledgement)
          && primary
              .getLog()
              .getAges()
              .acceptAges(
                  acknowledgement.index(),
                  timeMicros,
                  acknowledgement.ageSamples(),
                  RecordAges.MIN_GAIN_NANOS,
                  loop.getNanos())) {
        primary.reportAgesChanged();
      }
    }

    /**
     * A follower's commit index matches by its number alone, unless a recovery may have lost its
     * record (R7, R15). A follower finds those of R7 itself before it reports a log as synced.
     */
    private boolean isLogMatched(Acknowledgement acknowledgement) {
      PartitionConfig config = primary.getMembership().getConfig();
      return acknowledgement.index()
          > (acknowledgement.status() == Acknowledgement.Status.RESEND
              ? config.window().baseIndex()
              : config.generationIndex());
    }
  }

  record FollowerSide(EventLoop loop, ReplicaLog log) implements TimeExchange.FollowerSide {
    @Override
    public boolean receiveAppend(Append append) {
      return false;
    }

    @Override
    public void prepareRecords(Append append, long matchedIndex) {
      if (matchedIndex > log.getLastIndex()) {
        long leadMicros = AgeSample.findLeadMicros(append.ageSamples(), matchedIndex);
        log.getAges().prepareAppend(append.timeMicros() + leadMicros, loop.getNanos());
      }
    }

    @Override
    public void finishRecords(Append append, long matchedIndex) {
      log.getAges()
          .acceptAges(matchedIndex, append.timeMicros(), append.ageSamples(), 0, loop.getNanos());
    }
  }
}
