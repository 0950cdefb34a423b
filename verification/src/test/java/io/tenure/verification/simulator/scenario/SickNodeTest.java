package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node that runs but is slow, unstable, full or cut off loses its roles, and regains them later.
 */
class SickNodeTest {
  private static final int PARTITION_COUNT = 8;
  private static final Duration WRITE_INTERVAL = ofMillis(50);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 4;
            spec.partitionCount = PARTITION_COUNT;
            spec.nodeSettings.diskReserveBytes = 2 << 20;
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode sickNode = cluster.getPrimary(0);
  private final List<String> keys =
      IntStream.range(0, PARTITION_COUNT).mapToObj(cluster::findHashTag).toList();

  @Test
  void movesPrimariesFromFullDiskWithoutRefusingPut() {
    sickNode.setFreeBytes(1 << 20);

    assertThat(measureLongestWrite(ofSeconds(20))).isLessThan(ofMillis(200));
    assertThat(countPrimaries(sickNode)).isZero();

    sickNode.setFreeBytes(1L << 40);
    cluster.runUntil(() -> countPrimaries(sickNode) > 0);
  }

  @Test
  void admitsSlowNodeWithoutRefusingPutWhereMemberIsFull() {
    SimulatedNode fullNode = cluster.getSecondaries(0).getFirst();
    sickNode.getDisk().setSyncLatency(ofMillis(40), ofMillis(60));
    measureLongestWrite(ofSeconds(10));
    assertThat(cluster.getConfig(0).inSync()).doesNotContain(sickNode.getMember());

    fullNode.setFreeBytes(1 << 20);
    measureLongestWrite(ofSeconds(10));

    assertThat(cluster.getConfig(0).inSync()).contains(sickNode.getMember());
    assertThat(countPrimaries(fullNode)).isZero();
  }

  @Test
  void refusesPutsOnceOnlyOneMemberHasSpace() {
    sickNode.setFreeBytes(1 << 20);
    cluster.getSecondaries(0).getFirst().setFreeBytes(1 << 20);
    cluster.runFor(ofSeconds(3));

    assertThatThrownBy(() -> cluster.awaitResult(client.putAsync(keys.getFirst(), "value")))
        .hasMessageContaining("disk");
    cluster.awaitResult(client.deleteAsync(keys.getFirst()));
  }

  @Test
  void evictsNodeWithSlowNetworkUntilItRecovers() {
    cluster.getNodes().forEach(peer -> setDelay(sickNode, peer, ofMillis(40)));
    measureLongestWrite(ofSeconds(6));
    long joinCount = cluster.getCount(Counters.Event.JOINS_PROPOSED);

    assertThat(measureLongestWrite(ofSeconds(20))).isLessThan(ofMillis(20));
    assertThat(sickNode.findInfo().suppressed()).isTrue();
    assertThat(cluster.getCount(Counters.Event.JOINS_PROPOSED)).isEqualTo(joinCount);

    cluster.getNodes().forEach(peer -> setDelay(sickNode, peer, Duration.ZERO));
    cluster.runUntil(cluster::isHealthy, ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 300, 700})
  void keepsHealthySecondariesOfNodeWhoseLinksAreAllDelayed(int delayMillis) {
    measureLongestWrite(ofSeconds(2));
    List<SimulatedNode> others = new ArrayList<>(cluster.getNodes());
    others.remove(sickNode);
    for (int index = 0; index < others.size(); index++) {
      Duration delay = ofMillis(delayMillis + 150L * index);
      setDelay(sickNode, others.get(index), delay);
      setDelay(others.get(index), sickNode, delay);
    }

    measureLongestWrite(ofSeconds(8));

    assertThat(sickNode.getCounters().getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
    assertThat(countPrimaries(sickNode)).isZero();
  }

  @Test
  void evictsAcrossOneSlowLink() {
    setDelay(sickNode, cluster.getSecondaries(0).getFirst(), ofMillis(40));
    measureLongestWrite(ofSeconds(6));

    assertThat(measureLongestWrite(ofSeconds(20))).isLessThan(ofMillis(20));
  }

  @Test
  void evictsNodeWithSlowDisk() {
    sickNode.getDisk().setSyncLatency(ofMillis(40), ofMillis(60));
    measureLongestWrite(ofSeconds(6));

    assertThat(measureLongestWrite(ofSeconds(10))).isLessThan(ofMillis(20));
  }

  @Test
  void evictsNobodyWhenEveryDiskIsSlow() {
    cluster.getNodes().forEach(node -> node.getDisk().setSyncLatency(ofMillis(30), ofMillis(60)));

    measureLongestWrite(ofSeconds(10));
    for (int count = 0; count < 100; count++) {
      cluster.awaitResult(client.putAsync(keys.getFirst(), "one partition is busy"));
    }

    assertThat(listConfigs()).allMatch(config -> config.epoch() == 1);
  }

  @Test
  void keepsStutteringNodeOutUntilItIsStable() {
    stutter(2);
    long joinCount = cluster.getCount(Counters.Event.JOINS_PROPOSED);

    assertThat(stutter(8)).isLessThan(ofMillis(20));
    assertThat(cluster.getCount(Counters.Event.JOINS_PROPOSED)).isEqualTo(joinCount);

    cluster.runUntil(cluster::isHealthy, ofSeconds(125));
  }

  @Test
  void admitsSuppressedNodeAtOnceWhereFloorNeedsIt() {
    stutter(2);
    assertThat(sickNode.findInfo().suppressed()).isTrue();

    cluster.getSecondaries(0).getFirst().kill();

    assertThat(measureLongestWrite(ofSeconds(1))).isLessThan(ofMillis(500));
    assertThat(cluster.getConfig(0).inSync()).contains(sickNode.getMember());
  }

  @Test
  void admitsSuppressedNodeAfterItsRestart() {
    stutter(2);

    sickNode.kill();
    sickNode.start();
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void servesThroughSlowSyncOfPrimaryThatIsCutOffFromManagers() {
    cluster.runFor(ofSeconds(5));
    cluster.partitionNetwork(List.of(sickNode), cluster.getManagers());
    sickNode.getDisk().setSyncStuck(true);
    cluster.getSimulation().schedule(ofSeconds(1), () -> sickNode.getDisk().setSyncStuck(false));

    assertThat(measureLongestWrite(ofSeconds(5))).isLessThan(ofSeconds(2));
    assertThat(countPrimaries(sickNode)).isZero();
  }

  @Test
  void servesThroughHungSecondaryOfPrimaryThatIsCutOffFromManagers() {
    cluster.runFor(ofSeconds(5));
    cluster.partitionNetwork(List.of(sickNode), cluster.getManagers());
    cluster.runFor(ofSeconds(3));
    cluster.getSecondaries(0).stream()
        .filter(node -> node != sickNode)
        .findFirst()
        .orElseThrow()
        .getDisk()
        .setSyncStuck(true);

    assertThat(measureLongestWrite(ofSeconds(5))).isLessThan(ofSeconds(2));
  }

  @Test
  void servesAfterSlowSyncWhileEveryManagerIsDown() {
    cluster.getManagers().forEach(manager -> manager.kill());
    sickNode.getDisk().setSyncStuck(true);
    cluster.getSimulation().schedule(ofSeconds(1), () -> sickNode.getDisk().setSyncStuck(false));

    assertThat(measureLongestWrite(ofSeconds(5))).isLessThan(ofMillis(1200));
  }

  /** Pauses the node for 900 ms every 4 s, and returns the longest write. */
  private Duration stutter(int pauseCount) {
    for (int index = 0; index < pauseCount; index++) {
      cluster.getSimulation().schedule(ofSeconds(4L * index), sickNode::pause);
      cluster.getSimulation().schedule(ofSeconds(4L * index).plusMillis(900), sickNode::resume);
    }
    return measureLongestWrite(ofSeconds(4L * pauseCount));
  }

  private void setDelay(SimulatedNode source, SimulatedNode target, Duration delay) {
    cluster.getNetwork().setExtraDelay(source.getMachine(), target.getMachine(), delay);
  }

  /** Writes to every partition for {@code duration}. Every write must succeed. */
  private Duration measureLongestWrite(Duration duration) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
      long startNanos = cluster.getNanos();
      for (String key : keys) {
        latencies.add(
            client.putAsync(key, "value").thenApply(_ -> cluster.getNanos() - startNanos));
      }
      cluster.runFor(WRITE_INTERVAL);
    }
    return Duration.ofNanos(latencies.stream().mapToLong(cluster::awaitResult).max().orElseThrow());
  }

  private long countPrimaries(SimulatedNode node) {
    return listConfigs().stream()
        .filter(config -> config.primary().nodeId() == node.getNodeId())
        .count();
  }

  private List<PartitionConfig> listConfigs() {
    return IntStream.range(0, PARTITION_COUNT).mapToObj(cluster::getConfig).toList();
  }
}
