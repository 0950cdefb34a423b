package io.tenure.core.health;

import io.tenure.core.ProgressTimer;
import io.tenure.core.RunningClock;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.peer.Peers;
import io.tenure.core.replication.Primary;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the work of a node that makes no progress, without comparing replicas or naming a cause.
 * Work that is only slow does not count. The manager decides what to do, because only it can tell
 * one node's fault from a general overload.
 */
public final class StallDetector {
  /** Exceeds the time that an eviction or a failover takes. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A range read may have to pass many deleted rows. */
  private static final int RANGE_READ_TIMEOUT_FACTOR = 3;

  private final RunningClock clock;
  private final ReplicaLogs logs;
  private final Peers peers;
  private final ProgressTimer journalTimer = new ProgressTimer();
  private final ProgressTimer rowTimer = new ProgressTimer();
  private final ProgressTimer rangeReadTimer = new ProgressTimer();
  private final ProgressTimer logReadTimer = new ProgressTimer();
  private boolean storageStalled;
  private boolean logReadStalled;

  public StallDetector(RunningClock clock, ReplicaLogs logs, Peers peers) {
    this.clock = clock;
    this.logs = logs;
    this.peers = peers;
  }

  public void sampleStorage() {
    long runningNanos = clock.getNanos();
    long journalNanos = journalTimer.measureWaitNanos(logs.getOldestUnsyncedId(), runningNanos);
    long rowNanos = rowTimer.measureWaitNanos(logs.getStates().getOldestRowTaskId(), runningNanos);
    long rangeReadNanos =
        rangeReadTimer.measureWaitNanos(logs.getStates().getOldestRangeReadId(), runningNanos);
    storageStalled =
        Math.max(Math.max(journalNanos, rowNanos), rangeReadNanos / RANGE_READ_TIMEOUT_FACTOR)
            >= getTimeoutNanos();
    logReadStalled =
        logReadTimer.measureWaitNanos(logs.getStore().getOldestReadId(), runningNanos)
            >= getTimeoutNanos();
  }

  /** Returns whether no reader or learner can catch up here. Calls are still served. */
  public boolean isLogReadStalled() {
    return logReadStalled;
  }

  /**
   * Returns whether a partition that the map gives to this node does not serve.
   *
   * @param primary null if the replica has not taken that role yet
   */
  public boolean isStalled(@Nullable Primary primary) {
    return storageStalled || (primary != null && primary.getStallNanos() >= getTimeoutNanos());
  }

  /**
   * Returns whether no primary could serve here: the storage hangs, or most of the peers that reach
   * this node do not answer on its own connections.
   */
  public boolean isImpaired() {
    int heardCount = 0;
    int unreachableCount = 0;
    for (PeerLink link : peers.listLinks()) {
      if (link.isUp() && link.getSilenceNanos() < link.getFailureTimeoutNanos()) {
        heardCount++;
        unreachableCount += link.getAnswerAgeNanos() >= getTimeoutNanos() ? 1 : 0;
      }
    }
    return storageStalled || logReadStalled || unreachableCount > Math.max(1, heardCount / 2);
  }

  private long getTimeoutNanos() {
    return Math.max(MIN_TIMEOUT_NANOS, 2 * peers.getTimeouts().getFailureTimeoutNanos());
  }
}
