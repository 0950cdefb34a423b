package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.link.RedundancyClient;
import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.manager.proto.RedundancyRequest;
import io.tenure.core.manager.proto.StoredLogs;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * R16: a node with a bad sector is rebuilt only if its peers have the promised history. At feature
 * level 2 one of them must have deleted none of the node's.
 */
class RedundancyCheckTest {
  private static final Duration RETENTION = Duration.ofSeconds(80);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.featureLevel = ClusterMode.PREVIOUS_FEATURE_LEVEL;
            spec.nodeSettings.retention = RETENTION;
            spec.nodeSettings.retentionBytes = 1L << 30;
            spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
          });
  private final NodeSettings settings = cluster.getSpec().nodeSettings;
  private final SimulatedNode node = cluster.getSecondaries(0).getFirst();

  @Test
  void confirmsUnlessNodeHasLongerRetention() {
    writeKeysAndStopNode();
    assertThat(getRefusal(RETENTION)).isEmpty();
    assertThat(getRefusal(RETENTION.dividedBy(2))).isEmpty();
    assertThat(getRefusal(RETENTION.multipliedBy(2))).contains("feed history");
  }

  @Test
  void refusesForOneRetentionAfterSizeLimitWasRaised() {
    settings.retentionBytes = 1024;
    writeKeysAndStopNode();
    settings.retentionBytes = 0;
    assertRefusalEndsAfterRetention();
  }

  @Test
  void refusesForOneRetentionAfterRetentionWasRaised() {
    settings.retention = Duration.ofSeconds(2);
    writeKeysAndStopNode();
    settings.retention = RETENTION;
    assertRefusalEndsAfterRetention();
  }

  @Test
  void confirmsOnceFloorFollowsSizeLimitOfPeers() {
    cluster.awaitResult(cluster.getOperator().finalizeUpgrade());
    settings.retentionBytes = 1024;

    writeKeysAndStopNode();

    assertThat(cluster.getCommittedLog(0).getFloorIndex()).isGreaterThan(1);
    assertThat(getRefusal(RETENTION)).isEmpty();
  }

  @Test
  void refusesWhilePeersLackHistoryAboveFloor() throws IOException {
    createGapOnPeers();

    assertThat(getRefusal(RETENTION)).contains("feed history");

    cluster.awaitResult(cluster.getOperator().declareHistoryLost(0));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getRefusal(RETENTION)).isEmpty();
  }

  @Test
  void confirmsDuringGapUnlessNodeHasRecordsBeforeIt() throws IOException {
    createGapOnPeers();
    long firstIndex = cluster.getPrimary(0).getFirstRetainedIndex(0);

    assertThat(getRefusal(Map.of())).isEmpty();
    assertThat(getRefusal(Map.of(0, firstIndex))).isEmpty();
    assertThat(getRefusal(Map.of(0, firstIndex - 1))).contains("feed history");
  }

  private void createGapOnPeers() throws IOException {
    cluster.awaitResult(cluster.getOperator().finalizeUpgrade());
    writeKeysAndStopNode();
    List<SimulatedNode> peers = cluster.getNodes().stream().filter(SimulatedNode::isAlive).toList();
    for (SimulatedNode peer : peers) {
      peer.kill();
      peer.getMachine().getDirectory("journal").deleteFile("archive-0000000001");
    }
    peers.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertRefusalEndsAfterRetention() {
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getRefusal(RETENTION)).contains("feed history");
    cluster.runFor(RETENTION);
    assertThat(getRefusal(RETENTION)).isEmpty();
  }

  private void writeKeysAndStopNode() {
    TenureClient client = cluster.connectClient().getApi();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 100; index++) {
      byte[] value = new byte[2_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key-" + index, value));
    }
    node.kill();
    cluster.runFor(Duration.ofSeconds(10));
  }

  private String getRefusal(Duration retention) {
    return getRefusal(RedundancyRequest.newBuilder().setRetentionMillis(retention.toMillis()));
  }

  private String getRefusal(Map<Integer, Long> intactIndexes) {
    return getRefusal(
        RedundancyRequest.newBuilder()
            .setStoredLogs(StoredLogs.newBuilder().putAllIntactIndexesByPartition(intactIndexes)));
  }

  private String getRefusal(RedundancyRequest.Builder builder) {
    RedundancyRequest request = builder.setNodeName(node.getName()).build();
    SimulatedProcess process = node.getMachine().startProcess("probe");
    NodeContext context =
        new NodeContext(
            Hello.ANY_CLUSTER,
            settings,
            process.getEventLoop(),
            process.getNetwork(),
            process,
            new Counters());
    CompletableFuture<RedundancyReply> reply = new CompletableFuture<>();
    process
        .getEventLoop()
        .execute(
            () ->
                new RedundancyClient(context, cluster.getManagerAddresses(), request)
                    .sendRequest(reply::complete));
    String refusal = cluster.awaitResult(reply).getRefusal();
    process.kill();
    return refusal;
  }
}
