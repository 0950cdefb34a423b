package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.workload.ArrivalSpec;
import io.tenure.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One generator thread. It starts operations at Poisson arrivals, or whenever fewer than a fixed
 * number are in flight.
 */
final class ArrivalLoop {
  static final Reply DROPPED =
      Reply.ofFailure(
          Reply.Status.OVERLOADED,
          "not sent, because the generator's limit on operations in flight was reached");

  private static final double MAX_RATE_PER_THREAD = 75_000;
  private static final int MAX_CLOSED_LOOP_OPERATIONS_PER_THREAD = 256;
  private static final int MAX_THREAD_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  /** An estimate of the heap that one operation in flight retains, without its value. */
  private static final int OPERATION_BYTES = 1024;

  private final LoadContext context;
  private final SplittableRandom random;
  private final OperationSource source;
  private final int maxInFlight;
  private final Semaphore permits;
  private final BiConsumer<Object, @Nullable Throwable> completionHandler;

  /** Creates the operations of one thread. */
  interface OperationSource {
    CompletableFuture<?> startOperation(long intendedNanos);

    /** Returns the type to which an arrival that cannot be sent is charged as a failure. */
    Metric selectDroppedMetric();
  }

  private ArrivalLoop(
      LoadContext context, SplittableRandom random, OperationSource source, int maxInFlight) {
    this.context = context;
    this.random = random;
    this.source = source;
    this.maxInFlight = maxInFlight;
    this.permits = new Semaphore(maxInFlight);
    this.completionHandler =
        (_, failure) -> {
          context.recordFailure(failure);
          permits.release();
        };
  }

  /**
   * Starts the threads for this shard's part of {@code spec}. They end once the run's operations
   * have completed.
   *
   * @param rateFactor the number of arrivals per unit of {@code spec.rate}
   * @param valueBytes the mean size of the values that one operation holds
   */
  static List<Future<?>> startThreads(
      LoadContext context,
      ArrivalSpec spec,
      double rateFactor,
      long valueBytes,
      SplittableRandom random,
      Function<SplittableRandom, OperationSource> sourceFactory) {
    Workload workload = context.workload;
    double rate = spec.rate * rateFactor * workload.scale / context.shard.count();
    double peakRate =
        rate * workload.phases.stream().mapToDouble(phase -> phase.rateFactor).reduce(1, Math::max);
    int inFlight = context.shard.countOwned(Workload.scaleCount(spec.inFlight, workload.scale));
    int threadCount =
        Math.min(
            MAX_THREAD_COUNT,
            rate > 0
                ? (int) Math.ceil(peakRate / MAX_RATE_PER_THREAD)
                : Math.ceilDiv(inFlight, MAX_CLOSED_LOOP_OPERATIONS_PER_THREAD));
    long heapBudget = Runtime.getRuntime().maxMemory() / 2 / (workload.keyspaces.size() + 1);
    long maxInFlight =
        rate > 0
            ? Math.clamp(heapBudget / (OPERATION_BYTES + 2 * valueBytes), threadCount, 1 << 20)
            : inFlight;
    List<Future<?>> threads = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      ArrivalLoop loop =
          new ArrivalLoop(
              context,
              random.split(),
              sourceFactory.apply(random.split()),
              (int) Math.ceilDiv(maxInFlight - i, threadCount));
      threads.add(context.startPlatformThread(() -> loop.run(rate / threadCount)));
    }
    return threads;
  }

  private void run(double rate) throws InterruptedException {
    EpochClock.sleepUntil(context.startNanos);
    if (rate > 0) {
      runOpenLoop(rate);
    } else {
      runClosedLoop();
    }
    permits.acquire(maxInFlight);
  }

  private void runOpenLoop(double rate) throws InterruptedException {
    ArrivalSchedule schedule =
        new ArrivalSchedule(
            rate,
            context.workload.phases,
            context.startNanos,
            context.originNanos,
            context.endNanos,
            random);
    long rampUpNanos = context.workload.rampUp.toNanos();
    long[] lateness = new long[1];
    for (long intendedNanos = schedule.advance();
        intendedNanos < context.endNanos;
        intendedNanos = schedule.advance()) {
      long elapsedNanos = intendedNanos - context.startNanos;
      if (elapsedNanos < rampUpNanos && random.nextLong(rampUpNanos) >= elapsedNanos) {
        continue;
      }
      EpochClock.sleepUntil(intendedNanos);
      lateness[0] = EpochClock.getNanos() - intendedNanos;
      if (permits.tryAcquire(0, TimeUnit.NANOSECONDS)) {
        var _ = source.startOperation(intendedNanos).whenComplete(completionHandler);
      } else {
        context.metrics.recordReply(source.selectDroppedMetric(), intendedNanos, DROPPED);
      }
      context.metrics.recordDelays(Metric.GENERATOR_LATENESS, lateness, 1);
    }
  }

  private void runClosedLoop() throws InterruptedException {
    while (EpochClock.getNanos() < context.endNanos) {
      permits.acquire();
      var _ = source.startOperation(EpochClock.getNanos()).whenComplete(completionHandler);
    }
  }
}
