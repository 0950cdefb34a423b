package io.tenure.bench.load;

import io.tenure.bench.driver.BatchWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Preloads a shard's keys in batches, each of which belongs to one partition. */
record BatchPreloader(
    Keyspace keyspace, Shard shard, RandomGenerator random, List<BatchWriter> writers) {
  /** The keys that are sorted at a time, in 8 bytes each. */
  private static final int MAX_CHUNK_KEYS = 16 << 20;

  private static final int MAX_BATCH_KEYS = 96;
  private static final int MAX_BATCH_BYTES = 48 << 10;

  /**
   * The partitions that are loaded at a time. Compaction does not rewrite those that are complete.
   */
  private static final int PARTITIONS_PER_GROUP = 1024;

  private record Batch(int partition, int startIndex, int endIndex) {}

  void writeKeys(String step, ProgressListener listener) throws IOException, InterruptedException {
    int totalCount = shard.countOwned(keyspace.keyCount());
    for (int doneCount = 0; doneCount < totalCount; ) {
      int firstIndex = doneCount;
      long[] entries =
          sortByPartition(firstIndex, Math.min(MAX_CHUNK_KEYS, totalCount - doneCount));
      List<Batch> batches = createBatches(entries);
      ProgressListener chunkListener =
          new ProgressListener() {
            @Override
            public void onProgress(String name, long doneBatchCount, long batchCount) {
              listener.onProgress(
                  name, firstIndex + entries.length * doneBatchCount / batchCount, totalCount);
            }
          };
      int window =
          Math.max(1, keyspace.getBulkWindow() / Math.ceilDiv(entries.length, batches.size()));
      BulkRunner.runCalls(
          step,
          batches.size(),
          window,
          chunkListener,
          index ->
              writers
                  .get(index % writers.size())
                  .putAll(createValues(entries, batches.get(index))));
      doneCount += entries.length;
    }
  }

  /** Returns sorted entries with a partition in the high half and a rank in the low half. */
  private long[] sortByPartition(int firstIndex, int keyCount) {
    long[] entries = new long[keyCount];
    Arrays.setAll(
        entries,
        index -> {
          int rank = shard.toGlobalIndex(firstIndex + index);
          return ((long) writers.getFirst().getPartition(keyspace.keys().apply(rank))
                  << Integer.SIZE)
              | rank;
        });
    Arrays.sort(entries);
    return entries;
  }

  private List<Batch> createBatches(long[] entries) {
    int maxKeyCount =
        Math.clamp(MAX_BATCH_BYTES / keyspace.values().getSpec().size, 1, MAX_BATCH_KEYS);
    List<Batch> batches = new ArrayList<>();
    int startIndex = 0;
    for (int index = 1; index <= entries.length; index++) {
      int partition = getPartition(entries[startIndex]);
      if (index == entries.length
          || index - startIndex == maxKeyCount
          || getPartition(entries[index]) != partition) {
        batches.add(new Batch(partition, startIndex, index));
        startIndex = index;
      }
    }
    Collections.shuffle(batches, random);
    batches.sort(Comparator.comparingInt(batch -> batch.partition() / PARTITIONS_PER_GROUP));
    return batches;
  }

  private Map<String, byte[]> createValues(long[] entries, Batch batch) {
    Map<String, byte[]> valuesByKey = new LinkedHashMap<>();
    for (int index = batch.startIndex(); index < batch.endIndex(); index++) {
      int rank = (int) entries[index];
      String key = keyspace.keys().apply(rank);
      valuesByKey.put(key, keyspace.createInitialValue(rank, key, random));
    }
    return valuesByKey;
  }

  private static int getPartition(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
