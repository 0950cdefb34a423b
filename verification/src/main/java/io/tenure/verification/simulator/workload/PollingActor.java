package io.tenure.verification.simulator.workload;

import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads and writes one key at short intervals for a limited time, without waiting for results. */
final class PollingActor extends Actor {
  private static final Duration INTERVAL = Duration.ofMillis(60);
  private static final int CALL_COUNT = 40;

  private final String key;
  private boolean started;

  PollingActor(WorkloadContext context, SimulatedClient host, int partition) {
    super(context, host);
    this.key = context.plain.getKeys(partition).getFirst();
  }

  @Override
  boolean shouldStop() {
    return started || super.shouldStop();
  }

  @Override
  CompletableFuture<?> runStep() {
    started = true;
    return CompletableFuture.allOf(
        IntStream.range(0, CALL_COUNT)
            .mapToObj(
                i ->
                    ignoreFailure(
                        awaitDelay(INTERVAL.multipliedBy(i)).thenCompose(_ -> startCall())))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> startCall() {
    if (isClosed() || context.stopping) {
      return CompletableFuture.completedFuture(true);
    }
    return choices.drawBoolean(0.2) ? putKey(key, PutOptions.defaults()) : readKey(key);
  }
}
