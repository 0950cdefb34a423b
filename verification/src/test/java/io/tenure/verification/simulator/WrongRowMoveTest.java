package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.FrameTypes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves never replace the intact replicas by copies of a wrong row that has a valid checksum. */
class WrongRowMoveTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.retentionBytes = 1024;
            spec.nodeSettings.scrubInterval = Duration.ofDays(300);
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final List<SimulatedNode> secondaries = cluster.getSecondaries(0);

  @Test
  void repairsWrongPrimaryBeforeBothSecondariesMove() {
    revertRowOfPrimary();

    for (SimulatedNode secondary : secondaries) {
      startDrain(secondary);
      awaitMove(secondary);
    }

    // A restart empties the row caches.
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(cluster.awaitResult(client.getAsync("key")).orElseThrow().value())
        .isEqualTo("new".getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void movesNoReplicaWhileScrubFindsNoMajority() {
    revertRowOfPrimary();
    SimulatedNode copy = secondaries.getFirst();
    copy.kill();
    copy.wipeDisk();
    copy.start();
    cluster.runFor(SETTLE_TIME);

    startDrain(secondaries.getLast());
    cluster.runFor(Duration.ofMinutes(20));

    assertThat(cluster.getConfig(0).inSync()).contains(secondaries.getLast().getMember());
    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isZero();
    assertThat(cluster.getCount(Counters.Event.SCRUB_MISMATCHES)).isBetween(1L, 3L);
  }

  @Test
  void repeatsScrubOfMoveAfterDigestIsLost() {
    FrameRules.Rule digests =
        cluster.getFrameRules().dropFrames(frame -> frame.type() == FrameTypes.DIGEST);
    startDrain(secondaries.getFirst());
    cluster.runUntil(digests::hasMatched);

    digests.remove();

    awaitMove(secondaries.getFirst());
  }

  /** Also writes so much that a new replica needs a snapshot. */
  private void revertRowOfPrimary() {
    cluster.awaitResult(client.putAsync("key", "old"));
    cluster.runFor(SETTLE_TIME);
    Runnable reversion = primary.prepareRowReversion("key");
    cluster.awaitResult(client.putAsync("key", "new"));
    for (int index = 0; index < 100; index++) {
      cluster.awaitResult(client.putAsync("key-" + index, new byte[2_000]));
    }
    cluster.runFor(SETTLE_TIME);
    reversion.run();
  }

  private void startDrain(SimulatedNode node) {
    cluster.addNode();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitResult(cluster.getOperator().setLifecycle(node, NodeLifecycle.DRAINING));
  }

  private void awaitMove(SimulatedNode source) {
    cluster.runUntil(() -> !cluster.getConfig(0).assigned().contains(source.getNodeId()));
    cluster.awaitHealthy();
  }
}
