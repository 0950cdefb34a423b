package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** When each node last changed and how often it has failed, as one leader observed it. */
public final class NodeHistory {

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

  /** A machine's speed changes slowly, and each test of it costs the handover of its primaries. */
  private static final long SLOWNESS_HALF_LIFE_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final ClusterState state;
  private final ManagerSettings settings;
  private final long[] changeNanos = new long[ClusterSettings.MAX_NODES];
  private final BitSet failedNodeIds = new BitSet();

  /** The incidents of all of a node's incarnations, which delay its primaries. */
  private final Penalty[] nodePenalties = new Penalty[ClusterSettings.MAX_NODES];

  /** Those of the current one, which keep it out of sync. A restart may be the cure. */
  private final Penalty[] processPenalties = new Penalty[ClusterSettings.MAX_NODES];

  /** The periods in which the current one was slow, which reduce its share of the primaries. */
  private final Penalty[] slownessPenalties = new Penalty[ClusterSettings.MAX_NODES];

  private int lastFalseAlarmNodeId;
  private long lastFalseAlarmNanos = -UNSTABLE_NANOS;
  private long unstableUntilNanos;

  public NodeHistory(ClusterState state, ManagerSettings settings, long nowNanos) {
    this.state = state;
    this.settings = settings;
    Arrays.fill(changeNanos, nowNanos);
    IntFunction<Penalty> penaltyFactory =
        nodeId ->
            nodeId < state.getNodeCount() && state.isSuppressed(nodeId)
                ? Penalty.createDamped(nowNanos)
                : new Penalty();
    Arrays.setAll(nodePenalties, penaltyFactory);
    Arrays.setAll(processPenalties, penaltyFactory);
    Arrays.setAll(slownessPenalties, _ -> new Penalty(SLOWNESS_HALF_LIFE_NANOS));
  }

  public void onMapChanged(MapChange change, long nowNanos) {
    for (NodeInfo previous : change.previousNodes()) {
      if (previous.up() != state.isUp(previous.id()) || !state.isCurrent(previous.toMember())) {
        changeNanos[previous.id()] = nowNanos;
        if (previous.up()) {
          recordSymptom(previous.id(), nowNanos);
          failedNodeIds.set(previous.id());
        }
        if (!state.isCurrent(previous.toMember())) {
          processPenalties[previous.id()] = new Penalty();
          slownessPenalties[previous.id()] = new Penalty(SLOWNESS_HALF_LIFE_NANOS);
        }
      }
    }
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      // A primary that hands over unasked has a slow or full disk, and must not get the partition
      // back at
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

  /** Reports that the node is down, or delays commits. */
  public void recordSymptom(int nodeId, long nowNanos) {
    nodePenalties[nodeId].recordSymptom(nowNanos);
    processPenalties[nodeId].recordSymptom(nowNanos);
  }

  /** Reports that the node's peers find it slow. */
  public void recordSlowness(int nodeId, long nowNanos) {
    slownessPenalties[nodeId].recordSymptom(nowNanos);
  }

  /**
   * Returns the penalty of the node's current incarnation while that is damped, and otherwise 0.
   */
  public double getFlapPenalty(int nodeId, long nowNanos) {
    Penalty penalty = processPenalties[nodeId];
    return penalty.isDamped(nowNanos) ? penalty.getValue(nowNanos) : 0;
  }

  /** Returns whether the node has failed, and has gone down or returned recently. */
  private boolean isUnstable(int nodeId, long nowNanos) {
    return failedNodeIds.get(nodeId) && getUnchangedNanos(nodeId, nowNanos) < RECOVERY_PERIOD_NANOS;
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
    return acceptsRequiredHandover(nodeId, nowNanos) && getAcceptingNanos(nodeId, nowNanos) >= 0;
  }

  /** Like {@link #acceptsPrimaries}, whatever the penalty, for a move or a drain that waits. */
  boolean acceptsRequiredHandover(int nodeId, long nowNanos) {
    return state.isUp(nodeId)
        && !state.isSuppressed(nodeId)
        && getUnchangedNanos(nodeId, nowNanos) >= settings.primaryBalanceDelay.toNanos();
  }

  /**
   * Returns the multiple of the mean weight up to which balancing gives the node primaries. It
   * rises slowly after a failure, because a restarted JVM must compile a primary's code first. A
   * node that was slow twice gets half, so that it does not return to the load that slowed it.
   */
  double getWeightLimit(int nodeId, long nowNanos) {
    long rampNanos = RAMP_FACTOR * settings.primaryBalanceDelay.toNanos();
    long acceptingNanos = getAcceptingNanos(nodeId, nowNanos);
    double slowness = slownessPenalties[nodeId].getValue(nowNanos);
    double limit = slowness > 1 ? 1 / slowness : Double.POSITIVE_INFINITY;
    return !failedNodeIds.get(nodeId) || acceptingNanos >= rampNanos
        ? limit
        : Math.min(limit, (double) acceptingNanos / rampNanos);
  }

  private long getAcceptingNanos(int nodeId, long nowNanos) {
    return nowNanos
        - Math.max(changeNanos[nodeId], nodePenalties[nodeId].getEndNanos())
        - settings.primaryBalanceDelay.toNanos();
  }

  /** Reports that the node has given up, refused or stalled a primary. */
  public void delayPrimaries(int nodeId, long nowNanos) {
    nodePenalties[nodeId].recordSymptom(nowNanos);
  }
}
