package io.tenure.verification.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.ClientOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.ClusterExtension;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(60)
class InlineCallbacksTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(3, 4, Map.of(), /* secure= */ false);

  private final TenureClient other = TenureClient.connect(CLUSTER.getCluster().getEndpoints());
  private final TenureClient client =
      TenureClient.connect(
          ClientOptions.endpoints(CLUSTER.getCluster().getEndpoints()).inlineCallbacks(true));

  @AfterEach
  void closeClients() {
    client.close();
    other.close();
  }

  @Test
  void runsContinuationsOnAnEventLoopOfItsOwn() {
    assertThat(runInContinuation("thread", () -> Thread.currentThread().getName()))
        .startsWith("tenure-inline-");
  }

  @Test
  void refusesABlockingCallInAContinuation() {
    assertThatThrownBy(() -> runInContinuation("blocking", () -> client.get("key")))
        .hasCauseInstanceOf(IllegalStateException.class)
        .hasMessageContaining("inlineCallbacks");
    assertThat(client.get("key")).isEmpty();
  }

  /** The grant comes only after the continuation is attached. */
  private <T> T runInContinuation(String lockName, Supplier<T> action) {
    Lock lock = other.acquireLock(lockName);
    CompletableFuture<T> result =
        client
            .acquireLockAsync(lockName, LockOptions.defaults().waitUpTo(Duration.ofSeconds(30)))
            .thenApply(_ -> action.get());
    lock.release();
    return result.join();
  }
}
