package io.tenure.core.health;

import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.RecentPeak;
import io.tenure.core.RunningClock;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.peer.PeerLink;
import io.tenure.core.peer.Peers;
import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.MembershipAdvisor;
import io.tenure.core.replication.Primary;
import io.tenure.protocol.map.Member;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reports a node's measurements of itself and of its peers to the manager leader, keeps that
 * leader's verdict, and decides when primaries review their membership.
 */
public final class HealthMonitor {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STALL_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final NodeContext node;
  private final Member self;
  private final RunningClock clock;
  private final DiskLoad diskLoad;
  private final Peers peers;
  private final ManagerLink manager;
  private final Consumer<Boolean> reviewer;
  private final LocalHealth localHealth;
  private final LoopMeter loopMeter;
  private final RecentPeak syncPeak = new RecentPeak();
  private final Map<Integer, PeerHealth> peerHealthByNodeId = new HashMap<>();
  private HealthVerdict verdict = HealthVerdict.getDefaultInstance();
  private BitSet reportedStalledIds = new BitSet();
  private BitSet reportedConnectedIds = new BitSet();
  private long lastReportNanos;
  private long nextReviewNanos;

  /**
   * Creates the monitor.
   *
   * @param reviewer makes every primary review its membership, at once if its argument is true
   */
  public HealthMonitor(
      NodeContext node,
      Member self,
      RunningClock clock,
      DiskLoad diskLoad,
      Peers peers,
      ManagerLink manager,
      Consumer<Boolean> reviewer) {
    this.node = node;
    this.self = self;
    this.clock = clock;
    this.diskLoad = diskLoad;
    this.peers = peers;
    this.manager = manager;
    this.reviewer = reviewer;
    this.localHealth = new LocalHealth(clock);
    this.loopMeter = new LoopMeter(node.loop(), node.counters());
    manager.setVerdictListener(
        newVerdict -> {
          applyVerdict(newVerdict);
          reviewIfDue(node.loop().getNanos());
        });
  }

  public LocalHealth getLocalHealth() {
    return localHealth;
  }

  /**
   * Returns the longest recent delays of this node and of the peers in {@code nodeIds}, by name.
   */
  public Map<String, Long> collectPeakDelays(List<Integer> nodeIds) {
    Map<String, Long> peakNanosByName = new LinkedHashMap<>();
    peakNanosByName.put("own event loop", loopMeter.getRecentPeak().getPeakNanos());
    peakNanosByName.put("own journal", syncPeak.getPeakNanos());
    for (PeerLink link : peers.listLinks()) {
      if (nodeIds.contains(link.getMember().nodeId())) {
        peakNanosByName.put(
            "peer " + link.getNodeInfo().name(), link.getDelay().getRecentPeak().getPeakNanos());
      }
    }
    return peakNanosByName;
  }

  public MembershipAdvisor createAdvisor(Primary primary) {
    return new MembershipPolicy(
        node, this, clock, primary, new LagDetector(this, clock, peers.getTimeouts(), primary));
  }

  /**
   * Runs after the primaries' ticks, which record the stalls.
   *
   * @param suppressed whether the manager has suppressed this node
   */
  public void handleTick(long nowNanos, boolean suppressed) {
    loopMeter.handleTick(nowNanos);
    syncPeak.addSample(diskLoad.getSyncLatencyNanos(nowNanos), nowNanos);
    localHealth.updateConditions(suppressed, diskLoad.isNearlyFull());
    long ordinaryDelayNanos =
        Math.max(node.settings().slowPeerDelay.toNanos(), verdict.getOrdinaryDelayNanos());
    BitSet stalledIds = new BitSet();
    BitSet connectedIds = new BitSet();
    stalledIds.set(self.nodeId(), localHealth.getJournalTimer().getStallNanos() > 0);
    for (PeerLink link : peers.listLinks()) {
      getPeerHealth(link).updateProbation(ordinaryDelayNanos);
      stalledIds.set(link.getMember().nodeId(), getStallNanos(link) > 0);
      connectedIds.set(link.getMember().nodeId(), isConnected(link));
    }
    boolean urgent =
        !stalledIds.equals(reportedStalledIds)
            || !connectedIds.equals(reportedConnectedIds)
            || (!stalledIds.isEmpty() && nowNanos - lastReportNanos >= STALL_REPORT_INTERVAL_NANOS);
    if (!stalledIds.equals(reportedStalledIds)) {
      localHealth.requestReview(); // An earlier verdict may still hold.
    }
    if (urgent || nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      reportedStalledIds = stalledIds;
      reportedConnectedIds = connectedIds;
      HealthMeasurements measurements = collectMeasurements(nowNanos);
      if (manager.isLeaderClassifying()) {
        manager.reportMeasurements(measurements, urgent);
      } else {
        applyVerdict(LocalVerdict.createVerdict(self, measurements, peers));
      }
    }
    reviewIfDue(nowNanos);
  }

  private HealthMeasurements collectMeasurements(long nowNanos) {
    NodeSettings settings = node.settings();
    HealthMeasurements.Builder measurements =
        HealthMeasurements.newBuilder()
            .setLoopDelayNanos(loopMeter.getDelayNanos())
            .setTailLoopDelayNanos(loopMeter.getRecentDelays().computeTailNanos(nowNanos))
            .setLoopUtilization(loopMeter.getUtilization())
            .setJournalStallNanos(localHealth.getJournalTimer().getStallNanos())
            .setSyncing(diskLoad.getSyncLatencyNanos(nowNanos) > 0)
            .setMinSlowDelayNanos(settings.slowPeerDelay.toNanos());
    for (PeerLink link : peers.listLinks()) {
      measurements.addLinks(
          LinkMeasurement.newBuilder()
              .setPeer(ManagerMessages.toMemberId(link.getMember()))
              .setDelayNanos(link.getDelay().getAverageNanos())
              .setTailDelayNanos(link.getDelay().getRecentDelays().computeTailNanos(nowNanos))
              .setTailRoundTripNanos(
                  link.getDelay().getRecentRoundTrips().computeTailNanos(nowNanos))
              .setPeakDelayNanos(
                  settings.adaptiveTimeouts ? link.getDelay().getPeakNanos(nowNanos) : 0)
              .setRoundTripNanos(link.getExcessRoundTripNanos(nowNanos))
              .setStallNanos(getStallNanos(link))
              .setSilent(
                  link.isSuspected()
                      || link.getSilenceNanos() >= 2 * settings.heartbeatInterval.toNanos())
              .setBusy(link.isBusy())
              .setConnected(isConnected(link)));
    }
    return measurements.build();
  }

  private long getStallNanos(PeerLink link) {
    return getPeerHealth(link).getStallNanos(peers.getTimeouts().getReplicaTimeoutNanos());
  }

  private static boolean isConnected(PeerLink link) {
    return link.isEstablished() && !link.isSuspected();
  }

  private void applyVerdict(HealthVerdict newVerdict) {
    verdict = newVerdict;
    peers.getTimeouts().setToleratedNanos(verdict.getToleratedDelayNanos());
    localHealth.setFailed(
        verdict.getFailedMembersList().contains(ManagerMessages.toMemberId(self)));
    for (PeerLink link : peers.listLinks()) {
      MemberId peer = ManagerMessages.toMemberId(link.getMember());
      if (getPeerHealth(link)
          .applyVerdict(
              verdict.getFailedMembersList().contains(peer),
              verdict.getSlowPeersList().contains(peer))) {
        localHealth.requestReview();
      }
    }
  }

  private void reviewIfDue(long nowNanos) {
    boolean requested = localHealth.takeReviewRequest();
    if (requested || nowNanos >= nextReviewNanos) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      reviewer.accept(requested);
    }
  }

  PeerHealth getPeerHealth(FollowerStream stream) {
    return getPeerHealth(peers.getLink(stream.getMember().nodeId()));
  }

  private PeerHealth getPeerHealth(PeerLink link) {
    PeerHealth health = peerHealthByNodeId.get(link.getMember().nodeId());
    if (health == null || !health.getLink().equals(link)) {
      health = new PeerHealth(link, clock, node.settings().joinProbation.toNanos());
      peerHealthByNodeId.put(link.getMember().nodeId(), health);
    }
    return health;
  }
}
