package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;

/**
 * Dispatchers that run one job after another. Only {@code tenure check} verifies their answers, so
 * their keys and locks are outside the run's data.
 */
public final class DispatchLoad {
  private static final Duration THINK_TIME = Duration.ofMillis(20);

  private DispatchLoad() {}

  public static List<Future<?>> startThreads(LoadContext context, SplittableRandom random) {
    List<Future<?>> threads = new ArrayList<>();
    for (int i = 0; i < context.shard.countOwned(context.workload.dispatchers); i++) {
      StoreClient client = context.clients.get(i % context.clients.size());
      SplittableRandom threadRandom = random.split();
      threads.add(context.startVirtualThread(() -> runDispatcher(context, client, threadRandom)));
    }
    return threads;
  }

  private static void runDispatcher(
      LoadContext context, StoreClient client, SplittableRandom random)
      throws InterruptedException {
    String prefix =
        context.namespace.getControlKey("dispatch/" + context.namespace.getRunId() + "/");
    EpochClock.sleepUntil(context.startNanos);
    for (long nanos = EpochClock.getNanos();
        nanos < context.endNanos;
        nanos = EpochClock.getNanos()) {
      Reply reply = client.dispatchJob(prefix, context.allocateWriteId(), random).join();
      context.metrics.recordReply(Metric.DISPATCH, nanos, reply);
      Thread.sleep(THINK_TIME);
    }
  }
}
