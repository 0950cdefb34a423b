package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R11, R19: A returns on a copy whose uncommitted records have a time that the others missed. */
class OldDiskTailClockTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(30);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLeaseWhenCopyOfDeposedPrimaryReturns(boolean restartsAgain) {
    SimulatedServer.Backup copy = copyPrimaryAfterFreezeOfOthers();
    cluster.runUntil(() -> getConfig().inSync().size() == 2 && cluster.isServing(0));
    startNodes(nodeA);
    cluster.awaitHealthy();
    cluster.runFor(Duration.ofSeconds(3));
    TenureClient holder = cluster.connectClient().getApi();
    cluster.awaitResult(holder.acquireLockAsync("lock", LockOptions.ttl(PERIOD).withoutRenewal()));
    long grantNanos = cluster.getNanos();

    cluster.getNodes().forEach(SimulatedNode::kill);
    copy.restoreDisk();
    startNodes(nodeA);
    if (restartsAgain) {
      cluster.runFor(Duration.ofSeconds(1));
      nodeA.kill();
      startNodes(nodeA);
    }
    // A answers before the epoch starts.
    cluster
        .getNetwork()
        .setExtraDelay(nodeB.getMachine(), nodeC.getMachine(), Duration.ofMillis(100));
    cluster
        .getNetwork()
        .setExtraDelay(nodeC.getMachine(), nodeB.getMachine(), Duration.ofMillis(100));
    startNodes(nodeB, nodeC);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(PERIOD.minusMillis(100), PERIOD.plusMillis(600));
  }

  private SimulatedServer.Backup copyPrimaryAfterFreezeOfOthers() {
    commitWrite();
    SimulatedClient writer = cluster.connectClient();
    cluster.awaitResult(writer.getApi().putAsync("key", "value"));
    cluster.runFor(Duration.ofSeconds(2));
    List<SimulatedHost> hosts = new ArrayList<>(List.of(nodeB, nodeC));
    hosts.addAll(cluster.getManagers());
    FrameRules.Rule lostAppends =
        rules.dropFrames(
            frame ->
                frame.type() == FrameTypes.APPEND && frame.source().equals(nodeA.getMachine()));
    hosts.forEach(SimulatedHost::freeze);
    cluster.runFor(PERIOD);
    long lastIndex = nodeA.getLog(0).getLastIndex() + 30;
    for (int count = 0; count < 30; count++) {
      var _ = writer.getApi().putAsync("uncommitted-" + count, "value");
    }
    awaitSync(nodeA, lastIndex);
    writer.kill();
    nodeA.kill();
    SimulatedServer.Backup copy = nodeA.takeBackup();
    hosts.forEach(SimulatedHost::unfreeze);
    cluster.runFor(Duration.ofSeconds(1));
    lostAppends.remove();
    return copy;
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
