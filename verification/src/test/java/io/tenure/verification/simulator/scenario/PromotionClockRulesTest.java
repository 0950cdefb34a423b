package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.history.HistoryEvent.PrimaryLag;
import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.MemoryHistory;
import io.tenure.history.RecordingClient;
import io.tenure.history.check.HistoryChecks;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.workload.PrimaryLagRecorder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R11: a promoted replica lacks time because of a power loss or a freeze, and C does not. */
class PromotionClockRulesTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(40);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);

  @Test
  void startsNoEpochOnDelayedAcknowledgement() {
    Lock lock = acquireLock();
    stopAllNodes();
    setDelayFromNodeC(Duration.ofSeconds(1));
    holdAppends(nodeA, nodeB);
    promoteNodeA();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(nodeC.getLog(0).getDurableIndex()).isGreaterThan(getConfig().window().baseIndex());
    assertJoinCount(nodeA, 0);
    setDelayFromNodeC(Duration.ZERO);
    assertExpiry(lock);
  }

  @Test
  void countsTimeOfMemberThatIsEvictedBeforeEpochStarts() {
    Lock lock = acquireLock();
    stopAllNodes();
    FrameRules.Rule appendsToB = holdAppends(nodeA, nodeB);
    FrameRules.Rule appendsToC = holdAppends(nodeA, nodeC);
    promoteNodeA();
    deliverMessages();
    evictNodeC().remove();

    appendsToC.remove();
    cluster.runUntil(() -> getConfig().inSync().contains(nodeC.getMember()));
    appendsToB.remove();

    assertExpiry(lock);
  }

  @Test
  void regainsFrozenTimeFromListedMemberThatLacksRecord() {
    Lock lock = acquireLock();
    freezeNodeBWithUncommittedRecord();

    failOverToNodeB();

    assertExpiry(lock);
  }

  /** B cannot prove that the record's reply was never sent, so C's time is replaced. */
  @Test
  void losesFrozenTimeIfOnlyEvictedReplicaThatLacksRecordHasIt() {
    acquireLock();
    long grantNanos = cluster.getNanos();
    rules.holdFrames(FrameRules.selectFrames(nodeB, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    freezeNodeBWithUncommittedRecord();
    evictNodeC().remove();

    failOverToNodeB();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(PERIOD.plusMillis(1_900), PERIOD.plusMillis(2_300));
  }

  /** To C, the late appends look like those of a primary that was frozen. */
  @Test
  void losesFrozenTimeIfEvictedReplicaGetsLeaseOnlyAfterItsCommit() {
    acquireLock();
    long grantNanos = cluster.getNanos();
    FrameRules.Rule appendsToC = holdAppends(nodeA, nodeC);
    startLease(nodeB);
    nodeB.freeze();
    evictNodeC().remove();
    assertThat(getCommitIndex()).isGreaterThan(nodeC.getLog(0).getLastIndex());

    failOverToNodeBAfterLateAppends(appendsToC);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(PERIOD.plusMillis(1_900), PERIOD.plusMillis(2_300));
  }

  @Test
  void regainsFrozenTimeFromEvictedReplicaThatGotLateAppendWithoutRecords() {
    Lock lock = acquireLock();
    deliverMessages();
    FrameRules.Rule appendsToC = evictNodeC();
    nodeB.freeze();

    failOverToNodeBAfterLateAppends(appendsToC);

    assertExpiry(lock);
  }

  @Test
  void regainsFrozenTimeFromEvictedReplicaWhoseLateLeaseIsTruncated() {
    Lock lock = acquireLock();
    deliverMessages();
    FrameRules.Rule appendsToC = evictNodeC();
    holdAppends(nodeA, nodeB);
    nodeB.freeze();
    startLease(nodeA);

    failOverToNodeBAfterLateAppends(appendsToC);

    assertExpiry(lock);
    assertThat(getCount(nodeC, Counters.Event.LOG_TRUNCATIONS)).isOne();
  }

  @Test
  void keepsDeadlineWhenFrozenPrimaryStartsItsEpochAfterItWasDeposed() {
    Lock lock = acquireLock();
    rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.ACKNOWLEDGEMENT
                && frame.target().equals(nodeB.getMachine()));
    promoteNode(nodeB);
    cluster.runFor(Duration.ofSeconds(1));
    nodeB.freeze();
    promoteNode(nodeC);
    cluster.runFor(Duration.ofSeconds(2));
    rules.removeRules();
    FrameRules.Rule newEpoch =
        rules.holdFrames(
            frame ->
                frame.type() != FrameTypes.PONG
                    && (frame.type() != FrameTypes.ACKNOWLEDGEMENT
                        || Acknowledgement.decode(frame.body()).primaryEpoch()
                            == getConfig().primaryEpoch())
                    && frame.target().equals(nodeB.getMachine()));
    long commitIndex = getCommitIndex();
    nodeB.unfreeze();

    cluster.runUntil(() -> getCommitIndex() > commitIndex);
    assertThat(cluster.getCommittedLog(0).findLastRecord().getPosition().primaryEpoch())
        .isLessThan(getConfig().primaryEpoch());
    newEpoch.remove();
    assertExpiry(lock);
  }

  /** The history checker must excuse exactly the lag, and the holder must have stopped. */
  @Test
  void shortensNewLeaseOnlyByDelayOfAcknowledgements() {
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    cluster.getMonitor().addObserver(new PrimaryLagRecorder(cluster, history));
    stopAllNodes();
    setDelayFromNodeC(Duration.ofMillis(100));
    holdAppends(nodeA, nodeB);
    promoteNodeA();
    cluster.runUntil(() -> cluster.isServing(0));
    SimulatedClient host = cluster.connectClient();
    HistoryRecorder recorder = new HistoryRecorder(history, _ -> true);
    RecordingClient holder = recorder.wrapClient(host.getApi(), 1, host);
    LockOptions options = LockOptions.ttl(Duration.ofSeconds(2)).withoutRenewal();
    Lock lock = cluster.awaitResult(holder.acquireLockAsync("lock", options));
    setDelayFromNodeC(Duration.ZERO);
    commitWrite();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());

    assertThat(lock.isHeld()).isFalse();
    cluster.awaitResult(holder.acquireLockAsync("lock", options));
    recorder.close();
    assertThat(listLags(history))
        .singleElement()
        .satisfies(
            lag -> assertThat(lag).isBetween(Duration.ofMillis(100), Duration.ofMillis(102)));
    assertThat(hasEarlyExpiry(history)).isFalse();
    MemoryHistory withoutLag = new MemoryHistory(HistoryHeader.COMPLETE);
    history.getEvents().stream()
        .filter(event -> !(event instanceof PrimaryLag))
        .forEach(withoutLag::append);
    assertThat(hasEarlyExpiry(withoutLag)).isTrue();
  }

  @Test
  void excusesNoLagBeyondLatencyOfLastCommit() {
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    cluster.getMonitor().addObserver(new PrimaryLagRecorder(cluster, history));
    commitWrite();
    rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    nodeA.freeze();
    cluster.runFor(Duration.ofMillis(400));
    nodeA.unfreeze();

    acquireLock();

    assertThat(listLags(history)).allMatch(lag -> lag.toMillis() < 10);
  }

  private Lock acquireLock() {
    return cluster.awaitResult(
        client.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
  }

  private void assertExpiry(Lock lock) {
    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty(), PERIOD);
    timeline.assertExpiredOnTime(lock, PERIOD);
  }

  private void freezeNodeBWithUncommittedRecord() {
    holdAppends(nodeA, nodeC);
    startWrite(nodeB);
    nodeB.freeze();
  }

  private void startLease(SimulatedNode syncingNode) {
    long index = nodeA.getLog(0).getLastIndex() + 1;
    var _ =
        client.acquireLockAsync("other", LockOptions.ttl(PERIOD.multipliedBy(2)).withoutRenewal());
    awaitSync(syncingNode, index);
    deliverMessages();
  }

  private void failOverToNodeB() {
    holdAppends(nodeA, nodeB);
    cluster.runFor(Duration.ofSeconds(2));
    replaceNodeAByNodeB();
  }

  private void failOverToNodeBAfterLateAppends(FrameRules.Rule appendsToC) {
    holdAppends(nodeA, nodeB);
    cluster.runFor(Duration.ofSeconds(2));
    rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    appendsToC.remove();
    deliverMessages();
    replaceNodeAByNodeB();
  }

  private void replaceNodeAByNodeB() {
    rules.holdFrames(FrameRules.selectFrames(nodeA, nodeB, FrameTypes.ACKNOWLEDGEMENT));
    nodeB.unfreeze();
    promoteNode(nodeB);
    nodeA.kill();
    markNodesDown(nodeA);
  }

  /** Leaves A with an uncommitted record, so that R7 promotes it. Only C keeps power. */
  private void stopAllNodes() {
    FrameRules.Rule appends = rules.dropFrames(frame -> frame.type() == FrameTypes.APPEND);
    startWrite(nodeA);
    nodeC.kill();
    stopNodes(nodeA, nodeB);
    markNodesDown(nodeB, nodeC, nodeA);
    appends.remove();
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void promoteNodeA() {
    startNodes(nodeA, nodeB, nodeC);
    cluster.runUntil(() -> getConfig().primaryEpoch() > 1);
    assertThat(getConfig().primary()).isEqualTo(nodeA.getMember());
  }

  private void setDelayFromNodeC(Duration delay) {
    cluster.getNetwork().setExtraDelay(nodeC.getMachine(), nodeA.getMachine(), delay);
  }

  private static List<Duration> listLags(MemoryHistory history) {
    return history.getEvents().stream()
        .filter(PrimaryLag.class::isInstance)
        .map(event -> Duration.ofNanos(((PrimaryLag) event).lagNanos()))
        .toList();
  }

  private static boolean hasEarlyExpiry(MemoryHistory history) {
    return HistoryChecks.checkHistory(history).stream()
        .anyMatch(result -> result.name().equals("no early expiry") && result.isViolated());
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
