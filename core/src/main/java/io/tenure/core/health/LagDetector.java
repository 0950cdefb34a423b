package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.peer.Timeouts;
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
  /** One replica's delays: behind the fastest other replica, and behind the log's end. */
  private static final class Timers {
    final LagTimer lag = new LagTimer();
    final LagTimer sync = new LagTimer();
  }

  private final HealthMonitor health;
  private final RunningClock clock;
  private final DiskLoad diskLoad;
  private final Timeouts timeouts;
  private final ReplicaLog log;
  private final Membership membership;
  private final ReplyQueue replies;
  private final Timers ownTimers = new Timers();
  private final Map<FollowerStream, Timers> timersByStream = new HashMap<>();

  LagDetector(
      HealthMonitor health,
      RunningClock clock,
      DiskLoad diskLoad,
      Timeouts timeouts,
      Primary primary) {
    this.health = health;
    this.clock = clock;
    this.diskLoad = diskLoad;
    this.timeouts = timeouts;
    this.log = primary.getLog();
    this.membership = primary.getMembership();
    this.replies = primary.getReplies();
  }

  void detectLag() {
    timersByStream.keySet().retainAll(Arrays.asList(membership.getStreams()));
    recordSyncDelays();
    long timeoutNanos = timeouts.getReplicaTimeoutNanos();
    detectUnacknowledgedRecords(timeoutNanos);
    if (replies.getDelayNanos() >= timeoutNanos) {
      List<FollowerStream> silentStreams = replies.listSilentStreams();
      if (silentStreams.size() < membership.getRequiredStreams().length) {
        for (FollowerStream stream : silentStreams) {
          health
              .getPeerHealth(stream)
              .reportOverdue(timeoutNanos, "a read is unconfirmed after replica_timeout");
        }
      }
    }
  }

  private void detectUnacknowledgedRecords(long timeoutNanos) {
    long fastestIndex = 0;
    for (FollowerStream stream : membership.getRequiredStreams()) {
      fastestIndex = Math.max(fastestIndex, stream.getSyncedIndex());
    }
    long othersIndex = Math.min(log.getSyncedIndex(), fastestIndex);
    for (FollowerStream stream : membership.getRequiredStreams()) {
      if (getTimers(stream)
              .lag
              .measureLagNanos(getSyncedIndex(stream), othersIndex, clock.getNanos())
          >= timeoutNanos) {
        health
            .getPeerHealth(stream)
            .reportOverdue(timeoutNanos, "a record is unacknowledged after replica_timeout");
      }
    }
    if (ownTimers.lag.measureLagNanos(log.getSyncedIndex(), fastestIndex, clock.getNanos())
        >= 2 * Math.max(timeoutNanos, diskLoad.getSyncAllowanceNanos())) {
      health.getLocalHealth().markSlow();
    }
  }

  private void recordSyncDelays() {
    long lastIndex = log.getLastIndex();
    timeouts.recordSyncDelay(
        membership.getConfig().primary().nodeId(),
        ownTimers.sync.measureLagNanos(log.getSyncedIndex(), lastIndex, clock.getNanos()));
    for (FollowerStream stream : membership.getRequiredStreams()) {
      long delayNanos =
          getTimers(stream)
              .sync
              .measureLagNanos(getSyncedIndex(stream), lastIndex, clock.getNanos());
      // Silence is a failure, which says nothing about the load.
      timeouts.recordSyncDelay(
          stream.getMember().nodeId(),
          delayNanos - health.getPeerHealth(stream).getLink().getSilenceNanos());
    }
  }

  private long getSyncedIndex(FollowerStream stream) {
    return Math.max(stream.getSyncedIndex(), log.getCommitIndex());
  }

  private Timers getTimers(FollowerStream stream) {
    return timersByStream.computeIfAbsent(stream, _ -> new Timers());
  }
}
