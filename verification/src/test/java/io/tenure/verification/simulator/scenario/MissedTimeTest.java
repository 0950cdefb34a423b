package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R11: A and B are frozen, while the evicted C keeps running. */
class MissedTimeTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(40);
  private static final Duration FREEZE = Duration.ofSeconds(10);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);
  private final Lock oldLock = acquireLock("old");
  private final KeyTimeline keys =
      cluster.getMonitor().addObserver(new KeyTimeline(cluster, client));

  @Test
  void endsOlderLeaseOnTimeAndNewerOneNotEarly() {
    freezeMembers();
    Lock newLock = acquireLock("new");

    cluster.healNetwork();

    cluster.runUntil(() -> timeline.getExpiredLeaseIds().size() == 2);
    timeline.assertExpiredOnTime(oldLock, PERIOD);
    timeline.assertExpiredOnTime(newLock, PERIOD);
  }

  @Test
  void keepsLeaseThatIsRenewedAfterTheProof() {
    freezeMembers();
    cluster.healNetwork();
    cluster.awaitHealthy();

    assertThat(submitOperation(new Operation.RenewLease(oldLock.leaseId())))
        .isInstanceOf(Result.LeaseGranted.class);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    timeline.assertExpiredOnTime(oldLock, PERIOD);
  }

  @Test
  void endsLeaseOnTimeAfterPollAndRead() {
    freezeMembers();
    submitOperation(
        new Operation.AwaitGrant(toBytes("old"), oldLock.leaseId(), 1, oldLock.fencingToken()));
    submitOperation(new Operation.ShowLease(oldLock.leaseId()));
    cluster.healNetwork();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());

    timeline.assertExpiredOnTime(oldLock, PERIOD);
  }

  @Test
  void showsProvenTimeLeftOfLease() {
    freezeMembers();
    cluster.healNetwork();
    cluster.awaitHealthy();
    long sendNanos = cluster.getNanos();
    Result.LeaseStatus status =
        (Result.LeaseStatus) submitOperation(new Operation.ShowLease(oldLock.leaseId()));

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());

    assertThat(Duration.ofNanos(cluster.getNanos() - sendNanos).toMillis())
        .isBetween(status.remainingMillis() * 998 / 1000, status.remainingMillis() + 500);
    timeline.assertExpiredOnTime(oldLock, PERIOD);
  }

  @Test
  void endsOlderKeyOnTimeAndNewerOneNotEarly() {
    keys.putKey("old", PERIOD);
    keys.putKey("overwritten", PERIOD);
    freezeMembers();
    keys.putKey("new", PERIOD.minus(FREEZE.multipliedBy(2)));
    keys.putKey("overwritten", PERIOD.minus(FREEZE.multipliedBy(2)));

    cluster.healNetwork();

    keys.assertAllExpireOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsKeysOnTimeUnderNextPrimary(boolean proven) {
    keys.putKey("old", PERIOD);
    freezeMembers();
    keys.putKey("new", PERIOD.minus(FREEZE.multipliedBy(2)));
    if (proven) {
      cluster.healNetwork();
      cluster.awaitHealthy();
    }

    promoteNode(nodeB);
    cluster.runUntil(() -> nodeB.isServing(0));
    cluster.healNetwork();

    keys.assertAllExpireOnTime();
  }

  /** C's first acknowledgements arrive before B serves, and no write causes another. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void endsKeysOnTimeUnderNextPrimaryOfIdlePartition(int freezeCount) {
    cluster.awaitResult(oldLock.releaseAsync());
    Duration ttl = PERIOD.multipliedBy(2);
    for (int index = 1; index < freezeCount; index++) {
      // C keeps only the samples from before its first freeze and its last two.
      if (index == 1 || index == freezeCount - 1) {
        keys.putKey("before-" + index, ttl);
      }
      freezeMembers(Duration.ofSeconds(2));
      cluster.healNetwork();
      cluster.awaitHealthy();
    }
    keys.putKey("old", ttl);
    freezeMembers();
    keys.putKey("new", ttl);

    nodeA.kill();
    cluster.healNetwork();

    cluster.runFor(ttl.minus(FREEZE.multipliedBy(2)));
    keys.assertAllExpireOnTime();
  }

  @Test
  void endsKeysOnTimeUnderNextPrimaryAfterSecondFreeze() {
    keys.putKey("old", PERIOD);
    freezeMembers(Duration.ofSeconds(2));
    cluster.healNetwork();
    cluster.awaitHealthy();
    keys.putKey("middle", PERIOD);
    freezeMembers();
    keys.putKey("new", PERIOD.minus(FREEZE.multipliedBy(2)));

    promoteNode(nodeB);
    cluster.runUntil(() -> nodeB.isServing(0));
    cluster.healNetwork();

    keys.assertAllExpireOnTime();
  }

  @Test
  void appliesNoProofToKeyThatReplacedUncommittedRecord() {
    commitWrite();
    holdAppends(nodeA, nodeB);
    SimulatedClient lostCaller = cluster.connectClient();
    long lostIndex = getCommitIndex() + 5;
    for (int count = 0; count < 5; count++) {
      var _ = lostCaller.getApi().putAsync("lost", "value");
    }
    awaitSync(nodeC, lostIndex);
    lostCaller.kill();
    cluster.partitionNetwork(List.of(nodeA, nodeB), List.of(nodeC));
    cluster.commitChanges(createEvictionOfNodeC());
    promoteNode(nodeB);
    cluster.runUntil(() -> nodeB.isServing(0));
    cluster.getManagers().forEach(SimulatedHost::kill);
    List.of(nodeA, nodeB).forEach(SimulatedNode::freeze);
    cluster.runFor(FREEZE);
    List.of(nodeA, nodeB).forEach(SimulatedNode::unfreeze);
    keys.putKey("new", PERIOD);
    assertThat(getCommitIndex()).isLessThanOrEqualTo(lostIndex);

    cluster.healNetwork();

    keys.assertAllExpireOnTime();
  }

  @Test
  void showsProvenTimeLeftOfKeyInGetAndScan() {
    keys.putKey("old", PERIOD);
    long endNanos = cluster.getNanos() + PERIOD.toNanos();
    freezeMembers();
    cluster.healNetwork();
    cluster.awaitHealthy();

    long expectedMillis = (endNanos - cluster.getNanos()) / 1_000_000;
    Result.Found found = (Result.Found) submitOperation(new Operation.Get(toBytes("old")));
    assertThat(found.remainingTtlMillis()).isBetween(expectedMillis - 100, expectedMillis + 100);
    assertThat(scanKeys("old").getFirst().remainingTtlMillis())
        .isBetween(expectedMillis - 100, expectedMillis + 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNoKeyThatIsDueByProvenTime(boolean scans) {
    // The sweep of the first key delays that of the second by the sweep interval.
    keys.putKey("first", PERIOD);
    keys.putKey("second", PERIOD.plusMillis(50));
    long dueNanos = cluster.getNanos() + PERIOD.plusMillis(50).toNanos() * 1002 / 1000;
    freezeMembers();
    cluster.healNetwork();
    cluster.runFor(Duration.ofNanos(dueNanos - cluster.getNanos()));

    if (scans) {
      assertThat(scanKeys("second")).isEmpty();
    } else {
      assertThat(cluster.awaitResult(client.getAsync("second"))).isEmpty();
    }
  }

  @Test
  void provesFreezeAfterAnswerThatWasDelayedForAsLong() {
    commitWrite();
    FrameRules.Rule appends = evictNodeC();
    commitWrite();
    FrameRules.Rule answers =
        rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    cluster.getManagers().forEach(SimulatedHost::kill);
    List.of(nodeA, nodeB).forEach(SimulatedNode::freeze);
    cluster.runFor(FREEZE);
    List.of(nodeA, nodeB).forEach(SimulatedNode::unfreeze);
    appends.remove();
    cluster.runFor(FREEZE);

    answers.remove();
    commitWrite();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    timeline.assertExpiredOnTime(oldLock, PERIOD);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  /** The simulator's invariants bound only the partition clock, which does lose this time. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void endsEveryLeaseAndKeyOnTimeAfterRandomFreeze(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Duration freeze = Duration.ofMillis(random.nextInt(600, 12_000));
    Map<Lock, Duration> periods = new LinkedHashMap<>(Map.of(oldLock, PERIOD));
    Runnable startPeriods =
        () -> {
          for (int count = random.nextInt(1, 8); count > 0; count--) {
            // No period ends before the evicted replica is back.
            Duration period = freeze.plusMillis(random.nextInt(8_000, 20_000));
            String name = "random-" + periods.size();
            periods.put(acquireLock(name, period), period);
            keys.putKey(name, period);
            cluster.runFor(Duration.ofMillis(random.nextInt(100)));
          }
        };
    startPeriods.run();
    freezeMembers(freeze);
    // They could replace the primary, whose successor has no sample from before the freeze.
    cluster.getManagers().forEach(SimulatedHost::kill);
    startPeriods.run();
    cluster.runFor(Duration.ofMillis(random.nextInt(2_000)));
    cluster.healNetwork();
    startPeriods.run();

    keys.assertAllExpireOnTime();
    cluster.runUntil(() -> timeline.getExpiredLeaseIds().size() == periods.size());
    periods.forEach(timeline::assertExpiredOnTime);
  }

  private List<ScanRow> scanKeys(String prefix) {
    Operation scan = new Operation.Scan(toBytes(prefix), new byte[0], 10);
    return ((Result.KeyPage)
            cluster.awaitResult(OperationClient.of(client).submitOperation(0, scan, null)))
        .rows();
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private Result submitOperation(Operation operation) {
    return cluster.awaitResult(OperationClient.of(client).submitOperation(operation, null));
  }

  private Lock acquireLock(String name) {
    return acquireLock(name, PERIOD);
  }

  private Lock acquireLock(String name, Duration period) {
    return cluster.awaitResult(
        client.acquireLockAsync(name, LockOptions.ttl(period).withoutRenewal()));
  }

  private void freezeMembers() {
    freezeMembers(FREEZE);
  }

  private void freezeMembers(Duration duration) {
    commitWrite();
    List<SimulatedNode> members = List.of(nodeA, nodeB);
    cluster.partitionNetwork(members, List.of(nodeC));
    evictNodeC().remove();
    commitWrite();
    members.forEach(SimulatedNode::freeze);
    cluster.runFor(duration);
    members.forEach(SimulatedNode::unfreeze);
    commitWrite();
    assertThat(cluster.getPrimary(0)).isEqualTo(nodeA);
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
