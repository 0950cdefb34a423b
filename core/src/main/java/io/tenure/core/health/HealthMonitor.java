package io.tenure.core.health;

import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.peer.Peers;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.MembershipAdvisor;
import io.tenure.core.replication.Primary;
import io.tenure.protocol.map.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps a node's judgements of itself and of its peers, and decides when primaries review them. */
public final class HealthMonitor {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext node;
  private final RunningClock clock;
  private final DiskLoad diskLoad;
  private final Peers peers;
  private final ManagerLink manager;
  private final LocalHealth localHealth;
  private final Map<Integer, PeerHealth> peerHealthByNodeId = new HashMap<>();
  private long nextReviewNanos;

  /** When no failover was last expected, or a review last ran. */
  private long undeferredNanos;

  public HealthMonitor(
      NodeContext node, RunningClock clock, DiskLoad diskLoad, Peers peers, ManagerLink manager) {
    this.node = node;
    this.clock = clock;
    this.diskLoad = diskLoad;
    this.peers = peers;
    this.manager = manager;
    this.localHealth = new LocalHealth(clock);
  }

  public LocalHealth getLocalHealth() {
    return localHealth;
  }

  public MembershipAdvisor createAdvisor(Primary primary) {
    return new MembershipPolicy(
        node, this, clock, primary, new LagDetector(this, clock, peers.getTimeouts(), primary));
  }

  /**
   * Compares the peers, and reports the lagging ones to the manager.
   *
   * @param suppressed whether the manager has suppressed this node
   */
  public void handleTick(long nowNanos, boolean suppressed) {
    localHealth.updateConditions(suppressed, diskLoad.isNearlyFull());
    long thresholdNanos = computeOutlierThresholdNanos(nowNanos);
    List<Member> laggingPeers = new ArrayList<>(0);
    List<Member> slowPeers = new ArrayList<>(0);
    for (PeerLink link : peers.listLinks()) {
      PeerHealth peer = getPeerHealth(link);
      peer.recordComparison(link.getDelay().getAverageNanos() > thresholdNanos);
      if (peer.isLagging()) {
        laggingPeers.add(link.getMember());
      }
      if (peer.isSlow()) {
        slowPeers.add(link.getMember());
      }
    }
    manager.reportLaggingPeers(laggingPeers, slowPeers);
  }

  private long computeOutlierThresholdNanos(long nowNanos) {
    long minDelayNanos = node.settings().slowPeerDelay.toNanos();
    for (PeerLink link : peers.listLinks()) {
      if (link.getDelay().getAverageNanos() > minDelayNanos) {
        return OutlierDetector.computeThresholdNanos(
            peers.listLinks().stream()
                .filter(other -> !other.isSuspected())
                .map(PeerLink::getDelay)
                .toList(),
            diskLoad.getSyncLatencyNanos(nowNanos),
            minDelayNanos);
      }
    }
    return minDelayNanos;
  }

  /**
   * Returns whether every primary should review its membership now. An expected failover defers
   * that by at most {@code replica_timeout}, however many peers fail in turn.
   */
  public boolean startReviewIfDue(long nowNanos) {
    if (peers.isFailoverExpected()
        && clock.getNanos() - undeferredNanos < node.settings().replicaTimeout.toNanos()) {
      return false;
    }
    undeferredNanos = clock.getNanos();
    if (!localHealth.takeReviewRequest() && nowNanos < nextReviewNanos) {
      return false;
    }
    nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
    return true;
  }

  PeerHealth getPeerHealth(FollowerStream stream) {
    return getPeerHealth(peers.getLink(stream.getMember().nodeId()));
  }

  private PeerHealth getPeerHealth(PeerLink link) {
    PeerHealth health = peerHealthByNodeId.get(link.getMember().nodeId());
    if (health == null || !health.getLink().equals(link)) {
      health = new PeerHealth(link, clock, localHealth, node.settings().joinProbation.toNanos());
      peerHealthByNodeId.put(link.getMember().nodeId(), health);
    }
    return health;
  }
}
