package io.tenure.verification.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.verification.simulator.Coverage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SeedSupervisorTest {
  private final CompletableFuture<SeedResult> blockedResult = new CompletableFuture<>();

  @Test
  void failsSeedThatExceedsTimeout() throws InterruptedException {
    SeedResult result =
        new SeedSupervisor(_ -> blockedResult.join(), Duration.ofMillis(50)).runSeed(7);
    blockedResult.complete(result);
    assertThat(result.seed()).isEqualTo(7);
    assertThat(result.failure()).hasMessageStartingWith("Timeout");
  }

  @Test
  void namesRunningSeedThatFilledHeapWhenAnotherFails() throws Exception {
    CompletableFuture<byte[]> allocation = new CompletableFuture<>();
    SeedSupervisor supervisor =
        new SeedSupervisor(
            seed -> {
              if (seed == 1) {
                allocation.complete(new byte[16 << 20]);
                return blockedResult.join();
              }
              allocation.join();
              return new SeedResult(
                  seed, 0, 0, 0, new Coverage(), new AssertionError(new OutOfMemoryError()));
            },
            Duration.ofMinutes(1));
    FutureTask<SeedResult> firstRun = new FutureTask<>(() -> supervisor.runSeed(1));
    Thread.ofPlatform().start(firstRun);

    SeedResult result = supervisor.runSeed(2);
    blockedResult.complete(result);
    firstRun.get();

    assertThat(result.failure()).hasMessageContaining("still running: [seed 1 (16 MiB)]");
    assertThat(supervisor.getLargestAllocation().seed()).isOne();
  }

  @Test
  void failsSeedThatThrowsOutOfMemoryError() throws InterruptedException {
    SeedSupervisor supervisor =
        new SeedSupervisor(
            _ -> {
              throw new OutOfMemoryError();
            },
            Duration.ofMinutes(1));
    assertThat(supervisor.runSeed(7).failure()).hasMessageContaining("by seed 7");
  }
}
