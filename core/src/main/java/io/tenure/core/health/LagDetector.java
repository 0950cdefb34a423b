package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.log.ReplicaLog;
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

/** Marks the replica of one partition, the primary included, that alone causes a long delay. */
final class LagDetector {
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
          judgeDelay(
              stream, readDelayNanos, timeoutNanos, "a read is unconfirmed after replica_timeout");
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
        judgeDelay(
            stream, lagNanos, timeoutNanos, "a record is unacknowledged after replica_timeout");
      }
    }
    if (ownTimer.measureLagNanos(log.getSyncedIndex(), fastestIndex, clock.getNanos())
        >= 2 * timeoutNanos) {
      health.getLocalHealth().markOverdue();
    }
  }

  /**
   * A peer that still acknowledges other records is working through a backlog. It gets the longest
   * timeout, and {@link OutlierDetector} finds it if the backlog lasts.
   */
  private void judgeDelay(
      FollowerStream stream, long delayNanos, long timeoutNanos, String reason) {
    PeerHealth peer = health.getPeerHealth(stream);
    if (!peer.getLink().isBusy()
        && (peer.getLink().getProgressAgeNanos() >= timeoutNanos
            || delayNanos >= SilenceTimeout.MAX_REPLICA_TIMEOUT_NANOS)) {
      peer.markOverdue(reason);
    }
  }
}
