package io.tenure.kafka;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.client.TenureClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExactlyOnceTest {
  private static final int WRITES_PER_ROUND = 100;

  @TempDir Path directory;

  @Test
  void deliversEachAcknowledgedWriteOnceThroughKilledTasksAndAFailover() throws Exception {
    try (LocalCluster tenure =
            LocalCluster.open(
                directory,
                ClusterLayout.createOnFreePorts(3, 1, 130),
                Map.of(),
                List.of(),
                /* secure= */ true);
        ConnectFixture connect = new ConnectFixture(2);
        TopicAudit audit = new TopicAudit(connect.getCluster().kafka())) {
      tenure.start();
      try (TenureClient client =
          TenureClient.connect(tenure.createClientOptions().callTimeout(Duration.ofSeconds(30)))) {
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Long> writeCount =
            CompletableFuture.supplyAsync(
                () -> writeKeys(client, stopped), Thread.ofPlatform().daemon()::start);
        try {
          connect.startConnector(tenure, 2);
          for (Runnable fault :
              List.<Runnable>of(
                  connect::killTask,
                  tenure.getNodes().getFirst()::kill,
                  connect::createZombieTask,
                  () -> connect.setTaskCount(3),
                  connect.getCluster()::removeWorker,
                  connect::killTask)) {
            long changeCount = audit.getChangeCount();
            waitUntil(() -> audit.getChangeCount() >= changeCount + 5 * WRITES_PER_ROUND);
            connect.waitUntilRunning();
            fault.run();
          }
        } finally {
          stopped.set(true);
        }
        long expectedCount = writeCount.join();

        assertThat(audit.assertExactlyOnce(client)).isEqualTo(expectedCount);
      }
    }
  }

  /** Returns the count of acknowledged puts. */
  private static long writeKeys(TenureClient client, AtomicBoolean stopped) {
    long count = 0;
    for (; !stopped.get(); count += WRITES_PER_ROUND) {
      String value = Long.toString(count);
      CompletableFuture.allOf(
              IntStream.range(0, WRITES_PER_ROUND)
                  .mapToObj(index -> client.putAsync("key/" + (index * index) % 257, value))
                  .toArray(CompletableFuture[]::new))
          .join();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
    return count;
  }
}
