package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The partitions of one primary node share each link to a peer. */
class SaturatedLinkTest {
  private static final int PARTITION_COUNT = 12;

  @Test
  void sendsRecordsOfEveryPartitionDuringBacklogOfAnother() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);
    TenureClient client = cluster.connectClient().getApi();
    SimulatedNode primary = cluster.getPrimary(0);
    List<String> keys =
        IntStream.range(0, PARTITION_COUNT)
            .filter(partition -> cluster.getPrimary(partition) == primary)
            .mapToObj(cluster::findHashTag)
            .toList();
    assertThat(keys).hasSizeGreaterThan(1);
    for (SimulatedNode secondary : cluster.getSecondaries(0)) {
      cluster
          .getNetwork()
          .setExtraDelay(primary.getMachine(), secondary.getMachine(), Duration.ofMillis(20));
    }

    for (String busyKey : List.of(keys.getFirst(), keys.getLast())) {
      List<CompletableFuture<Long>> largeWrites =
          IntStream.range(0, 40)
              .mapToObj(_ -> client.putAsync(busyKey, new byte[1 << 20]))
              .toList();
      for (String key : keys) {
        if (!key.equals(busyKey)) {
          cluster.awaitResult(client.putAsync(key, "value"));
          break;
        }
      }
      assertThat(largeWrites.getLast()).isNotDone();
      cluster.awaitResult(largeWrites.getLast());
    }
  }
}
