package io.tenure.core.node;

import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.protocol.request.TrafficReport.Count;
import io.tenure.protocol.request.TrafficReport.Kind;
import io.tenure.protocol.request.TrafficReport.Subject;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentItemsSketch;

/**
 * Estimates a node's busiest keys, partitions and callers in bounded memory, for {@code tenure
 * top}. See journal/traffic-sampling.md.
 */
final class TrafficSampler {
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A sketch keeps 768 subjects, and errs by at most 0.35% of all its counts. */
  private static final int SKETCH_SIZE = 1024;

  /** The sampling interval grows by one per this many requests, so that light traffic is exact. */
  private static final int REQUESTS_PER_INTERVAL_STEP = 1024;

  private static final int MAX_SAMPLING_INTERVAL = 32;

  /** A fixed stride would miss one of two alternating keys. */
  private final SplittableRandom random = new SplittableRandom(0);

  private final int partitionCount;
  private Window previous;
  private Window current;

  TrafficSampler(int partitionCount, long nowNanos) {
    this.partitionCount = partitionCount;
    previous = new Window(partitionCount, nowNanos);
    current = new Window(partitionCount, nowNanos);
  }

  void countRequest(int partition, Operation operation, Subject caller) {
    int interval =
        (int)
            Math.min(
                MAX_SAMPLING_INTERVAL, 1 + current.requestCount++ / REQUESTS_PER_INTERVAL_STEP);
    if (random.nextInt(interval) == 0) {
      current.partitionCounts[partition] += interval;
      current.callers.update(caller, interval);
      countNames(operation, interval);
    }
  }

  void handleTick(long nowNanos) {
    if (nowNanos - current.startNanos >= WINDOW_NANOS) {
      previous = current;
      current = new Window(partitionCount, nowNanos);
    }
  }

  /** Covers the current window and the one before it. */
  TrafficReport createReport(String nodeName, long mapVersion, long nowNanos) {
    Stream<Count> partitions =
        IntStream.range(0, partitionCount)
            .filter(partition -> sumPartitionCounts(partition) > 0)
            .mapToObj(
                partition ->
                    new Count(
                        new Subject(Kind.PARTITION, Integer.toString(partition), ""),
                        sumPartitionCounts(partition)));
    return new TrafficReport(
        nodeName,
        mapVersion,
        Math.max(1, TimeUnit.NANOSECONDS.toMillis(nowNanos - previous.startNanos)),
        previous.requestCount + current.requestCount,
        Stream.of(
                mergeSketches(window -> window.names),
                partitions,
                mergeSketches(window -> window.callers))
            .flatMap(
                counts ->
                    counts
                        .sorted(Comparator.comparingLong(Count::requestCount).reversed())
                        .limit(TrafficReport.MAX_LIST_SIZE))
            .toList());
  }

  private long sumPartitionCounts(int partition) {
    return previous.partitionCounts[partition] + current.partitionCounts[partition];
  }

  /** Leaves out the subjects whose counts may be only the sketch's error. */
  private Stream<Count> mergeSketches(Function<Window, FrequentItemsSketch<Subject>> selector) {
    return Arrays.stream(
            new FrequentItemsSketch<Subject>(2 * SKETCH_SIZE)
                .merge(selector.apply(previous))
                .merge(selector.apply(current))
                .getFrequentItems(ErrorType.NO_FALSE_POSITIVES))
        .map(row -> new Count(row.getItem(), row.getEstimate()));
  }

  private void countNames(Operation operation, int weight) {
    switch (operation) {
      case Operation.Get get -> countName(Kind.KEY, get.key(), weight);
      case Mutation.Put put -> countName(Kind.KEY, put.key(), weight);
      case Mutation.Delete delete -> countName(Kind.KEY, delete.key(), weight);
      case Mutation.Increment increment -> countName(Kind.KEY, increment.key(), weight);
      case Mutation.Acquire acquire -> countName(Kind.LOCK, acquire.name(), weight);
      case Mutation.Release release -> countName(Kind.LOCK, release.name(), weight);
      case Operation.AwaitGrant await -> countName(Kind.LOCK, await.name(), weight);
      case Operation.CancelWait cancel -> countName(Kind.LOCK, cancel.name(), weight);
      case Operation.CheckToken check -> countName(Kind.LOCK, check.name(), weight);
      case Operation.ShowLock show -> countName(Kind.LOCK, show.name(), weight);
      case Mutation.Delay delay -> countName(Kind.KEY, delay.key(), weight);
      case Operation.Scan scan -> countName(Kind.PREFIX, scan.prefix(), weight);
      case Operation.ListLocks list -> countName(Kind.PREFIX, list.prefix(), weight);
      case Operation.ClaimNext claim -> countName(Kind.PREFIX, claim.prefix(), weight);
      case Operation.Transaction transaction -> {
        transaction.mutations().forEach(mutation -> countNames(mutation, weight));
        transaction.readKeys().forEach(key -> countName(Kind.KEY, key, weight));
      }
      case Operation.GrantLease _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.ShowLease _,
          Operation.ShowTraffic _ -> {}
    }
  }

  private void countName(Kind kind, byte[] name, int weight) {
    if (name.length <= Limits.MAX_KEY_BYTES) { // The request has not been validated yet.
      current.names.update(new Subject(kind, new String(name, StandardCharsets.UTF_8), ""), weight);
    }
  }

  private static final class Window {
    final long startNanos;
    final long[] partitionCounts;
    final FrequentItemsSketch<Subject> names = new FrequentItemsSketch<>(SKETCH_SIZE);
    final FrequentItemsSketch<Subject> callers = new FrequentItemsSketch<>(SKETCH_SIZE);
    long requestCount;

    Window(int partitionCount, long startNanos) {
      this.startNanos = startNanos;
      this.partitionCounts = new long[partitionCount];
    }
  }
}
