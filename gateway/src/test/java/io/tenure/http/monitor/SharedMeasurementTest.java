package io.tenure.http.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SharedMeasurementTest {
  private final AtomicReference<CompletableFuture<String>> outcome =
      new AtomicReference<>(CompletableFuture.completedFuture("first"));
  private final SharedMeasurement<String> measurement =
      new SharedMeasurement<>(() -> outcome.get().join(), Duration.ZERO);

  @Test
  void returnsLastResultWhileMeasuringAndNoneAfterFailure() throws InterruptedException {
    assertThat(measurement.getMeasurement().join()).isEqualTo("first");
    outcome.set(new CompletableFuture<>());
    while (measurement.getMeasurement().isDone()) {
      Thread.sleep(1);
    }
    assertThat(measurement.awaitResult(Duration.ofMillis(1))).contains("first");

    outcome.get().completeExceptionally(new IllegalStateException("a partition is unavailable"));
    assertThat(measurement.awaitResult(Duration.ofMinutes(1))).isEmpty();
  }
}
