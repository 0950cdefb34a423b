package io.tenure.core.health;

import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.peer.Peers;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.MembershipAdvisor;
import io.tenure.core.replication.Primary;
import io.tenure.protocol.map.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps a node's judgements of itself and of its peers, and decides when primaries review them. */
public final class HealthMonitor {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext node;
  private final RunningClock clock;
  private final DiskLoad diskLoad;
  private final Peers peers;
  private final LocalHealth localHealth;
  private final SlowDiskDetector slowDiskDetector;
  private final Map<Integer, PeerHealth> peerHealthByNodeId = new HashMap<>();
  private long nextReviewNanos;

  public HealthMonitor(
      NodeContext node, Member self, RunningClock clock, DiskLoad diskLoad, Peers peers) {
    this.node = node;
    this.clock = clock;
    this.diskLoad = diskLoad;
    this.peers = peers;
    this.localHealth = new LocalHealth(clock);
    this.slowDiskDetector = new SlowDiskDetector(self, clock, diskLoad, localHealth);
  }

  public LocalHealth getLocalHealth() {
    return localHealth;
  }

  public MembershipAdvisor createAdvisor(Primary primary) {
    return new MembershipPolicy(
        node,
        this,
        clock,
        primary,
        new LagDetector(this, clock, diskLoad, peers.getTimeouts(), primary));
  }

  /** Returns whether every primary should review its membership now. */
  public boolean startReviewIfDue(long nowNanos) {
    if (peers.isFailoverExpected()
        || !(localHealth.takeReviewRequest() || nowNanos >= nextReviewNanos)) {
      return false;
    }
    nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
    slowDiskDetector.compareDisks(
        peers.listLinks().stream().map(this::getPeerHealth).toList(), nowNanos);
    return true;
  }

  PeerHealth getPeerHealth(FollowerStream stream) {
    return getPeerHealth(peers.getLink(stream.getMember().nodeId()));
  }

  private PeerHealth getPeerHealth(PeerLink link) {
    PeerHealth health = peerHealthByNodeId.get(link.getMember().nodeId());
    if (health == null || !health.getLink().equals(link)) {
      health = new PeerHealth(link, clock, localHealth, node.settings().adaptiveTimeouts);
      peerHealthByNodeId.put(link.getMember().nodeId(), health);
    }
    return health;
  }
}
