package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot waits for an unavailable partition while the others continue. */
class SnapshotOutageTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 256);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final List<String> readKeys = new ArrayList<>();

  @Test
  void deliversTheRowsOfAvailablePartitionsWithinSeconds() {
    List<String> keys = IntStream.range(0, 500).mapToObj(index -> "order/" + index).toList();
    keys.stream().map(key -> client.putAsync(key, "")).toList().forEach(cluster::awaitResult);
    FeedCursor start;
    try (FeedReader reader =
        cluster.awaitResult(client.openFeedAsync(FeedOptions.fromSnapshot()))) {
      start = reader.cursor();
    }
    SimulatedNode silentNode = cluster.getPrimary(0);
    FrameRules rules = cluster.getFrameRules();
    rules.holdFrames(FrameRules.selectFrames(silentNode, host, FrameTypes.RESPONSE));
    rules.blockForwarding();
    FeedReader reader = cluster.awaitResult(client.openFeedAsync(FeedOptions.from(start)));

    pollFor(reader, 5);
    assertThat(readKeys)
        .containsAll(
            keys.stream()
                .filter(key -> !cluster.getPrimary(client.getPartition(key)).equals(silentNode))
                .toList());
    rules.removeRules();
    pollFor(reader, 10);
    assertThat(readKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  private void pollFor(FeedReader reader, int seconds) {
    long endNanos = cluster.getNanos() + seconds * 1_000_000_000L;
    while (cluster.getNanos() < endNanos) {
      cluster
          .awaitResult(reader.pollAsync(ofMillis(100)))
          .ifPresent(batch -> batch.changes().forEach(change -> readKeys.add(change.key())));
    }
  }
}
