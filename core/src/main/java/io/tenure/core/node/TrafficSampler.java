package io.tenure.core.node;

import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.protocol.request.TrafficReport.Count;
import io.tenure.protocol.request.TrafficReport.Kind;
import io.tenure.protocol.request.TrafficReport.Subject;
import io.tenure.protocol.request.TransactionStep;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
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
      visitNames(operation, (kind, name) -> countName(kind, name, interval));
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

  /** Passes each key, lock name and prefix of {@code operation} to {@code visitor}. */
  static void visitNames(Operation operation, BiConsumer<Kind, byte[]> visitor) {
    switch (operation) {
      case Operation.Get get -> visitor.accept(Kind.KEY, get.key());
      case Mutation.Put put -> visitor.accept(Kind.KEY, put.key());
      case Mutation.Delete delete -> visitor.accept(Kind.KEY, delete.key());
      case Mutation.Increment increment -> visitor.accept(Kind.KEY, increment.key());
      case Mutation.Acquire acquire -> visitor.accept(Kind.LOCK, acquire.name());
      case Mutation.Release release -> visitor.accept(Kind.LOCK, release.name());
      case Operation.AwaitGrant await -> visitor.accept(Kind.LOCK, await.name());
      case Operation.CancelWait cancel -> visitor.accept(Kind.LOCK, cancel.name());
      case Operation.CheckToken check -> visitor.accept(Kind.LOCK, check.name());
      case Operation.ShowLock show -> visitor.accept(Kind.LOCK, show.name());
      case Mutation.Delay delay -> visitor.accept(Kind.KEY, delay.key());
      case Operation.Scan scan -> visitor.accept(Kind.PREFIX, scan.prefix());
      case Operation.ListLocks list -> visitor.accept(Kind.PREFIX, list.prefix());
      case Operation.ClaimNext claim -> visitor.accept(Kind.PREFIX, claim.prefix());
      case Operation.Transaction transaction -> {
        transaction.mutations().forEach(mutation -> visitNames(mutation, visitor));
        transaction.readKeys().forEach(key -> visitor.accept(Kind.KEY, key));
      }
      case TransactionStep.Prepare prepare -> visitNames(prepare.part(), visitor);
      case TransactionStep.Read read -> visitNames(read.part(), visitor);
      case Operation.GrantLease _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.ShowLease _,
          Operation.ShowTraffic _,
          TransactionStep _ -> {}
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
