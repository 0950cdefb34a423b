package io.tenure.verification.simulator.workload;

import io.tenure.client.LockOptions;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Takes a few locks with periods from a minute to an hour, and keeps or abandons each. */
final class LongHoldActor extends Actor {
  /** Above every period of the other actors. A run does not wait for these locks to end. */
  static final int MIN_PERIOD_MILLIS = 60_000;

  private static final int MAX_PERIOD_MILLIS = 3_600_000;
  private static final int LOCK_COUNT = 3;

  private int lockCount;

  LongHoldActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  boolean shouldStop() {
    return lockCount == LOCK_COUNT || super.shouldStop();
  }

  @Override
  CompletableFuture<?> runStep() {
    Duration period =
        choices.drawMillis(
            MIN_PERIOD_MILLIS,
            choices.drawBoolean(0.5) ? 2 * MIN_PERIOD_MILLIS : MAX_PERIOD_MILLIS);
    return acquireLock("long/%s/%d".formatted(host, lockCount++), LockOptions.ttl(period))
        .thenAccept(
            lock -> {
              if (choices.drawBoolean(0.5)) {
                lock.abandon();
              }
            });
  }
}
