package io.tenure.bench.load;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.LockTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Workers that each hold one machine's lock until the run ends, and acquire it again if it is lost.
 */
public final class LeaseLoad {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final long MAX_RAMP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Workers release at 10,000 per second, so that a burst at the end does not distort the results.
   */
  private static final long RELEASE_SPACING_NANOS = 100_000;

  private LeaseLoad() {}

  public static List<Future<?>> startThreads(LoadContext context, LockCalls calls) {
    int workerCount = context.workload.getWorkerCount();
    // Starts spread over one renewal interval give evenly spread renewals.
    long rampNanos =
        Math.min(
            Math.min(MAX_RAMP_NANOS, context.workload.leases.period.toNanos() / 3),
            (context.endNanos - context.startNanos) / 2);
    List<Future<?>> threads = new ArrayList<>();
    for (int i = 0; i < context.shard.countOwned(workerCount); i++) {
      int workerIndex = context.shard.toGlobalIndex(i);
      StoreClient client = context.clients.get(i % context.clients.size());
      threads.add(
          context.startVirtualThread(
              () -> {
                EpochClock.sleepUntil(context.startNanos + rampNanos * workerIndex / workerCount);
                runWorker(context, calls, client, workerIndex);
              }));
    }
    return threads;
  }

  private static void runWorker(
      LoadContext context, LockCalls calls, StoreClient client, int workerIndex)
      throws InterruptedException {
    Duration period = context.workload.leases.period;
    LockTracker tracker =
        new LockTracker(context.namespace.getMachineLock(workerIndex), context.findings);
    long releaseNanos = context.endNanos + workerIndex * RELEASE_SPACING_NANOS;
    for (Metric metric = Metric.LOCK_ACQUIRE;
        EpochClock.getNanos() < context.endNanos;
        metric = Metric.LOCK_TAKEOVER) {
      HeldLock lock =
          calls.acquireLock(
              metric, client, tracker, period, period.multipliedBy(2), EpochClock.getNanos());
      if (lock == null) {
        Thread.sleep(RETRY_DELAY);
        continue;
      }
      CountDownLatch lost = new CountDownLatch(1);
      lock.onLost(lost::countDown);
      var _ = lost.await(releaseNanos - EpochClock.getNanos(), TimeUnit.NANOSECONDS);
      calls.releaseLock(tracker, lock);
    }
  }
}
