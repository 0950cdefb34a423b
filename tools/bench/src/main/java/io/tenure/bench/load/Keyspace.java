package io.tenure.bench.load;

import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.KeyTracker;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.ValueGenerator;
import io.tenure.bench.workload.ValueSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/** A set of keys, addressed by rank, with their values and their checker. */
public record Keyspace(
    String name,
    int keyCount,
    IntFunction<String> keys,
    ValueGenerator values,
    KeyTracker tracker) {
  /**
   * The preload and the read-back use few clients, so that each connection carries large batches.
   */
  public static final int BULK_CLIENT_COUNT = 4;

  private static final long MAX_BULK_BYTES_IN_FLIGHT = 32 << 20;

  /** Writes this shard's keys, unless a marker key shows that an earlier run wrote the same. */
  public void preload(
      List<StoreClient> clients,
      RunNamespace namespace,
      Shard shard,
      RandomGenerator random,
      ProgressListener listener)
      throws IOException, InterruptedException {
    String step = "preload " + name;
    String markerKey = namespace.getControlKey("preloaded/%s/%d".formatted(name, shard.index()));
    ValueSpec spec = values.getSpec();
    byte[] marker =
        List.of(
                keyCount,
                shard.count(),
                keys.apply(0),
                keys.apply(keyCount - 1),
                spec.size,
                spec.maxSize,
                spec.distribution,
                spec.content)
            .toString()
            .getBytes(StandardCharsets.UTF_8);
    if (Arrays.equals(
        marker, BulkRunner.runCall(step, () -> clients.getFirst().get(markerKey)).value())) {
      return;
    }
    BulkRunner.runCall(step, () -> clients.getFirst().delete(markerKey));
    if (clients.getFirst().findBatchWriter().isPresent()) {
      new BatchPreloader(
              this,
              shard,
              random,
              clients.stream().map(client -> client.findBatchWriter().orElseThrow()).toList())
          .writeKeys(step, listener);
    } else {
      BulkRunner.runCalls(
          step,
          shard.countOwned(keyCount),
          getBulkWindow(),
          listener,
          index -> {
            int rank = shard.toGlobalIndex(index);
            String key = keys.apply(rank);
            return selectBulkClient(clients, index).put(key, createInitialValue(rank, key, random));
          });
    }
    BulkRunner.runCall(step, () -> clients.getFirst().put(markerKey, marker));
  }

  /** Checks the final state of the tracked keys that this shard wrote, and returns their number. */
  public int readBack(List<StoreClient> clients, ProgressListener listener)
      throws IOException, InterruptedException {
    int[] ranks = tracker.listWrittenRanks();
    BulkRunner.runCalls(
        "read back " + name,
        ranks.length,
        getBulkWindow(),
        listener,
        index -> {
          int rank = ranks[index];
          String key = keys.apply(rank);
          KeyTracker.Observation before = tracker.getObservation(rank);
          return selectBulkClient(clients, index)
              .get(key)
              .thenApply(
                  reply -> {
                    if (reply.isOk()) {
                      tracker.checkRead(rank, key, before, reply, Findings.Check.LOST_WRITE);
                    }
                    return reply;
                  });
        });
    return ranks.length;
  }

  byte[] createInitialValue(int rank, String key, RandomGenerator random) {
    return values.createValue(key, rank + 1L, EpochClock.getNanos(), random);
  }

  /** Returns how many keys a preload or read-back has in flight. */
  int getBulkWindow() {
    return (int) Math.min(BulkRunner.MAX_WINDOW, MAX_BULK_BYTES_IN_FLIGHT / values.getSpec().size);
  }

  private static StoreClient selectBulkClient(List<StoreClient> clients, int index) {
    return clients.get(index % Math.min(BULK_CLIENT_COUNT, clients.size()));
  }
}
