package io.tenure.client.internal.keys;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.BatchException;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Asynchronous batches, and the writes that follow them (R22). */
class BatchTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();
  private final String key = cluster.getKey(0);

  @Test
  void completesBatchThatOutlastsTheCallTimeoutAlthoughAWriteFollowsIt() {
    CompletableFuture<Map<String, Long>> batch = client.putAllAsync(createValues(8000, 0, key));
    CompletableFuture<Long> put = client.putAsync(key, "later");

    // The node answers 1,000 calls per second, and the call timeout is 5 s.
    for (int answeredCount = 0; !batch.isDone(); ) {
      cluster.simulation.runFor(ofMillis(100));
      int endIndex = Math.min(answeredCount + 100, cluster.attempts.size());
      for (; answeredCount < endIndex; answeredCount++) {
        cluster.attempts.get(answeredCount).sendResult(new Result.Written(1, 0));
      }
    }

    assertThat(batch.join()).hasSize(8000);
    assertThat(cluster.awaitFailure(put)).isInstanceOf(UnavailableException.class);
    assertThat(cluster.attempts).hasSize(8000);
  }

  @Test
  void sendsInterleavedBatchesAndWritesInOrderInEachPartition() {
    cluster.script = attempt -> new Result.Written(1, 0);
    String otherKey = cluster.getKey(1);
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (int step = 0; step < 12; step += 2) {
      futures.add(client.putAllAsync(createValues(3000, step, key, otherKey)));
      futures.add(client.putAsync(step % 6 == 4 ? otherKey : key, new byte[] {(byte) (step + 1)}));
    }
    futures.forEach(cluster::await);

    assertThat(cluster.attempts).hasSize(6 * 3001);
    for (int partition : List.of(0, 1)) {
      assertThat(
              cluster.attempts.stream()
                  .filter(attempt -> attempt.request().partition() == partition)
                  .map(attempt -> ((Mutation.Put) attempt.getOperation()).value()[0])
                  .toList())
          .isSorted();
    }
  }

  @Test
  void sendsWriteThatFollowsAFailedBatch() {
    cluster.script =
        attempt ->
            cluster.attempts.size() == 10
                ? new Result.Failure(ErrorCode.NOT_AUTHORIZED, "refused")
                : new Result.Written(1, 0);
    CompletableFuture<Map<String, Long>> batch = client.putAllAsync(createValues(5000, 0, key));
    CompletableFuture<Long> put = client.putAsync(key, "later");

    assertThat(cluster.awaitFailure(batch)).isInstanceOf(BatchException.class);
    assertThat(cluster.await(put)).isOne();
  }

  @Test
  void failsQueuedBatchesAfterOneTimeoutWithoutProgress() {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (int step = 0; step < 4; step++) {
      futures.add(client.putAllAsync(createValues(2000, step, key)));
      futures.add(client.deletePrefixAsync(key));
    }
    cluster.simulation.runFor(Duration.ofSeconds(6)); // The call timeout is 5 s.
    assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void failsWriteThatFollowsABatchOnClose() {
    CompletableFuture<Map<String, Long>> batch = client.putAllAsync(createValues(5000, 0, key));
    CompletableFuture<Long> put = client.putAsync(key, "later");
    cluster.await(client.closeAsync());

    assertThat(cluster.awaitFailure(batch)).isInstanceOf(BatchException.class);
    assertThat(cluster.awaitFailure(put)).hasMessageContaining("closed");
  }

  private static Map<String, byte[]> createValues(int count, int value, String... hashTags) {
    Map<String, byte[]> values = new LinkedHashMap<>();
    IntStream.range(0, count)
        .forEach(
            index ->
                values.put(hashTags[index % hashTags.length] + index, new byte[] {(byte) value}));
    return values;
  }
}
