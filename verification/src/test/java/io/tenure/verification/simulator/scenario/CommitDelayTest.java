package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus.CommitDelay;
import io.tenure.core.manager.proto.ManagerStatus.CommitDelay.Cause;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The status names what delays commits, although that is too little for an eviction. */
@ParameterizedClass
@ValueSource(ints = {3, 6})
class CommitDelayTest {
  private static final Duration WRITE_INTERVAL = ofMillis(20);

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final SimulatedNode node;
  private int writeCount;

  CommitDelayTest(int nodeCount) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = nodeCount;
              spec.partitionCount = 12;
            });
    client = cluster.connectClient().getApi();
    node = cluster.getPrimary(0);
  }

  @Test
  void namesStutteringNodeUntilItRecovers() {
    runWrites(20, () -> pauseNode(ofMillis(40)));

    assertDelay(Cause.EVENT_LOOP, node);
    assertThat(fetchDelays().getFirst().getDelayNanos()).isBetween(16_000_000L, 64_000_000L);

    runWrites(31);
    assertThat(fetchDelays()).isEmpty();
  }

  @Test
  void namesNoNodeForOnePause() {
    runWrites(10);
    pauseNode(ofMillis(200));
    runWrites(2);

    assertThat(fetchDelays()).isEmpty();
  }

  @Test
  void namesSlowDisk() {
    node.getDisk().setSyncLatency(ofMillis(12), ofMillis(14));
    runWrites(15);

    assertDelay(Cause.DISK, node);
  }

  @Test
  void namesNoNodeIfAllDisksAreSlow() {
    cluster.getNodes().forEach(each -> each.getDisk().setSyncLatency(ofMillis(12), ofMillis(14)));
    runWrites(15);

    assertThat(fetchDelays()).isEmpty();
  }

  @Test
  void namesSlowLink() {
    SimulatedNode peer = cluster.getSecondaries(0).getFirst();
    cluster.getNetwork().setExtraDelay(node.getMachine(), peer.getMachine(), ofMillis(14));
    runWrites(15);

    assertDelay(Cause.LINK, node, peer);
  }

  @Test
  void namesNodeWithSlowNetwork() {
    for (SimulatedNode peer : cluster.getNodes()) {
      cluster.getNetwork().setExtraDelay(node.getMachine(), peer.getMachine(), ofMillis(14));
    }
    runWrites(15);

    assertDelay(Cause.NETWORK, node);
  }

  private void pauseNode(Duration duration) {
    node.pause();
    cluster.runFor(duration);
    node.resume();
  }

  private void runWrites(int secondCount) {
    runWrites(secondCount, () -> {});
  }

  /** Runs {@code fault} twice a second. */
  private void runWrites(int secondCount, Runnable fault) {
    for (int index = 0; index < secondCount * 50; index++) {
      var _ = client.putAsync("key-" + writeCount++ % 100, "value");
      cluster.runFor(WRITE_INTERVAL);
      if (index % 25 == 0) {
        fault.run();
      }
    }
  }

  private void assertDelay(Cause expectedCause, SimulatedNode... expectedNodes) {
    assertThat(fetchDelays())
        .singleElement()
        .returns(expectedCause, CommitDelay::getCause)
        .returns(
            Arrays.stream(expectedNodes).map(SimulatedNode::getNodeId).sorted().toList(),
            CommitDelay::getNodeIdsList);
  }

  private List<CommitDelay> fetchDelays() {
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    return cluster
        .awaitResult(cluster.getOperator().sendRequest(request))
        .getStatus()
        .getCommitDelaysList();
  }
}
