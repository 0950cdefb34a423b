package io.tenure.core.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.leader.ManagerService;
import io.tenure.core.manager.link.NodeRejectedException;
import io.tenure.core.manager.link.RedundancyClient;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.manager.proto.RedundancyRequest;
import io.tenure.core.manager.proto.RevocationChange;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.FrameFilter;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the manager service and the nodes' links together on a simulated network. */
final class ManagerServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Simulated time for a report, a commit and a map delta, which leaves no room for a timer. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(5);

  private final Simulation simulation = new Simulation(1);
  private final ModelManagerGroup group =
      new ModelManagerGroup(simulation, new ClusterSettings(12, 3));
  private final ModelNode nodeA = new ModelNode(simulation.addMachine("a"));
  private final ModelNode nodeB = new ModelNode(simulation.addMachine("b"));
  private final ModelNode nodeC = new ModelNode(simulation.addMachine("c"));
  private final ModelNode extraNode = new ModelNode(simulation.addMachine("d"));
  private final List<ModelNode> nodes = List.of(nodeA, nodeB, nodeC);
  private long initialVersion;

  @BeforeEach
  void startCluster() {
    nodes.forEach(this::startNode);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(isFullyReplicated()).isTrue();
    initialVersion = getMap().getVersion();
  }

  @Test
  void replacesKilledPrimaryInOneEntryWithoutTimer() {
    nodeA.process.kill();
    nodeB.reportSuspects(nodeA);
    simulation.runUntil(() -> countPrimaries(nodeC.map, nodeA) == 0, FAILOVER_TIMEOUT);
    assertThat(nodeC.map.getVersion()).isEqualTo(initialVersion + 1);
    assertThat(countPrimaries(getMap(), nodeB)).isEqualTo(6);

    startNode(nodeA);
    simulation.runUntil(() -> isFullyReplicated() && countPrimaries(getMap(), nodeA) == 4, TIMEOUT);
  }

  @Test
  void replacesPausedPrimaryOnSecondReportAndReadmitsIt() {
    nodeA.process.pause();
    nodeB.reportSuspects(nodeA);
    nodeC.reportSuspects(nodeA);
    simulation.runUntil(() -> countPrimaries(nodeC.map, nodeA) == 0, FAILOVER_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(40));
    nodeA.process.resume();
    nodes.forEach(ModelNode::reportSuspects);
    simulation.runUntil(this::isFullyReplicated, Duration.ofSeconds(1));
  }

  @Test
  void raisesFeatureLevelOnceEveryManagerSupportsIt() {
    assertThat(getMap().getMode().featureLevel()).isZero();

    group.commonFeatureLevel = 1;

    simulation.runUntil(
        () -> nodes.stream().allMatch(node -> node.map.getMode().featureLevel() == 1),
        Duration.ofSeconds(1));
  }

  @Test
  void confirmsRedundancyOnlyOfEvictedNodeWhosePeersHaveItsHistory() {
    assertThat(checkRedundancy(Map.of()).getRefusal()).contains("still in sync");

    nodeA.process.kill();
    nodeB.reportSuspects(nodeA);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(checkRedundancy(Map.of()))
        .isEqualTo(RedundancyReply.newBuilder().setReplicated(true).build());
    assertThat(checkRedundancy(Map.of("retention", "7d")).getRefusal()).contains("feed history");

    Map<String, String> byteLimit = Map.of("retention_bytes", "4194304");
    for (ModelNode peer : List.of(nodeB, nodeC)) {
      peer.link.setReportSupplier(
          () -> ServerReport.newBuilder().putAllSettings(byteLimit).build());
    }
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(checkRedundancy(byteLimit).getRefusal()).contains("feed history");

    nodeB.process.kill();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(checkRedundancy(Map.of()).getReplicated()).isFalse();
  }

  /** Asks for {@link #nodeA}, from a process that has not registered. */
  private RedundancyReply checkRedundancy(Map<String, String> settings) {
    SimulatedProcess process = extraNode.machine.startProcess("probe");
    RedundancyRequest request =
        RedundancyRequest.newBuilder().setNodeName(nodeA.name).putAllSettings(settings).build();
    List<RedundancyReply> replies = new ArrayList<>();
    process
        .getEventLoop()
        .execute(
            () ->
                new RedundancyClient(
                        extraNode.createContext(process), List.of(group.leader.address), request)
                    .sendRequest(replies::add));
    simulation.runUntil(() -> !replies.isEmpty(), TIMEOUT);
    process.kill();
    return replies.getFirst();
  }

  @Test
  void ignoresSingleReporter() {
    nodeA.reportSuspects(nodeB, nodeC);
    assertMapStaysAt(initialVersion);
  }

  @Test
  void keepsNodeDownWhileOnlyManagersHearIt() {
    nodeA.reportSuspects(nodeB, nodeC);
    nodeB.reportSuspects(nodeA);
    nodeC.reportSuspects(nodeA);
    assertMapStaysAt(initialVersion + 1);
    group.leader.process.kill();
    group.electLeader(1);
    assertMapStaysAt(initialVersion + 1);
    assertThat(countPrimaries(getMap(), nodeA)).isZero();
  }

  @Test
  void readmitsNodesWithoutDelayIfBothSuspectTheirOnlyReporter() {
    nodeA.reportSuspects(nodeB, nodeC);
    simulation.getNetwork().isolate(nodeB.machine);
    simulation.getNetwork().isolate(nodeC.machine);
    simulation.runUntil(() -> countPrimaries(getMap(), nodeA) == 12, TIMEOUT);
    nodeB.reportSuspects(nodeA);
    nodeC.reportSuspects(nodeA);
    simulation.getNetwork().heal();

    simulation.runUntil(() -> countPrimaries(getMap(), nodeA) == 0, Duration.ofSeconds(3));

    assertMapStaysAt(getMap().getVersion());
  }

  @Test
  void replacesPrimariesOfUnlinkedNodeAndKeepsItInSync() {
    group.managers.forEach(
        manager -> simulation.getNetwork().blockLink(nodeA.machine, manager.process.getMachine()));

    simulation.runUntil(() -> countPrimaries(getMap(), nodeA) == 0, Duration.ofSeconds(5));
    simulation.runFor(TIMEOUT);

    assertThat(isFullyReplicated()).isTrue();
    assertThat(countPrimaries(getMap(), nodeA)).isZero();
  }

  @Test
  void keepsPrimariesIfManyNodesAreUnlinked() {
    for (ModelNode node : List.of(nodeA, nodeB)) {
      group.managers.forEach(
          manager -> simulation.getNetwork().blockLink(node.machine, manager.process.getMachine()));
    }

    assertMapStaysAt(initialVersion);
  }

  @Test
  void keepsPrimariesOfNodesThatReachNewLeaderLate() {
    group.leader.process.kill();
    group.electLeader(1);
    for (ModelNode node : List.of(nodeA, nodeB)) {
      simulation.getNetwork().blockLink(node.machine, group.leader.process.getMachine());
      simulation.getNetwork().blockLink(node.machine, group.managers.get(2).process.getMachine());
    }
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().heal();

    assertMapStaysAt(initialVersion);
    assertThat(nodes).allMatch(node -> node.link.isAttached());
  }

  @Test
  void replacesPrimariesOfManyNodesThatNeverReachNewLeader() {
    group.leader.process.kill();
    group.electLeader(1);
    for (ModelNode node : List.of(nodeA, nodeB)) {
      group.managers.forEach(
          manager -> simulation.getNetwork().blockLink(node.machine, manager.process.getMachine()));
    }

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countPrimaries(getMap(), nodeA) + countPrimaries(getMap(), nodeB)).isZero();
  }

  @Test
  void replacesUnlinkedPrimaryThatMissedChangeOfEarlierLeader() {
    PartitionConfig config =
        getConfigs(getMap()).stream()
            .filter(candidate -> candidate.primary().equals(nodeB.self))
            .findFirst()
            .orElseThrow();
    int partition = config.partition();
    simulation.getNetwork().isolate(nodeA.machine);
    nodeB
        .process
        .getEventLoop()
        .execute(
            () ->
                nodeB.link.submitProposal(
                    new Proposal(partition, config.epoch(), nodeA.self, config.inSync())));
    simulation.runUntil(
        () -> nodeB.map.findConfig(partition).primary().equals(nodeA.self), FAILOVER_TIMEOUT);
    group.leader.process.kill();
    group.electLeader(1);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(nodeA.map.findConfig(partition)).isEqualTo(config);
    assertThat(getMap().findConfig(partition).primary()).isNotEqualTo(nodeA.self);
  }

  @Test
  void changesNothingWhileManagersAreIsolated() {
    group.managers.forEach(
        manager -> simulation.getNetwork().isolate(manager.process.getMachine()));
    assertMapStaysAt(initialVersion);
    simulation.getNetwork().heal();
    assertMapStaysAt(initialVersion);
    assertThat(nodes).allMatch(node -> node.link.isAttached());
  }

  @Test
  void doesNotCountPausedOrNewLeaderAsWitness() {
    nodeA.reportSuspects(nodeB, nodeC);
    group.managers.forEach(
        manager ->
            simulation
                .getNetwork()
                .setExtraDelay(
                    nodeB.machine, manager.process.getMachine(), Duration.ofMillis(100)));
    group.leader.process.pause();
    simulation.runFor(Duration.ofSeconds(5));
    group.leader.process.resume();
    assertMapStaysAt(initialVersion);
    group.leader.process.kill();
    group.electLeader(1);
    assertMapStaysAt(initialVersion);
  }

  @Test
  void judgesNodesWhileSlowSyncsKeepPausingTheLeader() {
    nodeA.process.pause();
    nodeB.reportSuspects(nodeA);
    nodeC.reportSuspects(nodeA);
    simulation.runUntil(() -> countPrimaries(getMap(), nodeA) == 0, TIMEOUT);
    runWithSlowLeader();
    nodeA.process.resume();
    nodes.forEach(ModelNode::reportSuspects);
    runWithSlowLeader();
    assertThat(isFullyReplicated()).isTrue();

    // The lost link is the second witness.
    nodeB.reportSuspects(nodeA, nodeC);
    nodeC.machine.losePower();
    runWithSlowLeader();
    assertThat(getMap().getNodes())
        .filteredOn(NodeInfo::up)
        .extracting(NodeInfo::name)
        .containsExactlyInAnyOrder("a", "b");
  }

  /** Ends in a pause, and never lets the leader run for a whole grace period. */
  private void runWithSlowLeader() {
    for (int cycle = 0; cycle < 10; cycle++) {
      group.leader.process.resume();
      simulation.runFor(Duration.ofMillis(700));
      group.leader.process.pause();
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void resendsProposalToLearnedMemberWhenLeaderIsPaused() {
    nodeA.process.kill();
    nodeA.startProcess(List.of(group.leader.address));
    simulation.runFor(TIMEOUT);
    PartitionConfig config =
        getConfigs(getMap()).stream()
            .filter(candidate -> candidate.primary().equals(nodeA.self))
            .findFirst()
            .orElseThrow();
    group.leader.process.pause();
    group.electLeader(2);
    nodeA
        .process
        .getEventLoop()
        .execute(
            () ->
                nodeA.link.submitProposal(
                    new Proposal(config.partition(), config.epoch(), nodeB.self, config.inSync())));
    simulation.runUntil(
        () -> nodeA.map.findConfig(config.partition()).primary().equals(nodeB.self),
        Duration.ofMillis(450));
  }

  @Test
  void promotesHighestReportAfterPowerLossOfAllNodes() {
    nodes.forEach(node -> node.machine.losePower());
    simulation.runFor(Duration.ofSeconds(1));
    nodeB.lastPosition = null;
    startNode(nodeA);
    startNode(nodeB);
    startNode(nodeC);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(
            countPrimaries(getMap(), nodeA)
                + countPrimaries(getMap(), nodeC)
                + countPrimaries(getMap(), nodeB))
        .isZero();
    nodeB.lastPosition = new LogPosition(1, 2);
    simulation.runUntil(() -> countPrimaries(getMap(), nodeB) == 12, Duration.ofMillis(100));
  }

  @Test
  void attachesToNewLeaderWithoutHandshake() {
    simulation.runFor(Duration.ofSeconds(70));
    List<Integer> frameTypes = recordFrameTypes();

    group.leader.process.pause();
    group.electLeader(1);
    nodeA.process.kill();
    nodeB.reportSuspects(nodeA);
    nodeC.reportSuspects(nodeA);

    simulation.runUntil(
        () -> countPrimaries(nodeC.map, nodeA) == 0, FAILOVER_TIMEOUT.multipliedBy(2));
    assertThat(frameTypes).doesNotContain(FrameTypes.HELLO);
  }

  @Test
  void keepsSessionsWithLateLeader() {
    simulation.runFor(Duration.ofSeconds(12));
    List<Integer> frameTypes = recordFrameTypes();

    group.leader.process.pause();
    simulation.runFor(Duration.ofMillis(520));
    assertThat(nodes).noneMatch(node -> node.link.isAttached());
    group.leader.process.resume();
    simulation.runFor(Duration.ofSeconds(12));

    assertThat(nodes).allMatch(node -> node.link.isAttached());
    assertThat(frameTypes).doesNotContain(FrameTypes.HELLO);
    assertThat(getMap().getVersion()).isEqualTo(initialVersion);
  }

  @Test
  void reachesLeaderThroughSpareConnectionToFollower() {
    simulation.runFor(Duration.ofSeconds(12));

    simulation.getNetwork().blockLink(nodeA.machine, group.leader.process.getMachine());
    simulation.runUntil(() -> !nodeA.link.isAttached(), Duration.ofMillis(600));
    simulation.runUntil(nodeA.link::isAttached, Duration.ofMillis(300));

    assertMapStaysAt(initialVersion);
  }

  private List<Integer> recordFrameTypes() {
    List<Integer> frameTypes = new ArrayList<>();
    simulation
        .getNetwork()
        .setFrameFilter(
            frame -> {
              frameTypes.add(frame.type());
              return FrameFilter.Action.DELIVER;
            });
    return frameTypes;
  }

  @Test
  void recoversSingleIntactReplicaOnlyOnOperatorRequest() {
    AdminRequest.Builder listRequest = AdminRequest.newBuilder().setListCandidates(3);
    assertThat(sendAdminRequest(listRequest).getError().getMessage())
        .contains("needs no forced recovery");
    nodes.forEach(node -> node.process.kill());
    nodeA.storeId = new UUID(0, 1);
    nodeA.lastPosition = LogPosition.ORIGIN;
    startNode(nodeA);
    startNode(nodeB);
    nodeB.reportSuspects(nodeC);
    simulation.runFor(TIMEOUT);
    assertThat(countPrimaries(getMap(), nodeB)).isZero();

    RecoveryCandidates candidates = sendAdminRequest(listRequest).getCandidates();
    assertThat(candidates.getCandidatesList())
        .extracting(
            candidate ->
                candidate.getNodeName() + " " + candidate.hasReport() + " " + candidate.getInSync())
        .containsExactly("b true true", "a true false", "c false true");
    assertThat(
            sendAdminRequest(
                    AdminRequest.newBuilder()
                        .setRecover(
                            ForcedRecovery.newBuilder()
                                .setPartition(3)
                                .setBaseEpoch(candidates.getEpoch())
                                .setMember(candidates.getCandidates(0).getReport().getSender())))
                .hasMapVersion())
        .isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getMap().findConfig(3).generationIndex()).isEqualTo(1L << 40);
    assertThat(getMap().findConfig(3).inSync()).containsExactlyInAnyOrder(nodeA.self, nodeB.self);
  }

  @Test
  void refusesRecoveryFromNewestCandidateAfterAnotherReplicaReturned() {
    nodes.forEach(node -> node.process.kill());
    nodes.forEach(node -> node.storeId = new UUID(0, 1 + nodes.indexOf(node)));
    startNode(nodeA);
    startNode(nodeB);
    nodeB.reportSuspects(nodeC);
    simulation.runFor(TIMEOUT);
    RecoveryCandidates candidates =
        sendAdminRequest(AdminRequest.newBuilder().setListCandidates(3)).getCandidates();
    ForcedRecovery.Builder recovery =
        ForcedRecovery.newBuilder()
            .setPartition(3)
            .setBaseEpoch(candidates.getEpoch())
            .setMember(candidates.getCandidates(0).getReport().getSender())
            .addComparedMembers(ManagerMessages.toMemberId(nodeA.self))
            .addComparedMembers(ManagerMessages.toMemberId(nodeB.self));

    nodeC.lastPosition = new LogPosition(1, 1_000);
    startNode(nodeC);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            sendAdminRequest(AdminRequest.newBuilder().setRecover(recovery))
                .getError()
                .getMessage())
        .contains("node 'c' has returned");
    assertThat(getMap().findConfig(3).generationIndex()).isZero();

    recovery
        .setMember(ManagerMessages.toMemberId(nodeC.self))
        .addComparedMembers(ManagerMessages.toMemberId(nodeC.self));
    assertThat(sendAdminRequest(AdminRequest.newBuilder().setRecover(recovery)).hasMapVersion())
        .isTrue();
  }

  @Test
  void deposesStoppingNodeOnlyWhenItExits() {
    nodeA.process.getEventLoop().execute(nodeA.link::announceShutdown);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(nodeB.map.getNode(nodeA.self.nodeId()).up()).isFalse();
    assertThat(countPrimaries(getMap(), nodeA)).isEqualTo(4);
    nodeA.process.kill();
    simulation.runUntil(() -> countPrimaries(nodeB.map, nodeA) == 0, FAILOVER_TIMEOUT);
  }

  @Test
  void drainsAndRemovesNode() {
    assertThat(changeLifecycle("c", NodeLifecycle.DRAINING).getError().getMessage())
        .contains("add a node first");
    startNode(extraNode);
    simulation.runUntil(() -> extraNode.self != null, TIMEOUT);
    assertThat(changeLifecycle("c", NodeLifecycle.REMOVED).getError().getMessage())
        .contains("drain it first");
    assertThat(changeLifecycle("c", NodeLifecycle.DRAINING).hasMapVersion()).isTrue();
    awaitDrain(nodeC);
    assertProcessFails(
        nodeC.machine, "node 'c' was removed", () -> changeLifecycle("c", NodeLifecycle.REMOVED));
  }

  @Test
  void rejectsNodeThatWasRemovedWhileDetached() {
    startNode(extraNode);
    simulation.runUntil(() -> extraNode.self != null, TIMEOUT);
    changeLifecycle("c", NodeLifecycle.DRAINING);
    awaitDrain(nodeC);
    simulation.getNetwork().isolate(nodeC.machine);
    simulation.runFor(TIMEOUT);
    assertThat(changeLifecycle("c", NodeLifecycle.REMOVED).hasMapVersion()).isTrue();
    assertThat(
            assertProcessFails(
                nodeC.machine, "node 'c' was removed", simulation.getNetwork()::heal))
        .isInstanceOf(NodeRejectedException.class);
  }

  @Test
  void movesPrimariesAwayFromHotPartition() {
    nodes.forEach(node -> node.requestsPerMillisecond = 50);
    Member hotPrimary = getMap().findConfig(0).primary();
    simulation.runFor(TIMEOUT);
    assertThat(getConfigs(getMap()))
        .filteredOn(config -> config.primary().equals(hotPrimary))
        .extracting(PartitionConfig::partition)
        .containsExactly(0);
  }

  @Test
  void endsSupersededProcess() {
    extraNode.name = nodeA.name;
    extraNode.storeId = nodeA.storeId;
    nodeA.process.pause();
    startNode(extraNode);
    simulation.runFor(Duration.ofSeconds(5));
    assertProcessFails(nodeA.machine, "superseded by incarnation 2", nodeA.process::resume);
  }

  @Test
  void endsCloneOfRunningNode() {
    extraNode.name = nodeA.name;
    extraNode.storeId = nodeA.storeId;
    assertProcessFails(extraNode.machine, "is a copy of", () -> startNode(extraNode));
    assertMapStaysAt(initialVersion);
  }

  @Test
  void endsNewNodeThatHasNameOfRunningNode() {
    extraNode.name = nodeA.name;
    assertProcessFails(extraNode.machine, "belongs to a running node", () -> startNode(extraNode));
    assertMapStaysAt(initialVersion);
  }

  @Test
  void endsNodeOfAnotherCluster() {
    extraNode.clusterId = new UUID(2, 2);
    assertProcessFails(extraNode.machine, "belongs to cluster", () -> startNode(extraNode));
  }

  @Test
  void registersLastProcessWheneverItsPredecessorsDie() {
    for (int attempt = 0; attempt < 200; attempt++) {
      nodeA.process.kill();
      startNode(nodeA);
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(5_000_000)));
    }
    simulation.runFor(TIMEOUT);
    assertThat(getMap().getNode(nodeA.self.nodeId()).toMember()).isEqualTo(nodeA.self);
    assertThat(isFullyReplicated()).isTrue();
  }

  @Test
  void registersWithLeaderThatAnswersAfterTheInitialTimeouts() {
    startNode(extraNode);
    // The leader runs one event loop iteration every 3 s.
    for (int iteration = 0; iteration < 20 && extraNode.self == null; iteration++) {
      group.leader.process.pause();
      simulation.runFor(Duration.ofSeconds(3));
      group.leader.process.resume();
      simulation.runFor(Duration.ofNanos(1));
    }
    assertThat(extraNode.self).isNotNull();
  }

  @Test
  void haltsLeaderThatLostCommittedEntries() {
    nodes.forEach(node -> node.process.kill());
    group.leader.process.kill();
    group.log.removeLast();
    group.electLeader(1);
    assertProcessFails(
        group.leader.process.getMachine(), "lost committed entries", () -> startNode(nodeA));
  }

  @Test
  void doesNotHaltDeposedLeader() {
    ModelManagerGroup.Manager deposed = group.leader;
    group.electLeader(1);
    extraNode.startProcess(List.of(group.leader.address));
    simulation.runUntil(() -> extraNode.savedMapVersion > initialVersion, TIMEOUT);
    extraNode.process.kill();
    extraNode.startProcess(List.of(deposed.address));
    simulation.runUntil(() -> extraNode.self != null, TIMEOUT);
    assertThat(deposed.process.isAlive()).isTrue();
  }

  @Test
  void answersAdminRequestWithoutManagers() {
    assertThat(sendAdminRequest(AdminRequest.newBuilder()).getError().getCode())
        .isEqualTo("INVALID_ARGUMENT");
    group.managers.forEach(manager -> manager.process.kill());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(changeLifecycle("c", NodeLifecycle.DRAINING).getError().getCode())
        .isEqualTo("UNAVAILABLE");
  }

  @Test
  void keepsLearnedManagersWhenRestartedOnesAnnounceOutdatedMembers() {
    extraNode.startProcess(List.of(group.getAddresses().getFirst()));
    simulation.runUntil(() -> extraNode.self != null, TIMEOUT);
    group.leader.process.kill();
    group.outdatedAddresses = List.of(group.getAddresses().getFirst());
    simulation.runFor(Duration.ofSeconds(5));

    group.outdatedAddresses = null;
    group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(group.leader.service.findStatus().getUnlinkedNodeIdsList()).isEmpty();
  }

  @Test
  void passesRevocationsOfOneNodeToOthersUntilItWithdrawsThem() {
    List<Revocations> received = new ArrayList<>();
    nodeB.link.setRevocationListener(received::add);
    Revocations revocations = Revocations.newBuilder().addTokenHashes("01").build();
    ServerReport report = ServerReport.newBuilder().setRevocations(revocations).build();
    simulation.runFor(Duration.ofSeconds(5));
    received.clear();
    nodeA.link.setReportSupplier(() -> report);
    simulation.runFor(Duration.ofSeconds(1));
    group.leader.process.kill();
    group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(received).containsOnly(revocations);

    nodeA.link.setReportSupplier(ServerReport::getDefaultInstance);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(received.getLast()).isEqualTo(Revocations.getDefaultInstance());
  }

  @Test
  void keepsRevocationWhoseOnlyFileIsGone() {
    Revocations revocations = Revocations.newBuilder().addTokenHashes("01").build();
    ServerReport report = ServerReport.newBuilder().setRevocations(revocations).build();
    List<Revocations> receivedByManager = new ArrayList<>();
    group.managers.get(1).service.setRevocationListener(receivedByManager::add);
    nodeA.link.setReportSupplier(() -> report);
    simulation.runFor(Duration.ofSeconds(1));
    nodeA.process.kill();
    startNode(nodeA);
    simulation.runFor(Duration.ofSeconds(5));
    nodeB.process.kill();
    group.leader.process.kill();
    group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(1));
    group.leader.service.installSnapshot(group.leader.service.takeSnapshot());

    startNode(nodeB);
    List<Revocations> receivedByNode = new ArrayList<>();
    nodeB.link.setRevocationListener(receivedByNode::add);
    simulation.runUntil(() -> nodeB.self != null, TIMEOUT);
    assertThat(receivedByNode).containsOnly(revocations);
    simulation.runFor(TIMEOUT);
    assertThat(receivedByNode).containsOnly(revocations);
    assertThat(receivedByManager).containsOnly(revocations);
  }

  @Test
  void sendsNoStoredRevocationsAgainToNodeThatAttachesToNewLeader() {
    Revocations revocations = Revocations.newBuilder().addTokenHashes("01").build();
    ServerReport report = ServerReport.newBuilder().setRevocations(revocations).build();
    List<Revocations> received = new ArrayList<>();
    nodeB.link.setRevocationListener(received::add);
    nodes.forEach(node -> node.link.setReportSupplier(() -> report));
    simulation.runFor(Duration.ofSeconds(1));
    group.leader.process.kill();
    group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(received).containsExactly(revocations);

    nodes.forEach(node -> node.link.setReportSupplier(ServerReport::getDefaultInstance));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(received).containsExactly(revocations, Revocations.getDefaultInstance());
  }

  @Test
  void withdrawsNoRevocationThatTheFileOfAnAbsentNodeLists() {
    Revocations revocations = Revocations.newBuilder().addCertificateSerialNumbers("1").build();
    ServerReport report = ServerReport.newBuilder().setRevocations(revocations).build();
    List<Revocations> received = new ArrayList<>();
    nodeC.link.setRevocationListener(received::add);
    nodeA.link.setReportSupplier(() -> report);
    nodeB.link.setReportSupplier(() -> report);
    simulation.runFor(Duration.ofSeconds(1));
    nodeA.process.kill();
    group.leader.process.kill();
    group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(5));
    nodeB.link.setReportSupplier(ServerReport::getDefaultInstance);
    simulation.runFor(TIMEOUT);
    assertThat(received).containsOnly(revocations);

    startNode(nodeA);
    simulation.runUntil(() -> received.getLast().equals(Revocations.getDefaultInstance()), TIMEOUT);
  }

  @Test
  void enforcesRevocationsOfItsLogUntilItHasAppliedThatLog() {
    ManagerService service = group.leader.service;
    List<Revocations> received = new ArrayList<>();
    service.setRevocationListener(received::add);
    RevocationChange change =
        RevocationChange.newBuilder()
            .setAdded(createRevocations(2, 3))
            .setWithdrawn(createRevocations(0, 1))
            .build();
    service.previewLog(
        StateSnapshot.newBuilder().setRevocations(createRevocations(0, 2)).build().toByteArray(),
        List.of(Command.newBuilder().setRevocationChange(change).build().toByteArray()));
    service.installSnapshot(service.takeSnapshot());
    assertThat(received).containsExactly(createRevocations(1, 3), createRevocations(1, 3));

    service.endPreview();
    assertThat(received.getLast()).isEqualTo(Revocations.getDefaultInstance());
  }

  @Test
  void withdrawsRevocationAlthoughADrainedNodeHasStopped() {
    startNode(extraNode);
    simulation.runUntil(() -> extraNode.self != null, TIMEOUT);
    List<Revocations> received = new ArrayList<>();
    nodeB.link.setRevocationListener(received::add);
    reportRevocations(createRevocations(0, 1), nodeA, nodeC);
    changeLifecycle("c", NodeLifecycle.DRAINING);
    awaitDrain(nodeC);
    reportRevocations(Revocations.getDefaultInstance(), nodeA);
    assertThat(received.getLast()).isEqualTo(createRevocations(0, 1));

    nodeC.process.kill();
    simulation.runFor(TIMEOUT);
    assertThat(received.getLast()).isEqualTo(Revocations.getDefaultInstance());
  }

  @Test
  void spreadsNewRevocationInPlaceOfOneThatEveryFileLists() {
    List<Revocations> received = new ArrayList<>();
    nodeB.link.setRevocationListener(received::add);
    reportRevocations(createRevocations(0, 30_000), nodeA, nodeC);
    reportRevocations(createRevocations(1, 30_000), nodeB);
    nodeC.process.kill();
    simulation.runFor(TIMEOUT);
    received.clear();

    reportRevocations(createRevocations(0, 30_002), nodeA);
    assertThat(received.size()).isOne();
    assertThat(RevocationSets.computeDifference(createRevocations(0, 30_002), received.getFirst()))
        .isEqualTo(createRevocations(1, 3));
  }

  private void reportRevocations(Revocations revocations, ModelNode... reporters) {
    ServerReport report = ServerReport.newBuilder().setRevocations(revocations).build();
    List.of(reporters).forEach(node -> node.link.setReportSupplier(() -> report));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private static Revocations createRevocations(int startIndex, int endIndex) {
    List<String> entries = IntStream.range(startIndex, endIndex).mapToObj(String::valueOf).toList();
    return Revocations.newBuilder()
        .addAllTokenHashes(entries)
        .addAllCertificateSerialNumbers(entries)
        .build();
  }

  private void startNode(ModelNode node) {
    node.startProcess(group.getAddresses());
  }

  private ClusterMap getMap() {
    return group.leader.service.findMap();
  }

  private static List<PartitionConfig> getConfigs(ClusterMap map) {
    return map.createUpdate(0).configs();
  }

  private static long countPrimaries(ClusterMap map, ModelNode node) {
    return getConfigs(map).stream().filter(config -> config.primary().equals(node.self)).count();
  }

  private boolean isFullyReplicated() {
    return getConfigs(getMap()).stream()
            .filter(
                config ->
                    nodes.stream()
                        .allMatch(node -> node.self != null && config.inSync().contains(node.self)))
            .count()
        == 12;
  }

  private void assertMapStaysAt(long version) {
    simulation.runFor(TIMEOUT);
    assertThat(getMap().getVersion()).isEqualTo(version);
  }

  private void awaitDrain(ModelNode node) {
    simulation.runUntil(
        () ->
            getConfigs(getMap()).stream()
                .noneMatch(config -> config.assigned().contains(node.self.nodeId())),
        TIMEOUT);
  }

  private Throwable assertProcessFails(SimulatedMachine machine, String message, Runnable action) {
    Map<SimulatedMachine, Throwable> failures = new LinkedHashMap<>();
    simulation.setFailureHandler((process, failure) -> failures.put(process.getMachine(), failure));
    action.run();
    simulation.runFor(TIMEOUT);
    assertThat(failures).containsOnlyKeys(machine);
    assertThat(failures.get(machine)).hasMessageContaining(message);
    return failures.get(machine);
  }

  private AdminReply changeLifecycle(String nodeName, NodeLifecycle lifecycle) {
    return sendAdminRequest(
        AdminRequest.newBuilder()
            .setLifecycle(
                LifecycleRequest.newBuilder().setNodeName(nodeName).setLifecycle(lifecycle)));
  }

  private AdminReply sendAdminRequest(AdminRequest.Builder request) {
    List<byte[]> replies = new ArrayList<>();
    nodeA
        .process
        .getEventLoop()
        .execute(() -> nodeA.link.forwardAdminRequest(request.build().toByteArray(), replies::add));
    simulation.runUntil(() -> !replies.isEmpty(), TIMEOUT);
    return ManagerMessages.parseMessage(AdminReply.parser(), replies.getFirst());
  }
}
