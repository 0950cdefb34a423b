package io.tenure.verification.simulator.campaign;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.SitePair;
import io.tenure.verification.simulator.fault.FaultInjector;
import io.tenure.verification.simulator.invariant.IntentsFollowDecisions;
import io.tenure.verification.simulator.site.DisasterWorkload;
import io.tenure.verification.simulator.workload.ClientLoad;
import io.tenure.verification.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One run of two sites, with random faults at both and between them. An even seed has only events
 * that lose nothing, and all checks of the {@link Workload}. An odd seed also loses sites and
 * partitions, under the checks of the {@link DisasterWorkload}.
 */
public final class SitePairRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long MAX_EVENT_COUNT = 60_000_000;
  private static final int MAX_LEASE_MILLIS = 4_000;

  /** These need an operator's decisions in {@link LivenessPhase}. */
  private static final Set<String> EXCLUDED_FAULTS =
      Set.of(
          "wiped_disk",
          "rolled_back_disk",
          "several_bad_disks",
          "unmounted_volumes",
          "last_history_copy",
          "rolled_back_state",
          "bit_flip",
          "archive_bit_flip",
          "altered_row",
          "destroyed_node");

  private final RunPlan plan;
  private final SitePair pair;
  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final boolean losesData;
  private final Map<SimulatedCluster, FaultInjector> faultsBySite = new LinkedHashMap<>();
  private final Map<SimulatedNode, SimulatedServer.Backup> backupsByNode = new HashMap<>();
  private boolean recoveredByForce;
  private boolean promotedByForce;

  public SitePairRun(long seed) {
    plan = RunPlan.drawPlan(seed);
    losesData = seed % 2 != 0;
    ClusterSpec spec = plan.cluster();
    spec.featureLevel = ClusterMode.MAX_FEATURE_LEVEL;
    spec.nodeSettings.recordAges = true;
    spec.gatewayCount = losesData ? 0 : spec.gatewayCount;
    spec.hostCount = 0;
    spec.nodeCount = Math.min(spec.nodeCount, 5);
    spec.managerCount = 3;
    spec.managerSettings.maxLeasePeriod =
        losesData ? Duration.ofMillis(MAX_LEASE_MILLIS) : spec.managerSettings.maxLeasePeriod;
    pair = new SitePair(seed, spec);
    cluster = pair.getCluster();
    choices = new RandomChoices(new SplittableRandom(seed + 3).split());
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  /** Runs the seed. Call it once. */
  public SeedResult execute() {
    return SeededRun.runToResult(cluster, this::runPhases);
  }

  private void runPhases() {
    cluster.addTraceLine("%s", plan.describePlan());
    SeededRun.limitEventCount(cluster, MAX_EVENT_COUNT);
    cluster.getNetwork().setDelay(Duration.ofNanos(50_000), plan.maxNetworkDelay());
    pair.start();
    if (losesData) {
      runDisasterWorkload();
    } else {
      runWorkload();
    }
    cluster.throwReportedFailure();
  }

  private void runWorkload() {
    Workload workload = new Workload(cluster, plan.workload());
    workload.start();
    runFaultPhase(workload, EXCLUDED_FAULTS, this::runEvent);
    workload.stopWriting();
    awaitCondition("every call has ended", workload::hasStoppedWriting);
    checkLastSwitchover();
    awaitCondition("every lease and TTL has ended", () -> !workload.hasExpiringEntries());
    awaitCondition("every reader has caught up", workload::areReadersCaughtUp);
    // A seal or a cut link delays expiries for a time that the history does not describe.
    SeededRun.checkHistory(cluster, workload.finishHistory(Set.of()), Set.of("no late expiry"));
  }

  private void runDisasterWorkload() {
    DisasterWorkload workload =
        cluster.getMonitor().addObserver(new DisasterWorkload(pair, MAX_LEASE_MILLIS));
    workload.start(choices.drawInt(2, 4));
    Set<String> excludedFaults = new HashSet<>(EXCLUDED_FAULTS);
    excludedFaults.addAll(
        List.of("client_crash", "client_freeze", "client_freeze_before_retry", "joint_freeze"));
    runFaultPhase(
        workload,
        excludedFaults,
        () -> {
          if (choices.drawBoolean(0.5)) {
            runDisaster(workload);
          } else {
            runEvent();
          }
        });
    workload.stopWriting();
    awaitCondition("every call has ended", workload::hasStoppedWriting);
    checkLastSwitchover();
    declareLostHistory();
    awaitCondition("locks are granted", workload::tryAcquireLocks);
    if (!recoveredByForce) {
      workload.checkAccounts();
    }
    awaitCondition(
        "every reader has caught up",
        () -> {
          BooleanSupplier received = workload.writeLastChange();
          cluster.runFor(Duration.ofMillis(700));
          return received.getAsBoolean();
        });
  }

  private void runFaultPhase(ClientLoad clients, Set<String> excludedFaults, Runnable event) {
    cluster.runFor(choices.drawMillis(1, 6_000));
    pair.startStandby();
    pair.setLinkDelay(choices.drawMillis(1, 60));
    awaitCondition("the standby is placed", () -> pair.getStandby().getMap().findConfig(0) != null);
    for (SimulatedCluster site : pair.getSites()) {
      FaultInjector faults =
          new FaultInjector(site, clients, plan.faults(), name -> !excludedFaults.contains(name));
      faultsBySite.put(site, faults);
      faults.start();
    }
    for (int count = choices.drawInt(2, 6); count > 0; count--) {
      cluster.runFor(choices.drawMillis(200, 4_000));
      cluster.getNodes().stream()
          .filter(node -> node.findReplicas() != null && choices.drawBoolean(0.4))
          .forEach(node -> backupsByNode.put(node, node.takeBackup()));
      event.run();
    }
    faultsBySite.values().forEach(FaultInjector::stop);
  }

  private void checkLastSwitchover() {
    awaitPair();
    switchOver();
    awaitPair();
    awaitCondition(
        "every intent and decision has ended",
        () -> recoveredByForce || !IntentsFollowDecisions.hasOpenEntries(cluster));
    awaitEqualStates();
  }

  private void runEvent() {
    switch (choices.drawInt(0, 10)) {
      case 0, 1 -> cutLinks(choices.drawElement(List.of(0.3, 1.0)));
      case 2 -> detachStandby();
      case 3, 4 -> replaceDisk();
      default -> {
        // The shorter timeouts cancel the seal, at any point of the switchover.
        pair.runCommand(
            pair.getActive(),
            SiteRequest.newBuilder().setSwitchover(choices.drawLogUniform(600, 8_000)));
        if (choices.drawBoolean(0.3)) {
          cluster.runFor(choices.drawMillis(1, 500));
          cutLinks(choices.drawElement(List.of(0.3, 1.0)));
        }
      }
    }
  }

  private void cutLinks(double probability) {
    List<SimulatedServer> first =
        pair.getActive().getServers().stream()
            .filter(_ -> choices.drawBoolean(probability))
            .toList();
    List<SimulatedServer> second = pair.getStandby().getServers();
    cluster.partitionNetwork(first, second);
    cluster.runFor(choices.drawMillis(100, 6_000));
    cluster.healNetwork();
  }

  /** No switchover is under way, so the operator's confirmation is true. */
  private void detachStandby() {
    if (SitePair.getState(pair.getActive()).role() == SiteRole.ACTIVE && pair.isStandbyClosed()) {
      cluster.getCoverage().increment("site.detaches");
      pair.awaitCommand(pair.getActive(), SiteRequest.newBuilder().setDetach(true));
      cluster.runFor(choices.drawMillis(1, 3_000));
      runWithoutFaults(this::awaitPair);
    }
  }

  /** Wipes one node's disk, or rolls it back to a time at which its site may have had any role. */
  private void replaceDisk() {
    SimulatedCluster site = choices.drawElement(pair.getSites());
    runWithoutFaults(
        () -> {
          awaitPair();
          awaitCondition("the site is replicated", () -> isReplicated(site));
          SimulatedNode node = choices.drawElement(site.getNodes());
          SimulatedServer.Backup backup = backupsByNode.get(node);
          node.losePower();
          if (backup == null || choices.drawBoolean(0.3)) {
            node.wipeDisk();
          } else {
            backup.restoreDisk();
          }
          cluster.getCoverage().increment("site.replaced_disks");
          node.start();
          cluster.runFor(Duration.ofSeconds(1));
          awaitCondition("the site is replicated again", () -> isReplicated(site));
        });
  }

  private void runDisaster(DisasterWorkload workload) {
    runWithoutFaults(this::awaitPair);
    cluster.runFor(choices.drawMillis(1, 2_000));
    if (choices.drawBoolean(0.25)) {
      recoverPartition();
      return;
    }
    if (choices.drawBoolean(0.5)) {
      runEvent();
    }
    SimulatedCluster oldSite = pair.getActive();
    SimulatedCluster newSite = pair.getStandby();
    FaultInjector oldFaults = Objects.requireNonNull(faultsBySite.get(oldSite));
    int kind = choices.drawInt(0, 3);
    if (kind > 0) {
      // Some clients stay with the old site, so that its tail and its grants continue.
      List<SimulatedHost> oldSide = new ArrayList<>(oldSite.getServers());
      workload.getHosts().stream().filter(_ -> choices.drawBoolean(0.5)).forEach(oldSide::add);
      cluster.partitionNetwork(oldSide, newSite.getServers());
      cluster.runFor(choices.drawMillis(1, 1_000));
    }
    boolean powerLost = kind == 1;
    boolean frozen = kind == 2;
    if (powerLost || frozen) {
      oldFaults.pauseFaults(/* restartsServers= */ false);
      oldSite
          .getServers()
          .forEach(powerLost ? SimulatedServer::losePower : SimulatedServer::freeze);
    }
    for (int attempt = 0; attempt < 10 && !newSite.equals(pair.getActive()); attempt++) {
      promotedByForce = true;
      pair.runCommand(newSite, SiteRequest.newBuilder().setPromote(true));
      cluster.runFor(choices.drawMillis(100, 1_500));
    }
    if (powerLost && newSite.equals(pair.getActive()) && choices.drawBoolean(0.7)) {
      pair.runCommand(newSite, SiteRequest.newBuilder().setConfirmStopped(false));
    }
    cluster.runFor(choices.drawMillis(100, 8_000));
    if (frozen) {
      oldSite.getServers().forEach(SimulatedServer::unfreeze);
    }
    oldFaults.resumeFaults();
    cluster.runFor(choices.drawMillis(1, 6_000));
    cluster.healNetwork();
  }

  /** Loses every copy of a partition at the active site but an old one (R15). */
  private void recoverPartition() {
    SimulatedCluster site = pair.getActive();
    runWithoutFaults(
        () -> {
          awaitCondition("the active site is replicated", () -> isReplicated(site));
          int partition = choices.drawInt(0, cluster.getSpec().partitionCount - 1);
          List<SimulatedNode> nodes =
              site.getConfig(partition).assigned().stream().map(site::getNode).toList();
          SimulatedServer.Backup backup = nodes.getFirst().takeBackup();
          cluster.runFor(Duration.ofSeconds(4));
          recoveredByForce = true;
          cluster.getCoverage().increment("site.forced_recoveries");
          nodes.forEach(SimulatedNode::losePower);
          backup.restoreDisk();
          nodes.stream().skip(1).forEach(SimulatedNode::wipeDisk);
          nodes.forEach(SimulatedNode::start);
          // The holders' leases end meanwhile, so the operator may confirm that they are stopped.
          cluster.runFor(Duration.ofSeconds(5));
          awaitCondition(
              "the partitions are recovered",
              () -> {
                for (int each : listPartitions()) {
                  if (site.getConfig(each).inSync().stream()
                          .map(member -> site.getNode(member.nodeId()))
                          .allMatch(nodes::contains)
                      && !site.isServing(each)) {
                    cluster.awaitResult(
                        site.getOperator()
                            .recoverPartition(each, /* holdersStopped= */ true)
                            .handle((_, _) -> true));
                  }
                }
                return site.isHealthy();
              });
        });
  }

  /**
   * A forced promotion or recovery can precede the copy of the history, which leaves a gap (R23).
   */
  private void declareLostHistory() {
    cluster.runFor(Duration.ofSeconds(15));
    SimulatedCluster site = pair.getActive();
    for (int partition : listPartitions()) {
      long floorIndex = cluster.getCommittedLog(partition).getFloorIndex();
      if ((recoveredByForce || promotedByForce)
          && site.getConfig(partition).inSync().stream()
              .allMatch(
                  member ->
                      site.getNode(member.nodeId()).getFirstRetainedIndex(partition)
                          > floorIndex)) {
        cluster.getCoverage().increment("operator.history_declared_lost");
        cluster.awaitResult(site.getOperator().declareHistoryLost(partition));
      }
    }
  }

  private void runWithoutFaults(Runnable action) {
    faultsBySite.values().forEach(faults -> faults.pauseFaults(/* restartsServers= */ true));
    action.run();
    faultsBySite.values().forEach(FaultInjector::resumeFaults);
  }

  /** Attaches the other site if necessary, and waits until one serves and the other could. */
  private void awaitPair() {
    awaitCondition(
        "the standby could be promoted",
        () -> {
          SiteState active = SitePair.getState(pair.getActive());
          if (active.role() == SiteRole.ACTIVE && !active.isPaired()) {
            pair.runCommand(
                pair.getStandby(),
                SiteRequest.newBuilder().setAttach(SiteRequest.Attach.getDefaultInstance()));
            return false;
          }
          return active.role() == SiteRole.ACTIVE
              && pair.isStandbyClosed()
              && listPartitions().stream().allMatch(pair.getActive()::isServing);
        });
  }

  private void switchOver() {
    awaitCondition(
        "both sites are replicated", () -> pair.getSites().stream().allMatch(this::isReplicated));
    SimulatedCluster standby = pair.getStandby();
    awaitCondition(
        "a switchover has succeeded",
        () -> {
          if (!standby.equals(pair.getActive())) {
            pair.runCommand(pair.getActive(), SiteRequest.newBuilder().setSwitchover(5_000));
          }
          return standby.equals(pair.getActive());
        });
  }

  private boolean isReplicated(SimulatedCluster site) {
    return listPartitions().stream()
        .map(site::getConfig)
        .allMatch(
            config ->
                config.inSync().size() == ClusterSettings.REPLICA_COUNT
                    && config.assigned().size() == ClusterSettings.REPLICA_COUNT
                    && config.inSync().stream().allMatch(site::isRunning));
  }

  /** Requires equal digests on the in-sync members of both sites, at the same position. */
  private void awaitEqualStates() {
    Set<Integer> unverifiedPartitions = new TreeSet<>(listPartitions());
    awaitCondition(
        "the sites' states agree",
        () -> {
          for (int partition : List.copyOf(unverifiedPartitions)) {
            List<PartitionState> states =
                pair.getSites().stream()
                    .flatMap(
                        site ->
                            site.getConfig(partition).inSync().stream()
                                .filter(site::isRunning)
                                .map(member -> site.getNode(member.nodeId()).getState(partition)))
                    .toList();
            if (states.size() >= 2 * ClusterSettings.REPLICA_COUNT
                && states.stream().map(PartitionState::getAppliedPosition).distinct().count()
                    == 1) {
              List<Long> digests = new ArrayList<>();
              states.forEach(
                  state ->
                      state.computeDigest(
                          digest -> {
                            digests.add(digest);
                            if (Collections.frequency(digests, digest) == states.size()) {
                              unverifiedPartitions.remove(partition);
                            }
                          }));
            }
          }
          return unverifiedPartitions.isEmpty();
        });
  }

  private List<Integer> listPartitions() {
    return IntStream.range(0, cluster.getSpec().partitionCount).boxed().toList();
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    cluster.addTraceLine("waiting until %s", description);
    long deadlineNanos = cluster.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (cluster.getNanos() > deadlineNanos) {
        throw new AssertionError(
            "Liveness: '%s' is still false after %d s (seed %d)"
                .formatted(description, TIMEOUT.toSeconds(), cluster.getSimulation().getSeed()));
      }
      cluster.runFor(POLL_INTERVAL);
    }
  }
}
