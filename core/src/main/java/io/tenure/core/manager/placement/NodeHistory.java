package io.tenure.core.manager.placement;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.classifier.NodeObservation;
import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.classifier.Penalty;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** When each node last changed and how often it has failed, as one leader observed it. */
public final class NodeHistory {

  /**
   * How long a node that returned after a failure may be slow: its JIT is cold, and its clients
   * have a backlog.
   */
  private static final long RECOVERY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** Primaries return to a node over this multiple of {@code primary_balance_delay}. */
  private static final int RAMP_FACTOR = 4;

  /** A machine's speed changes slowly, and each test of it costs the handover of its primaries. */
  private static final long SLOWNESS_HALF_LIFE_NANOS = TimeUnit.MINUTES.toNanos(30);

  /** An event loop that uses this fraction of a CPU is loaded. */
  private static final double LOADED_UTILIZATION = 0.6;

  /** So is one whose ticks are this late, because a shared CPU may give it less than it needs. */
  private static final long LOADED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long MIN_LOADED_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final ClusterState state;
  private final ManagerSettings settings;
  private final long[] changeNanos = new long[ClusterSettings.MAX_NODES];
  private final BitSet failedNodeIds = new BitSet();

  /** The incidents of all of a node's incarnations, which delay its primaries. */
  private final Penalty[] nodePenalties = new Penalty[ClusterSettings.MAX_NODES];

  /** The periods in which the current one was slow, which reduce its share of the primaries. */
  private final Penalty[] slownessPenalties = new Penalty[ClusterSettings.MAX_NODES];

  /** For each node, from when it is loaded unless it reports less load. */
  private final long[] loadedFromNanos = new long[ClusterSettings.MAX_NODES];

  /** For each node, until when it is as cold as the peers with which it has restarted (R7). */
  private final long[] coldUntilNanos = new long[ClusterSettings.MAX_NODES];

  public NodeHistory(ClusterState state, ManagerSettings settings, long nowNanos) {
    this.state = state;
    this.settings = settings;
    Arrays.fill(changeNanos, nowNanos);
    Arrays.setAll(nodePenalties, _ -> new Penalty());
    Arrays.setAll(slownessPenalties, _ -> new Penalty(SLOWNESS_HALF_LIFE_NANOS));
  }

  public void onMapChanged(MapChange change, long nowNanos) {
    for (NodeInfo previous : change.previousNodes()) {
      if (previous.up() != state.isUp(previous.id()) || !state.isCurrent(previous.toMember())) {
        changeNanos[previous.id()] = nowNanos;
        if (previous.up()) {
          delayPrimaries(previous.id(), nowNanos);
          failedNodeIds.set(previous.id());
        }
        if (previous.lifecycle() == NodeInfo.Lifecycle.REMOVED) {
          // A new node has taken the id.
          nodePenalties[previous.id()] = new Penalty();
          failedNodeIds.clear(previous.id());
        }
        if (!state.isCurrent(previous.toMember())) {
          slownessPenalties[previous.id()] = new Penalty(SLOWNESS_HALF_LIFE_NANOS);
        }
      }
    }
    for (PartitionConfig previous : change.previousConfigs()) {
      PartitionConfig config = state.getConfig(previous.partition());
      if (!previous.inSync().contains(config.primary())) {
        coldUntilNanos[config.primary().nodeId()] =
            nowNanos + (1 + RAMP_FACTOR) * settings.primaryBalanceDelay.toNanos();
      }
      // A primary that hands over unasked has a slow or full disk, and must not get the partition
      // back at once.
      if (config.handedOver()
          && config.primaryEpoch() != previous.primaryEpoch()
          && previous.handoverTarget() == PartitionConfig.NO_NODE) {
        delayPrimaries(previous.primary().nodeId(), nowNanos);
      }
    }
  }

  /** Returns for how long the node has been up, or down, under its current incarnation. */
  public long getUnchangedNanos(int nodeId, long nowNanos) {
    return nowNanos - changeNanos[nodeId];
  }

  /** Reports that the node's peers find it slow. */
  public void recordSlowness(int nodeId, long nowNanos) {
    slownessPenalties[nodeId].recordSymptom(nowNanos);
  }

  /** Returns what the map and its history show of the node. The caller may add facts. */
  public NodeObservation observeNode(int nodeId, long nowNanos) {
    Set<Fact> facts = EnumSet.noneOf(Fact.class);
    if (state.getNode(nodeId).getLifecycle() == NodeLifecycle.REMOVED) {
      facts.add(Fact.REMOVED);
    } else if (state.isUp(nodeId)) {
      facts.add(Fact.UP);
    } else if (!state.getConfigsOfNode(nodeId).isEmpty()) {
      facts.add(Fact.MISSED);
    }
    if (state.isSuppressed(nodeId)) {
      facts.add(Fact.SUPPRESSED);
    }
    if (failedNodeIds.get(nodeId) && getUnchangedNanos(nodeId, nowNanos) < RECOVERY_PERIOD_NANOS) {
      facts.add(Fact.RECENTLY_FAILED);
    }
    return new NodeObservation(
        state.getMember(nodeId),
        state.getHost(nodeId),
        facts,
        HealthMeasurements.getDefaultInstance());
  }

  /** Reports the fraction of a CPU that the node's event loop uses, and its mean lateness. */
  public void recordLoopLoad(int nodeId, double utilization, long delayNanos, long nowNanos) {
    if (utilization < LOADED_UTILIZATION && delayNanos < LOADED_DELAY_NANOS) {
      loadedFromNanos[nodeId] = nowNanos + MIN_LOADED_NANOS;
    }
  }

  /** Returns whether the node would gain from less load. One that reports none may. */
  boolean isLoaded(int nodeId, long nowNanos) {
    return nowNanos >= loadedFromNanos[nodeId];
  }

  /**
   * Returns whether the donor has just become a primary after an outage. It is then as cold as the
   * receiver, so a gradual return of the primaries would only overload it.
   */
  boolean acceptsAfterOutage(int donorId, int receiverId, long nowNanos) {
    return nowNanos < coldUntilNanos[donorId]
        && state.isUp(receiverId)
        && !state.isSuppressed(receiverId)
        && !nodePenalties[receiverId].isDamped(nowNanos);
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

  /** Reports that the node is down, delays commits, or has given up or refused a primary. */
  public void delayPrimaries(int nodeId, long nowNanos) {
    nodePenalties[nodeId].recordSymptom(nowNanos);
  }
}
