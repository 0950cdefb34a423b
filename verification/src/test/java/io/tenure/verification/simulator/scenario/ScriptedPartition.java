package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.link.LinkFrame;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.LivenessChange;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.manager.proto.Promotion;
import io.tenure.core.manager.proto.RestartPromotion;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One partition whose failure timeouts never fire, so that the test decides every failover. Node A
 * is the first primary. The server invariants are checked throughout.
 */
abstract class ScriptedPartition {
  final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.featureLevel = getFeatureLevel();
            if (usesReadLease()) {
              spec.nodeSettings.readLease = Duration.ofMillis(100);
            }
            spec.nodeSettings.failureTimeout = Duration.ofMinutes(10);
            spec.nodeSettings.replicaTimeout = Duration.ofMinutes(10);
            spec.nodeSettings.joinProbation = Duration.ZERO;
            spec.nodeSettings.slowPeerDelay = Duration.ofMinutes(10);
            spec.nodeSettings.journalSegmentBytes = 1 << 20;
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
            spec.managerSettings.unlinkedPrimaryTimeout = Duration.ofDays(1);
            configureCluster(spec);
          });
  final FrameRules rules = cluster.getFrameRules();
  final TenureClient client = cluster.connectClient().getApi();
  final SimulatedNode nodeA = cluster.getPrimary(0);
  final SimulatedNode nodeB = cluster.getSecondaries(0).get(0);
  final SimulatedNode nodeC = cluster.getSecondaries(0).get(1);
  private final List<CompletableFuture<Long>> writes = new ArrayList<>();

  PartitionConfig getConfig() {
    return cluster.getConfig(0);
  }

  long getCommitIndex() {
    return cluster.getCommittedLog(0).getLastIndex();
  }

  static long getCount(SimulatedNode node, Counters.Event event) {
    return node.getCounters().getCount(event);
  }

  /** Runs for two node ticks, which cover dozens of round trips and syncs. */
  void deliverMessages() {
    cluster.runFor(Duration.ofMillis(40));
  }

  /** Starts a put of a new key, and returns its index once {@code node} has synced it. */
  long startWrite(SimulatedNode node) {
    long index = cluster.getPrimary(0).getLog(0).getLastIndex() + 1;
    writes.add(client.putAsync("key-" + writes.size(), "value"));
    awaitSync(node, index);
    return index;
  }

  long commitWrite() {
    writes.add(client.putAsync("key-" + writes.size(), "value"));
    return cluster.awaitResult(writes.getLast());
  }

  void awaitSync(SimulatedNode node, long index) {
    cluster.runUntil(() -> node.getLog(0).getDurableIndex() >= index);
  }

  void awaitEpoch(SimulatedNode node, long epoch) {
    cluster.runUntil(() -> node.findKnownConfig(0).epoch() == epoch);
  }

  /** Runs until a selected frame has been delivered. */
  void awaitFrame(Predicate<SimulatedFrame> selector) {
    cluster.runUntil(rules.countFrames(selector)::hasMatched, Duration.ofSeconds(1));
  }

  static Predicate<SimulatedFrame> selectAppends(SimulatedNode target, Predicate<Append> filter) {
    return frame ->
        frame.type() == FrameTypes.APPEND
            && frame.target().equals(target.getMachine())
            && filter.test(Append.decode(frame.body()));
  }

  /**
   * Selects the acknowledgements by which {@code source} reports at least {@code index} as synced.
   */
  static Predicate<SimulatedFrame> selectAcknowledgements(SimulatedNode source, long index) {
    return frame -> {
      if (frame.type() != FrameTypes.ACKNOWLEDGEMENT
          || !frame.source().equals(source.getMachine())) {
        return false;
      }
      Acknowledgement acknowledgement = Acknowledgement.decode(frame.body());
      return acknowledgement.status() == Acknowledgement.Status.SYNCED
          && acknowledgement.index() >= index;
    };
  }

  int getFeatureLevel() {
    return ClusterMode.MAX_FEATURE_LEVEL;
  }

  FrameRules.Rule holdAppends(SimulatedNode source, SimulatedNode target) {
    return rules.holdFrames(FrameRules.selectFrames(source, target, FrameTypes.APPEND));
  }

  FrameRules.Rule holdEpochStartRecords() {
    return rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.APPEND
                && Append.decode(frame.body()).records().stream()
                    .anyMatch(record -> record.getKind() == LogRecord.Kind.EPOCH_START));
  }

  /** Selects the maps that tell {@code node} of an epoch above the current one. */
  Predicate<SimulatedFrame> selectLaterMaps(SimulatedNode node) {
    long epoch = getConfig().epoch();
    return frame ->
        frame.type() == FrameTypes.MAP_UPDATE
            && frame.target().equals(node.getMachine())
            && MapUpdate.decode(frame.body()).configs().stream()
                .anyMatch(config -> config.epoch() > epoch);
  }

  FrameRules.Rule holdLaterMaps(SimulatedNode node) {
    return rules.holdFrames(selectLaterMaps(node));
  }

  FrameRules.Rule holdProposals() {
    return holdLinkMessages(message -> message.getHeartbeat().getProposalsCount() > 0);
  }

  FrameRules.Rule holdReports() {
    return holdLinkMessages(LinkMessage::hasPositionReports);
  }

  private FrameRules.Rule holdLinkMessages(Predicate<LinkMessage> filter) {
    return rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.MANAGER_LINK
                && filter.test(LinkFrame.decodeMessage(frame.body())));
  }

  /**
   * Shrinks the in-sync set to A and B. C receives no append until the returned rule is removed.
   */
  FrameRules.Rule evictNodeC() {
    FrameRules.Rule rule = rules.holdFrames(selectAppends(nodeC, _ -> true));
    cluster.commitChanges(createEvictionOfNodeC());
    deliverMessages();
    assertThat(getConfig().inSync()).containsExactly(nodeA.getMember(), nodeB.getMember());
    return rule;
  }

  Change createEvictionOfNodeC() {
    return createProposal(nodeA, nodeA, nodeB);
  }

  Change createProposal(SimulatedNode primary, SimulatedNode... inSync) {
    MemberId primaryId = ManagerMessages.toMemberId(primary.getMember());
    PrimaryProposal.Builder proposal =
        PrimaryProposal.newBuilder()
            .setBaseEpoch(getConfig().epoch())
            .setProposer(primaryId)
            .setPrimary(primaryId);
    for (SimulatedNode node : inSync) {
      proposal.addInSync(ManagerMessages.toMemberId(node.getMember()));
    }
    return Change.newBuilder().setProposal(proposal).build();
  }

  Change createPromotion(Member member) {
    return Change.newBuilder()
        .setPromotion(
            Promotion.newBuilder()
                .setBaseEpoch(getConfig().epoch())
                .setMember(ManagerMessages.toMemberId(member)))
        .build();
  }

  /**
   * Returns a promotion under R7 from the reports that {@code reporters} would send now, after the
   * timeout.
   */
  Change createRestartPromotion(SimulatedNode... reporters) {
    return createRestartPromotion(Arrays.stream(reporters).map(this::createReport).toList());
  }

  Change createRestartPromotion(List<PositionReport> reports) {
    return Change.newBuilder()
        .setRestartPromotion(
            RestartPromotion.newBuilder()
                .setBaseEpoch(getConfig().epoch())
                .setTimeout(RestartPromotion.Timeout.RUNNING)
                .addAllReports(reports)
                .setWindowSize(IndexWindow.getMinSize(0)))
        .build();
  }

  PositionReport createReport(SimulatedNode node) {
    LogPosition position = node.findReplicas().getLastPosition(0);
    return PositionReport.newBuilder()
        .setEpoch(getConfig().epoch())
        .setSender(ManagerMessages.toMemberId(node.getMember()))
        .setPrimaryEpoch(position.primaryEpoch())
        .setIndex(position.index())
        .build();
  }

  void promoteNode(SimulatedNode node) {
    cluster.commitChanges(createPromotion(node.getMember()));
    assertThat(getConfig().primary()).isEqualTo(node.getMember());
  }

  void assignNodes(SimulatedNode... nodes) {
    List<Integer> nodeIds = Arrays.stream(nodes).map(SimulatedNode::getNodeId).toList();
    cluster.commitChanges(
        Change.newBuilder()
            .setAssignment(
                Assignment.newBuilder()
                    .setBaseEpoch(getConfig().epoch())
                    .addAllNodeIds(nodeIds)
                    .setHandoverTarget(PartitionConfig.NO_NODE))
            .build());
    assertThat(getConfig().assigned()).isEqualTo(nodeIds);
  }

  void markNodesDown(SimulatedNode... nodes) {
    cluster.commitChanges(
        Arrays.stream(nodes)
            .map(
                node ->
                    LivenessChange.newBuilder()
                        .setMember(ManagerMessages.toMemberId(node.getMember()))
                        .setLiveness(Liveness.DOWN))
            .map(change -> Change.newBuilder().setLiveness(change).build())
            .toArray(Change[]::new));
  }

  /** Cuts the power of {@code nodes}, and waits until their manager links have timed out. */
  void stopNodes(SimulatedNode... nodes) {
    Arrays.stream(nodes).forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(1));
  }

  /**
   * Copies the disk of {@code node} just after a heartbeat. The managers cannot detect this copy if
   * the node stops before its next heartbeat (R19).
   */
  SimulatedServer.Backup takeRecentCopy(SimulatedNode node) {
    awaitFrame(
        frame ->
            frame.type() == FrameTypes.MANAGER_LINK && frame.source().equals(node.getMachine()));
    return node.takeBackup();
  }

  /** Returns whether the manager leader regards the listed member on {@code node} as intact. */
  boolean isIntact(SimulatedNode node) {
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    AdminReply reply = cluster.awaitResult(cluster.getOperator().sendRequest(request));
    assertThat(reply.hasStatus()).as("%s is a status", reply).isTrue();
    return !reply
        .getStatus()
        .getLostMembersList()
        .contains(ManagerMessages.toMemberId(getConfig().findInSync(node.getNodeId())));
  }

  /** Starts each node, and waits until it has registered. */
  void startNodes(SimulatedNode... nodes) {
    for (SimulatedNode node : nodes) {
      node.start();
      cluster.runUntil(() -> node.findReplicas() != null);
    }
  }

  void restartNode(SimulatedNode node) {
    restartNode(node, () -> {});
  }

  void restartNode(SimulatedNode node, Runnable diskFault) {
    node.losePower();
    diskFault.run();
    startNodes(node);
  }

  /**
   * Commits {@code change} to the managers' log, and asserts that it leaves the configuration
   * unchanged.
   */
  void assertIgnored(Change change) {
    PartitionConfig expected = getConfig();
    cluster.commitChanges(change);
    assertThat(getConfig()).as("configuration after %s", change.getKindCase()).isEqualTo(expected);
  }

  AdminReply declareLost(SimulatedNode node) {
    return cluster.awaitResult(cluster.getOperator().declareLost(node));
  }

  void assertNoPromotion() {
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(getConfig().primaryEpoch()).as("primary epoch").isOne();
  }

  void assertUncommitted(long index) {
    deliverMessages();
    assertThat(getCommitIndex()).as("commit index").isLessThan(index);
  }

  void assertJoinCount(SimulatedNode primary, long expectedCount) {
    deliverMessages();
    assertThat(getCount(primary, Counters.Event.JOINS_PROPOSED))
        .as("proposed joins")
        .isEqualTo(expectedCount);
  }

  /**
   * Ends all faults, and asserts that the partition commits again and has every write at its
   * acknowledged version.
   */
  void assertRecovery() {
    rules.removeRules();
    cluster.healNetwork();
    cluster.getNodes().stream().filter(node -> !node.isAlive()).forEach(SimulatedNode::start);
    cluster.awaitHealthy();
    commitWrite();
    for (int i = 0; i < writes.size(); i++) {
      long version = cluster.awaitResult(writes.get(i));
      assertThat(cluster.awaitResult(client.getAsync("key-" + i)).map(KeyValue::version))
          .as("version of key-%d", i)
          .contains(version);
    }
  }

  /** Whether the tests check rules of the read lease, which is off by default. */
  boolean usesReadLease() {
    return false;
  }

  /** Changes the spec before the cluster starts, and before the fields of a subclass are set. */
  void configureCluster(ClusterSpec spec) {}
}
