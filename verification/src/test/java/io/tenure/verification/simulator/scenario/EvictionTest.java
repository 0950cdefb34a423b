package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which slow replica is evicted, with production timeouts. */
class EvictionTest {

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedNode secondary = cluster.getSecondaries(0).getFirst();

  @Test
  void evictsPausedSecondary() {
    secondary.pause();
    assertWriteEvictsSecondary();
    secondary.resume();
    cluster.awaitHealthy();
  }

  @Test
  void evictsSecondaryThatAnswersHeartbeatsButCannotSync() {
    secondary.getDisk().setSyncStuck(true);
    FrameRules.Rule pongs =
        cluster
            .getFrameRules()
            .countFrames(FrameRules.selectFrames(secondary, primary, FrameTypes.PONG));
    assertWriteEvictsSecondary();
    assertThat(pongs.hasMatched()).isTrue();
    assertThat(secondary.findInfo().up()).isTrue();
    secondary.getDisk().setSyncStuck(false);
    cluster.awaitHealthy();
  }

  @Test
  void keepsSecondaryThatWorksThroughBacklog() {
    raiseSecondaryDelay();
    writeWithSecondaryDelay(0, 100);
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
  }

  @Test
  void evictsSecondaryThatStaysBehindDespiteProgress() {
    raiseSecondaryDelay();
    writeWithSecondaryDelay(500, 500);
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isPositive();
  }

  @Test
  void readmitsSecondaryOnlyOnceItIsPrompt() {
    secondary.pause();
    assertWriteEvictsSecondary();
    secondary.resume();

    writeWithSecondaryDelay(50, 1000);
    assertThat(cluster.getCount(Counters.Event.JOINS_PROPOSED)).isZero();

    writeWithSecondaryDelay(0, 300);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void toleratesSlowSyncAfterThoseOfAllNodes() {
    writeWithSecondaryDelay(0, 10);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setSyncStuck(true);
      writeWithSecondaryDelay(0, 23);
      node.getDisk().setSyncStuck(false);
      writeWithSecondaryDelay(0, 10);
    }

    secondary.getDisk().setSyncStuck(true);
    CompletableFuture<Long> write = client.putAsync("key", "value");
    cluster.runFor(Duration.ofMillis(320));
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
    cluster.runFor(Duration.ofMillis(250));

    assertThat(write).isCompleted();
  }

  @Test
  void evictsPausedSecondaryAfterLargeWrites() {
    writeLargeValues();

    secondary.pause();
    assertWriteEvictsSecondary();
  }

  @Test
  void evictsSecondaryWhoseEventLoopDelaysItsSyncs() {
    for (int round = 0; round < 60; round++) {
      var _ = client.putAsync("key", "value");
      cluster.getSimulation().runUntil(this::hasUnsyncedRecord, Duration.ofSeconds(1));
      secondary.pause();
      cluster.runFor(Duration.ofMillis(120));
      secondary.resume();
      cluster.runFor(Duration.ofMillis(2));
    }

    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isOne();
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(secondary.getMember());
  }

  @Test
  void keepsLightlyLoadedSecondaryThatHasRecoveredFromStuckSync() {
    SimulatedCluster idleCluster = SimulatedCluster.startCluster(1);
    TenureClient writer = idleCluster.connectClient().getApi();
    SimulatedNode secondary = idleCluster.getSecondaries(0).getFirst();
    secondary.getDisk().setSyncStuck(true);
    idleCluster.awaitResult(writer.putAsync("key", "value"));
    idleCluster.runFor(Duration.ofMinutes(2));
    secondary.getDisk().setSyncStuck(false);
    idleCluster.awaitHealthy();
    long epoch = idleCluster.getConfig(0).epoch();

    for (int count = 0; count < 10; count++) {
      idleCluster.awaitResult(writer.putAsync("key", "value"));
      idleCluster.runFor(Duration.ofSeconds(3));
    }

    assertThat(idleCluster.getConfig(0).epoch()).isEqualTo(epoch);
  }

  @Test
  void rebuildsReplicasOfRunningNodeThatCannotRejoin() {
    SimulatedCluster largerCluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = 5;
              spec.partitionCount = 16;
              spec.managerSettings.rebuildDelay = Duration.ofSeconds(10);
            });
    TenureClient writer = largerCluster.connectClient().getApi();
    SimulatedNode stuckNode = largerCluster.getSecondaries(0).getFirst();
    stuckNode.getDisk().setSyncStuck(true);
    for (int second = 0; second < 80; second++) {
      for (int key = 0; key < 64; key++) {
        largerCluster.awaitResult(writer.putAsync("key-" + key, "value"));
      }
      largerCluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(stuckNode.findInfo().up()).isTrue();
    for (int partition = 0; partition < 16; partition++) {
      assertThat(largerCluster.getConfig(partition).inSync())
          .hasSize(3)
          .doesNotContain(stuckNode.getMember());
    }

    stuckNode.getDisk().setSyncStuck(false);
    largerCluster.runFor(Duration.ofSeconds(90));
    assertThat(IntStream.range(0, 16).mapToObj(largerCluster::getConfig))
        .filteredOn(config -> config.inSync().contains(stuckNode.getMember()))
        .hasSizeGreaterThan(7);
  }

  @Test
  void rebuildsOnNodeThatCouldNotRejoinEarlier() {
    SimulatedCluster largerCluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = 4;
              spec.managerSettings.rebuildDelay = Duration.ofSeconds(2);
            });
    SimulatedNode stuckNode = largerCluster.getSecondaries(0).getFirst();
    stuckNode.getDisk().setSyncStuck(true);
    largerCluster.awaitResult(largerCluster.connectClient().getApi().putAsync("key", "value"));
    largerCluster.runUntil(
        () -> !largerCluster.getConfig(0).assigned().contains(stuckNode.getNodeId()));
    stuckNode.getDisk().setSyncStuck(false);
    largerCluster.getSecondaries(0).getFirst().losePower();
    largerCluster.runFor(Duration.ofSeconds(60));
    assertThat(largerCluster.getConfig(0).inSync()).hasSize(3).contains(stuckNode.getMember());
  }

  @Test
  void evictsNobodyForStallsOf100Milliseconds() {
    PartitionConfig expected = cluster.getConfig(0);
    for (SimulatedNode node : cluster.getNodes()) {
      stallWrite(node::pause, node::resume);
      stallWrite(() -> node.getDisk().setSyncStuck(true), () -> node.getDisk().setSyncStuck(false));
    }
    assertThat(cluster.getConfig(0)).isEqualTo(expected);
  }

  @Test
  void evictsNobodyAndExpiresNoLeaseWhenPrimaryCannotSync() {
    LeaseTimeline leases = LeaseTimeline.observeLeases(cluster);
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync("lock", LockOptions.ttl(Duration.ofSeconds(3))));
    List<Member> secondaries =
        cluster.getSecondaries(0).stream().map(SimulatedNode::getMember).toList();
    BooleanSupplier isSecondaryEvicted =
        () -> !cluster.getConfig(0).inSync().containsAll(secondaries);

    primary.getDisk().setSyncStuck(true);
    CompletableFuture<Long> write = client.putAsync("key", "value");
    assertThat(cluster.getSimulation().tryRunUntil(isSecondaryEvicted, Duration.ofSeconds(10)))
        .isFalse();
    assertThat(write).as("write after the handover").isCompleted();
    assertThat(primary.getLog(0).getDurableIndex()).isLessThan(write.join());
    primary.getDisk().setSyncStuck(false);
    assertThat(cluster.getSimulation().tryRunUntil(isSecondaryEvicted, Duration.ofSeconds(10)))
        .isFalse();

    assertThat(primary.getCounters().getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
    assertThat(leases.getExpiredLeaseIds()).isEmpty();
    assertThat(lock.isHeld()).isTrue();
    cluster.awaitHealthy();
  }

  private boolean hasUnsyncedRecord() {
    return secondary.getLog(0).getDurableIndex() < secondary.getLog(0).getLastIndex();
  }

  private void writeLargeValues() {
    for (int i = 0; i < 144; i++) {
      cluster.awaitResult(client.putAsync("key", new byte[1 << 20]));
    }
  }

  /** Raises the delay to 500 ms in steps, so that acknowledgements never stop. */
  private void raiseSecondaryDelay() {
    for (int delayMillis = 50; delayMillis <= 500; delayMillis += 50) {
      writeWithSecondaryDelay(delayMillis, 5);
    }
  }

  private void writeWithSecondaryDelay(int delayMillis, int writeCount) {
    cluster
        .getNetwork()
        .setExtraDelay(
            primary.getMachine(), secondary.getMachine(), Duration.ofMillis(delayMillis));
    for (int i = 0; i < writeCount; i++) {
      var _ = client.putAsync("key", "value");
      cluster.runFor(Duration.ofMillis(10));
    }
  }

  private void assertWriteEvictsSecondary() {
    long startNanos = cluster.getNanos();
    cluster.awaitResult(client.putAsync("key", "value"));
    Duration timeout = cluster.getSpec().nodeSettings.replicaTimeout;
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos))
        .as("write latency")
        .isBetween(timeout, timeout.plusMillis(100));
    assertThat(cluster.getConfig(0).inSync()).hasSize(2).doesNotContain(secondary.getMember());
    assertThat(cluster.getConfig(0).primaryEpoch()).isOne();
  }

  private void stallWrite(Runnable fault, Runnable repair) {
    fault.run();
    CompletableFuture<Long> write = client.putAsync("key", "value");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(write).isNotDone();
    repair.run();
    cluster.runFor(Duration.ofMillis(20));
    assertThat(write).isCompleted();
    cluster.runFor(Duration.ofSeconds(3));
  }
}
