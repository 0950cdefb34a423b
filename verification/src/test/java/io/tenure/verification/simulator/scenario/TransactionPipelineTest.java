package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.client.TransactionResult;
import io.tenure.protocol.Limits;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bound on a client's stored values slows its pipeline, and fails no call. */
class TransactionPipelineTest {
  @Test
  void commitsPipelineOfLargeGetsInOrder() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    TenureClient client = cluster.connectClient().getApi();
    cluster.awaitResult(client.putAsync("{t}/large", new byte[Limits.MAX_STORED_READ_BYTES]));
    List<CompletableFuture<TransactionResult>> calls =
        Stream.generate(
                () ->
                    client
                        .transaction()
                        .get("{t}/large")
                        .increment("{t}/count", 1)
                        .commitWithResultAsync())
            .limit(300)
            .toList();
    for (int index = 0; index < calls.size(); index++) {
      assertThat(cluster.awaitResult(calls.get(index)).counters())
          .containsEntry("{t}/count", index + 1L);
    }
  }
}
