package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.workload.KeyGenerator;
import io.tenure.bench.workload.KeyspaceSpec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * The background operations on one keyspace. A compare-and-set first reads its key, and that read
 * is one of the mix's gets.
 */
public final class KeyLoad implements ArrivalLoop.OperationSource {
  private final LoadContext context;
  private final KeyspaceSpec.Mix mix;
  private final KeyCalls calls;
  private final SplittableRandom random;
  private final IntSupplier rankSampler;

  private KeyLoad(
      LoadContext context, KeyspaceSpec spec, Keyspace keyspace, SplittableRandom random) {
    this.context = context;
    this.mix = spec.mix;
    this.calls = new KeyCalls(context, keyspace);
    this.random = random;
    this.rankSampler = KeyGenerator.createRankSampler(keyspace.keyCount(), spec.zipf, random);
  }

  public static List<Future<?>> startThreads(
      LoadContext context, KeyspaceSpec spec, Keyspace keyspace, SplittableRandom random) {
    if (!spec.isActive()) {
      return List.of();
    }
    double arrivalWeight = getArrivalWeight(spec.mix);
    double arrivalsPerOperation = arrivalWeight / (arrivalWeight + spec.mix.compareAndSet);
    return ArrivalLoop.startThreads(
        context,
        spec,
        arrivalsPerOperation,
        spec.values.size,
        random,
        threadRandom -> new KeyLoad(context, spec, keyspace, threadRandom));
  }

  @Override
  public CompletableFuture<?> startOperation(long intendedNanos) {
    StoreClient client = context.selectClient(random);
    int rank = rankSampler.getAsInt();
    return switch (selectMetric()) {
      case PUT -> calls.put(Metric.PUT, rank, 0, intendedNanos, random, client::put);
      case COMPARE_AND_SET -> startCompareAndSet(client, rank, intendedNanos, random.split());
      case DELETE -> calls.delete(client, rank, intendedNanos);
      default -> calls.get(client, rank, intendedNanos);
    };
  }

  @Override
  public Metric selectDroppedMetric() {
    return selectMetric();
  }

  private CompletableFuture<Reply> startCompareAndSet(
      StoreClient client, int rank, long intendedNanos, RandomGenerator valueRandom) {
    return calls
        .get(client, rank, intendedNanos)
        .thenCompose(
            read -> {
              if (read.isFailure()) {
                context.metrics.recordReply(Metric.COMPARE_AND_SET, EpochClock.getNanos(), read);
                return CompletableFuture.completedFuture(read);
              }
              return calls.put(
                  Metric.COMPARE_AND_SET,
                  rank,
                  read.version(),
                  EpochClock.getNanos(),
                  valueRandom,
                  (key, value) -> client.compareAndSet(key, read.version(), value));
            });
  }

  private Metric selectMetric() {
    double point = random.nextDouble() * getArrivalWeight(mix);
    if (point < mix.put) {
      return Metric.PUT;
    }
    if (point < mix.put + mix.compareAndSet) {
      return Metric.COMPARE_AND_SET;
    }
    return point < mix.put + mix.compareAndSet + mix.delete ? Metric.DELETE : Metric.GET;
  }

  private static double getArrivalWeight(KeyspaceSpec.Mix mix) {
    return mix.put + mix.delete + Math.max(mix.get, mix.compareAndSet);
  }
}
