package io.tenure.verification.simulator.campaign;

import com.sun.management.ThreadMXBean;
import io.tenure.verification.simulator.Coverage;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs each seed on a thread of its own, so that time and memory can be attributed to it.
 * Thread-safe.
 */
final class SeedSupervisor {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int REPORTED_FRAME_COUNT = 8;
  private static final Comparator<Allocation> BY_SIZE = Comparator.comparingLong(Allocation::bytes);

  /** What a seed has allocated in total, which bounds the heap that it occupies. */
  record Allocation(long seed, long bytes) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "seed %d (%,d MiB)", seed, bytes >> 20);
    }
  }

  private final LongFunction<SeedResult> run;
  private final Duration timeout;
  private final Map<Long, Thread> threadsBySeed = new ConcurrentHashMap<>();
  private final AtomicReference<Allocation> largestAllocation =
      new AtomicReference<>(new Allocation(0, 0));

  SeedSupervisor(LongFunction<SeedResult> run, Duration timeout) {
    this.run = run;
    this.timeout = timeout;
  }

  /** Runs {@code seed}. A timeout is a failure, and leaves the seed's daemon thread running. */
  SeedResult runSeed(long seed) throws InterruptedException {
    FutureTask<SeedResult> task = new FutureTask<>(() -> runMeasured(seed));
    Thread thread = Thread.ofPlatform().daemon().name("seed-" + seed).start(task);
    SeedResult result;
    try {
      result = task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      result = createFailure(seed, Objects.requireNonNull(e.getCause()));
    } catch (TimeoutException _) {
      return createFailure(
          seed,
          new AssertionError(
              "Timeout: the run exceeds %d s of real time, at %s"
                  .formatted(
                      timeout.toSeconds(),
                      Arrays.stream(thread.getStackTrace()).limit(REPORTED_FRAME_COUNT).toList())));
    }
    return Stream.iterate(result.failure(), Objects::nonNull, Throwable::getCause)
            .anyMatch(OutOfMemoryError.class::isInstance)
        ? createFailure(seed, new AssertionError(describeHeapUsers(), result.failure()))
        : result;
  }

  Allocation getLargestAllocation() {
    return Objects.requireNonNull(largestAllocation.get());
  }

  private SeedResult runMeasured(long seed) {
    threadsBySeed.put(seed, Thread.currentThread());
    try {
      return run.apply(seed);
    } finally {
      largestAllocation.accumulateAndGet(
          new Allocation(seed, THREADS.getCurrentThreadAllocatedBytes()),
          (first, second) -> BY_SIZE.compare(first, second) >= 0 ? first : second);
      threadsBySeed.remove(seed);
    }
  }

  /** The seed whose allocation fails is often not the one that has filled the shared heap. */
  private String describeHeapUsers() {
    return "OutOfMemory: the largest allocation of an ended run is by %s; still running: [%s]"
        .formatted(
            getLargestAllocation(),
            threadsBySeed.entrySet().stream()
                .map(
                    entry ->
                        new Allocation(
                            entry.getKey(),
                            THREADS.getThreadAllocatedBytes(entry.getValue().threadId())))
                .sorted(BY_SIZE.reversed())
                .map(Allocation::toString)
                .collect(Collectors.joining(", ")));
  }

  private static SeedResult createFailure(long seed, Throwable failure) {
    return new SeedResult(seed, 0, 0, 0, new Coverage(), failure);
  }
}
