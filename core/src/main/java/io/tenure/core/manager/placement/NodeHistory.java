package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** When each node last changed and how often it has failed, as one leader observed it. */
public final class NodeHistory {
  private static final int MAX_BACKOFF_FACTOR = 64;
  private static final int MAX_REQUIRED_HANDOVER_BACKOFF_FACTOR = 8;

  /** A failure after this long without one starts the backoff again. */
  private static final long BACKOFF_RESET_NANOS = TimeUnit.MINUTES.toNanos(10);

  /**
   * How long a node that returned after a failure may be slow: its JIT is cold, and its clients
   * have a backlog.
   */
  private static final long RECOVERY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** Primaries return to a node over this multiple of {@code primary_balance_delay}. */
  private static final int RAMP_FACTOR = 4;

  private static final int MIN_OUTAGE_HOST_COUNT = 5;
  private static final double MIN_OUTAGE_FRACTION = 0.1;

  private static final long UNSTABLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final ClusterState state;
  private final ManagerSettings settings;
  private final long[] changeNanos = new long[ClusterSettings.MAX_NODES];
  private final long[] failureNanos = new long[ClusterSettings.MAX_NODES];

  /** Zero for a node that has not failed. */
  private final int[] backoffFactors = new int[ClusterSettings.MAX_NODES];

  private int lastFalseAlarmNodeId;
  private long lastFalseAlarmNanos = -UNSTABLE_NANOS;
  private long unstableUntilNanos;

  public NodeHistory(ClusterState state, ManagerSettings settings, long nowNanos) {
    this.state = state;
    this.settings = settings;
    Arrays.fill(changeNanos, nowNanos);
  }

  public void onMapChanged(MapChange change, long nowNanos) {
    for (NodeInfo previous : change.previousNodes()) {
      if (previous.up() != state.isUp(previous.id()) || !state.isCurrent(previous.toMember())) {
        changeNanos[previous.id()] = nowNanos;
        if (previous.up()) {
          recordFailure(previous.id(), nowNanos);
        }
      }
    }
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      // A primary that hands over unasked has a slow disk, and must not get the partition back at
      // once.
      if (config.handedOver()
          && config.primaryEpoch() != previous.primaryEpoch()
          && previous.handoverTarget() == PartitionConfig.NO_NODE) {
        delayPrimaries(previous.primary().nodeId(), nowNanos);
      }
    }
  }

  /** Reports that a node which seemed to have failed was only delayed. */
  public void recordFalseAlarm(int nodeId, long nowNanos) {
    if (nodeId != lastFalseAlarmNodeId && nowNanos - lastFalseAlarmNanos < UNSTABLE_NANOS) {
      unstableUntilNanos = nowNanos + UNSTABLE_NANOS;
    }
    lastFalseAlarmNodeId = nodeId;
    lastFalseAlarmNanos = nowNanos;
  }

  /**
   * Returns whether several nodes had false alarms recently. Failovers, handovers and rebuilds
   * would then add to the load that causes them.
   */
  public boolean isUnstable(long nowNanos) {
    return nowNanos < unstableUntilNanos;
  }

  /** Returns for how long the node has been up, or down, under its current incarnation. */
  public long getUnchangedNanos(int nodeId, long nowNanos) {
    return nowNanos - changeNanos[nodeId];
  }

  /** Returns 1 after at most one recent failure, and twice as much for each further one. */
  public int getBackoffFactor(int nodeId) {
    return Math.max(1, backoffFactors[nodeId]);
  }

  /** Returns whether the node has failed, and has gone down or returned recently. */
  private boolean isUnstable(int nodeId, long nowNanos) {
    return backoffFactors[nodeId] > 0
        && getUnchangedNanos(nodeId, nowNanos) < RECOVERY_PERIOD_NANOS;
  }

  /** Returns whether the node has recently returned together with many others. */
  public boolean isRecoveringFromOutage(int nodeId, long nowNanos) {
    return isUnstable(nodeId, nowNanos)
        && isWidespread(otherId -> state.isUp(otherId) && isUnstable(otherId, nowNanos));
  }

  /** Returns whether many nodes have recently gone down or returned. */
  boolean isOutage(long nowNanos) {
    return isWidespread(nodeId -> isUnstable(nodeId, nowNanos));
  }

  private boolean isWidespread(IntPredicate condition) {
    List<String> hosts =
        IntStream.range(0, state.getNodeCount())
            .filter(condition)
            .mapToObj(nodeId -> state.getNode(nodeId).getProcess().getHost())
            .toList();
    return hosts.size() > MIN_OUTAGE_FRACTION * state.getNodeCount()
        && hosts.stream().distinct().count() >= MIN_OUTAGE_HOST_COUNT;
  }

  /** Returns whether the node has been up for long enough to be given primaries. */
  boolean acceptsPrimaries(int nodeId, long nowNanos) {
    return state.isUp(nodeId) && getAcceptingNanos(nodeId, MAX_BACKOFF_FACTOR, nowNanos) >= 0;
  }

  /** Like {@link #acceptsPrimaries}, with a shorter backoff, for a move or a drain that waits. */
  boolean acceptsRequiredHandover(int nodeId, long nowNanos) {
    return state.isUp(nodeId)
        && getAcceptingNanos(nodeId, MAX_REQUIRED_HANDOVER_BACKOFF_FACTOR, nowNanos) >= 0;
  }

  /**
   * Returns the multiple of the mean weight up to which balancing gives the node primaries. It
   * rises slowly after a failure, because a restarted JVM must compile a primary's code first.
   */
  double getWeightLimit(int nodeId, long nowNanos) {
    long rampNanos = RAMP_FACTOR * settings.primaryBalanceDelay.toNanos();
    long acceptingNanos = getAcceptingNanos(nodeId, MAX_BACKOFF_FACTOR, nowNanos);
    return backoffFactors[nodeId] == 0 || acceptingNanos >= rampNanos
        ? Double.POSITIVE_INFINITY
        : (double) acceptingNanos / rampNanos;
  }

  private long getAcceptingNanos(int nodeId, int maxBackoffFactor, long nowNanos) {
    return nowNanos
        - Math.max(changeNanos[nodeId], failureNanos[nodeId])
        - settings.primaryBalanceDelay.toNanos()
            * Math.min(getBackoffFactor(nodeId), maxBackoffFactor);
  }

  /** Counts a failure, unless the node is already waiting out an earlier one. */
  void delayPrimaries(int nodeId, long nowNanos) {
    if (acceptsRequiredHandover(nodeId, nowNanos)) {
      recordFailure(nodeId, nowNanos);
    }
  }

  private void recordFailure(int nodeId, long nowNanos) {
    boolean recent = nowNanos - failureNanos[nodeId] < BACKOFF_RESET_NANOS;
    backoffFactors[nodeId] =
        recent ? Math.clamp(2L * backoffFactors[nodeId], 1, MAX_BACKOFF_FACTOR) : 1;
    failureNanos[nodeId] = nowNanos;
  }
}
