package io.tenure.verification.simulator.campaign;

import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.fault.FaultSpec;
import io.tenure.verification.simulator.workload.Activity;
import io.tenure.verification.simulator.workload.WorkloadSpec;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The sizes, settings and intensities that a seed selects.
 *
 * @param finalizeDelay the time from the start of the random faults until the operator finalizes
 *     the upgrade, or null if the cluster keeps its feature level
 */
record RunPlan(
    ClusterSpec cluster,
    WorkloadSpec workload,
    FaultSpec faults,
    Duration maxNetworkDelay,
    Duration degradedPhase,
    Duration faultPhase,
    Duration idlePhase,
    @Nullable Duration finalizeDelay) {
  private static final List<Integer> GATEWAY_COUNTS = List.of(0, 0, 0, 1, 2, 2);

  /** Only the idle phases above 200 s can reach this count. */
  static RunPlan drawPlan(long seed) {
    // The complement keeps these draws independent of the simulation's own.
    RandomChoices choices = new RandomChoices(new SplittableRandom(~seed));
    // A few sparse runs outlast the clock sample window, the rebuild delay and the retry window.
    int timeScale = choices.drawBoolean(0.02) ? 12 : 1;
    ClusterSpec cluster = drawClusterSpec(choices);
    // R21: a caller that is frozen together with the primary needs read_lease=0.
    boolean freezesClients = choices.drawBoolean(0.35);
    boolean freezesServers = !freezesClients || cluster.nodeSettings.readLease.isZero();
    Set<Activity> activities = EnumSet.allOf(Activity.class);
    // An activity with draws of its own leaves the other choices of a seed as they were.
    RandomChoices laterChoices = new RandomChoices(new SplittableRandom(seed + 7).split());
    activities.removeIf(
        activity ->
            (activity.compareTo(Activity.CROSS_PARTITION_TRANSACTIONS) >= 0
                    ? laterChoices
                    : choices)
                .drawBoolean(0.65));
    WorkloadSpec workload =
        new WorkloadSpec(
            /* clientCount= */ choices.drawInt(2, 4),
            /* keyCount= */ choices.drawLogUniform(1, 8),
            /* lockCount= */ choices.drawInt(1, 3),
            /* maxThinkMillis= */ timeScale * choices.drawLogUniform(150, 1_500),
            /* maxValueBytes= */ choices.drawBoolean(0.02)
                ? 1 << 20
                : choices.drawLogUniform(64, 16 << 10),
            /* maxLeaseMillis= */ timeScale * choices.drawInt(1_000, 4_000),
            activities);
    FaultSpec faults =
        new FaultSpec(
            /* kindProbability= */ choices.drawElement(List.of(0.15, 0.3, 0.6)),
            /* maxIntervalMillis= */ timeScale * choices.drawLogUniform(500, 3_000),
            /* maxDurationMillis= */ timeScale * choices.drawLogUniform(800, 5_000),
            /* maxActiveCount= */ choices.drawInt(1, 5),
            /* triggerProbability= */ choices.drawElement(List.of(0.0, 0.05, 0.15, 0.4)),
            freezesServers,
            freezesClients);
    cluster.gatewayCount =
        GATEWAY_COUNTS.get(new SplittableRandom(seed + 1).nextInt(GATEWAY_COUNTS.size()));
    RandomChoices hostChoices = new RandomChoices(new SplittableRandom(seed + 11).split());
    if (cluster.nodeCount >= 5 && hostChoices.drawBoolean(0.4)) {
      cluster.hostCount = hostChoices.drawInt(ClusterSettings.REPLICA_COUNT, cluster.nodeCount - 2);
    }
    RandomChoices upgradeChoices = new RandomChoices(new SplittableRandom(seed + 2).split());
    Duration finalizeDelay = null;
    if (upgradeChoices.drawBoolean(0.2)) {
      cluster.featureLevel = ClusterMode.PREVIOUS_FEATURE_LEVEL;
      if (upgradeChoices.drawBoolean(0.7)) {
        finalizeDelay = upgradeChoices.drawMillis(0, 6_000).multipliedBy(timeScale);
      }
    }
    cluster.nodeSettings.recordAges = upgradeChoices.drawBoolean(0.8);
    cluster.nodeSettings.connectionSharingWritesPerSecond =
        upgradeChoices.drawElement(List.of(0L, 2L, 400L));
    return new RunPlan(
        cluster,
        workload,
        faults,
        Duration.ofNanos(choices.drawLogUniform(100_000, 8_000_000)),
        choices.drawBoolean(0.25) ? choices.drawMillis(2_000, 10_000) : Duration.ZERO,
        choices.drawMillis(6_000, 16_000).multipliedBy(timeScale),
        drawIdlePhase(choices),
        finalizeDelay);
  }

  /** Most idle phases outlast the retention of request ids, and a few outlast any lease. */
  private static Duration drawIdlePhase(RandomChoices choices) {
    if (choices.drawBoolean(0.001)) {
      return choices.drawMillis(1_000_000, 4_000_000);
    }
    return choices.drawBoolean(0.08)
        ? choices.drawMillis(choices.drawBoolean(0.3) ? 10_000 : 95_000, 200_000)
        : Duration.ZERO;
  }

  private static ClusterSpec drawClusterSpec(RandomChoices choices) {
    ClusterSpec spec = new ClusterSpec();
    spec.nodeCount = choices.drawElement(List.of(3, 3, 3, 4, 4, 4, 5, 5, 6, 7));
    spec.managerCount = choices.drawBoolean(0.75) ? 3 : 5;
    spec.partitionCount = choices.drawLogUniform(1, 10);
    spec.scatterWidth = choices.drawElement(List.of(0, 3, 16));
    spec.zoneCount = choices.drawElement(List.of(0, 0, 2, 3));
    spec.managerSnapshotInterval = choices.drawLogUniform(20, 512);
    spec.slowStateProbability = choices.drawElement(List.of(0.0, 0.1, 1.0));
    spec.managerSettings.rebuildDelay =
        choices.drawBoolean(0.05) ? Duration.ofSeconds(60) : choices.drawMillis(300, 8_000);
    spec.managerSettings.primaryBalanceDelay = choices.drawMillis(100, 5_000);
    spec.managerSettings.maxRebuildsPerNode = choices.drawInt(1, 4);
    spec.managerSettings.hotPartitionRequestsPerSecond = choices.drawLogUniform(5, 1_000);
    drawNodeSettings(choices, spec.nodeSettings);
    return spec;
  }

  private static void drawNodeSettings(RandomChoices choices, NodeSettings settings) {
    settings.readLease = Duration.ofMillis(choices.drawElement(List.of(0, 100, 100, 500)));
    if (choices.drawBoolean(0.3)) {
      // Failover can then be faster than a read lease ends.
      settings.failureTimeout = Duration.ofMillis(200);
      settings.heartbeatInterval = Duration.ofMillis(60);
      settings.replicaTimeout = choices.drawMillis(80, 250);
    }
    if (choices.drawBoolean(0.5)) {
      settings.scrubInterval = choices.drawMillis(1_000, 4_000);
    }
    if (choices.drawBoolean(0.4)) {
      settings.retention = choices.drawMillis(1_000, 10_000);
    }
    if (choices.drawBoolean(0.4)) {
      settings.retentionBytes = choices.drawLogUniform(1 << 10, 64 << 10);
    }
    if (choices.drawBoolean(0.15)) {
      settings.maxUncommittedBytes = choices.drawLogUniform(2 << 10, 32 << 10);
    }
    if (choices.drawBoolean(0.2)) {
      settings.rebuildBytesPerSecond = choices.drawLogUniform(128 << 10, 1 << 20);
    }
    settings.checkpointInterval = choices.drawMillis(100, 30_000);
    settings.checkpointBytes = choices.drawLogUniform(4 << 10, 1 << 20);
    settings.journalSegmentBytes = choices.drawLogUniform(2 << 10, 64 << 10);
    settings.diskReserveBytes = choices.drawLogUniform(8 << 10, 256 << 10);
    settings.rowCacheBytes = choices.drawLogUniform(2 << 10, 1 << 20);
    settings.hotKeyGetsPerSecond = choices.drawElement(List.of(0, 10, 2_000));
  }

  String describePlan() {
    NodeSettings settings = cluster.nodeSettings;
    return "%d nodes, hostCount=%d, %d managers, %d gateways, %d partitions, %d zones, featureLevel=%d, recordAges=%b, readLease=%s, failureTimeout=%s, retention=%s, retentionBytes=%d, rebuildDelay=%s, faultPhase=%s, idlePhase=%s, %s, %s"
        .formatted(
            cluster.nodeCount,
            cluster.hostCount,
            cluster.managerCount,
            cluster.gatewayCount,
            cluster.partitionCount,
            cluster.zoneCount,
            cluster.featureLevel,
            settings.recordAges,
            settings.readLease,
            settings.failureTimeout,
            settings.retention,
            settings.retentionBytes,
            cluster.managerSettings.rebuildDelay,
            faultPhase,
            idlePhase,
            workload,
            faults);
  }
}
