package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.peer.SilenceTimeout;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.LagTimer;
import io.tenure.core.replication.Membership;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.ReplyQueue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures the stall of a partition's replica, the primary included, that alone causes a delay. */
final class LagDetector {
  /** How far a peer that still acknowledges other records may be behind, unless it is busy. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(1600);

  private final HealthMonitor health;
  private final RunningClock clock;
  private final SilenceTimeout timeouts;
  private final ReplicaLog log;
  private final Membership membership;
  private final ReplyQueue replies;
  private final LagTimer ownTimer = new LagTimer();
  private final Map<FollowerStream, LagTimer> timersByStream = new HashMap<>();

  LagDetector(HealthMonitor health, RunningClock clock, SilenceTimeout timeouts, Primary primary) {
    this.health = health;
    this.clock = clock;
    this.timeouts = timeouts;
    this.log = primary.getLog();
    this.membership = primary.getMembership();
    this.replies = primary.getReplies();
  }

  void detectLag() {
    timersByStream.keySet().retainAll(Arrays.asList(membership.getStreams()));
    long timeoutNanos = timeouts.getReplicaTimeoutNanos();
    detectUnacknowledgedRecords(timeoutNanos);
    long readDelayNanos = replies.getDelayNanos();
    if (readDelayNanos >= timeoutNanos) {
      List<FollowerStream> silentStreams = replies.listSilentStreams();
      if (silentStreams.size() < membership.getRequiredStreams().length) {
        for (FollowerStream stream : silentStreams) {
          recordDelay(stream, readDelayNanos, timeoutNanos);
        }
      }
    }
  }

  /** A learner's progress counts too: it shows that the record could have been acknowledged. */
  private void detectUnacknowledgedRecords(long timeoutNanos) {
    long fastestIndex = 0;
    for (FollowerStream stream : membership.getStreams()) {
      fastestIndex = Math.max(fastestIndex, stream.getSyncedIndex());
    }
    long othersIndex = Math.min(log.getSyncedIndex(), fastestIndex);
    for (FollowerStream stream : membership.getRequiredStreams()) {
      long lagNanos =
          timersByStream
              .computeIfAbsent(stream, _ -> new LagTimer())
              .measureLagNanos(
                  Math.max(stream.getSyncedIndex(), log.getCommitIndex()),
                  othersIndex,
                  clock.getNanos());
      if (lagNanos >= timeoutNanos) {
        recordDelay(stream, lagNanos, timeoutNanos);
      }
    }
    long ownLagNanos =
        ownTimer.measureLagNanos(log.getSyncedIndex(), fastestIndex, clock.getNanos());
    if (ownLagNanos >= 2 * timeoutNanos) {
      health.getLocalHealth().getJournalTimer().recordStall(ownLagNanos);
    }
  }

  /** A peer that still acknowledges other records is working through a backlog. */
  private void recordDelay(FollowerStream stream, long delayNanos, long timeoutNanos) {
    PeerHealth peer = health.getPeerHealth(stream);
    PeerLink link = peer.getLink();
    long excessNanos = delayNanos - link.getDelay().getMinRoundTripNanos();
    long stallNanos = Math.min(excessNanos, link.getProgressAgeNanos());
    if (stallNanos >= timeoutNanos) {
      peer.getStallTimer().recordStall(stallNanos);
    } else if (excessNanos >= MAX_BACKLOG_NANOS && !link.isBusy()) {
      peer.getStallTimer().recordStall(MAX_BACKLOG_NANOS);
    }
  }
}
