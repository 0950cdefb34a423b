package io.tenure.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.StateStore;
import io.tenure.storage.valuelog.ValueLogOptions;
import io.tenure.testing.JavaProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The value log over RocksDB and real files, with its background thread. */
final class StateStoresTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final int PARTITION_COUNT = 4;
  private static final int ROW_COUNT = 500;
  private static final byte[] BATCH_INDEX_KEY = {1};

  @TempDir Path path;

  /** The index has memory for most rows, and the log turns over every few dozen batches. */
  private static StateStore openStore(Path path) throws IOException {
    return StateStores.openStore(
        path,
        CLUSTER_ID,
        1 << 20,
        /* reserveBytes= */ 0,
        new ValueLogOptions(40_000, 256 << 10, 0));
  }

  @Test
  void endsLeadingValuesAfterTheByteLimit() throws IOException {
    List<byte[]> keys = IntStream.range(0, 10).mapToObj(row -> createKey(0, row)).toList();
    try (StateStore store = openStore(path)) {
      store.writeBatch(batch -> keys.forEach(key -> batch.put(key, createRandomValue(), 0, 1000)));

      assertThat(store.getLeadingValues(keys, 1)).containsExactly(createRandomValue());
      assertThat(store.getLeadingValues(keys, 2500)).hasSize(3);
      assertThat(store.getValues(keys)).hasSameSizeAs(keys);
    }
  }

  @Test
  void countsDecompressedBytesOfLeadingValues() throws IOException {
    List<byte[]> keys = IntStream.range(0, 10).mapToObj(row -> createKey(0, row)).toList();
    try (StateStore store = openStore(path)) {
      store.writeBatch(batch -> keys.forEach(key -> batch.put(key, new byte[10_000], 0, 10_000)));

      assertThat(store.getLeadingValues(keys, 25_000)).hasSize(3);
    }
  }

  private static byte[] createRandomValue() {
    byte[] value = new byte[1000];
    new SplittableRandom(1).nextBytes(value);
    return value;
  }

  private static byte[] createKey(int partition, int row) {
    return new Keyspace(partition, (byte) 0).createOrderedKey(Keyspace.KEYS, row);
  }

  /** Each batch changes a different fifth of one partition's rows. */
  private static boolean isChanged(int batchIndex, int partition, int row) {
    return batchIndex % PARTITION_COUNT == partition
        && new SplittableRandom(((long) batchIndex << 32) + row).nextInt(5) == 0;
  }

  /** Returns null for a deletion. A value starts with the index of its batch. */
  private static byte[] createValue(int batchIndex, int row) {
    SplittableRandom random = new SplittableRandom(((long) row << 32) + batchIndex);
    byte[] value = new byte[random.nextInt(16, 1000)];
    random.nextBytes(value);
    return random.nextInt(10) == 0 ? null : ByteBuffer.wrap(value).putInt(batchIndex).array();
  }

  private static byte[] computeExpectedValue(int lastBatchIndex, int partition, int row) {
    for (int batchIndex = lastBatchIndex; batchIndex >= 0; batchIndex--) {
      if (isChanged(batchIndex, partition, row)) {
        return createValue(batchIndex, row);
      }
    }
    return null;
  }

  private static void writeNumberedBatch(StateStore store, int batchIndex) throws IOException {
    int partition = batchIndex % PARTITION_COUNT;
    store.writeBatch(
        batch -> {
          batch.put(BATCH_INDEX_KEY, ByteBuffer.allocate(4).putInt(batchIndex).array(), 0, 4);
          batch.setCold(partition % 2 == 0);
          for (int row = 0; row < ROW_COUNT; row++) {
            if (isChanged(batchIndex, partition, row)) {
              byte[] value = createValue(batchIndex, row);
              if (value == null) {
                batch.delete(createKey(partition, row));
              } else {
                batch.put(createKey(partition, row), value, 0, value.length);
              }
            }
          }
        });
  }

  /** Checks that a view holds exactly the batches up to its last one, and returns that index. */
  private static int checkView(StateStore store) throws IOException {
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (StateStore.View view = store.openView()) {
      view.scanRows(new byte[0], new byte[] {-1}, (key, value) -> rows.put(key, value) == null);
    }
    int batchIndex = ByteBuffer.wrap(rows.get(BATCH_INDEX_KEY)).getInt();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int row = 0; row < ROW_COUNT; row++) {
        assertThat(rows.get(createKey(partition, row)))
            .isEqualTo(computeExpectedValue(batchIndex, partition, row));
      }
    }
    return batchIndex;
  }

  @SuppressWarnings("ReferenceEquality") // WOULD_BLOCK is a sentinel.
  private static void checkRandomRead(
      StateStore store, AtomicInteger writtenIndex, boolean mayBlock) throws IOException {
    int partition = ThreadLocalRandom.current().nextInt(PARTITION_COUNT);
    int row = ThreadLocalRandom.current().nextInt(ROW_COUNT);
    byte[] key = createKey(partition, row);
    int firstIndex = writtenIndex.get();
    byte[] value = mayBlock ? store.getValues(List.of(key)).getFirst() : store.tryGetValue(key);
    assertThat(
            value == StateStore.WOULD_BLOCK
                || IntStream.rangeClosed(firstIndex, writtenIndex.get() + 1)
                    .anyMatch(i -> Arrays.equals(value, computeExpectedValue(i, partition, row))))
        .isTrue();
  }

  @Test
  void servesConsistentReadsAndViewsDuringWritesAndCollection() throws Exception {
    int batchCount = Integer.getInteger("tenure.batches", 400);
    AtomicInteger writtenIndex = new AtomicInteger();
    try (StateStore store = openStore(path);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      writeNumberedBatch(store, 0);
      List<Future<?>> readers = new ArrayList<>();
      AtomicBoolean finished = new AtomicBoolean();
      for (String kind : List.of("view", "blocking", "non-blocking", "flush")) {
        readers.add(
            executor.submit(
                () -> {
                  while (!finished.get()) {
                    switch (kind) {
                      case "view" -> checkView(store);
                      case "flush" -> store.flush();
                      default -> checkRandomRead(store, writtenIndex, kind.equals("blocking"));
                    }
                  }
                  return null;
                }));
      }
      try {
        for (int batchIndex = 1; batchIndex < batchCount; batchIndex++) {
          writeNumberedBatch(store, batchIndex);
          writtenIndex.set(batchIndex);
        }
      } finally {
        finished.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      // The batches wrote about 70 segments.
      assertThat(path.resolve("values").toFile().list()).hasSizeLessThan(45);
    }
  }

  /** Continues with the next batch until it is killed, and prints the index of each. */
  static final class WriterProcess {
    private WriterProcess() {}

    public static void main(String[] arguments) throws IOException {
      StateStore store = openStore(Path.of(arguments[0]));
      int firstIndex = Integer.parseInt(arguments[1]);
      for (int batchIndex = firstIndex; batchIndex < firstIndex + 10_000; batchIndex++) {
        writeNumberedBatch(store, batchIndex);
        if (batchIndex == firstIndex + 50) {
          store.flush();
        }
        System.out.println(batchIndex);
      }
    }
  }

  @Test
  void keepsPrefixOfBatchesAfterEachSigkill() throws Exception {
    int nextIndex = 0;
    for (int round = 0; round < 2; round++) {
      Process process =
          JavaProcesses.createBuilder(WriterProcess.class, path.toString(), "" + nextIndex)
              .redirectErrorStream(true)
              .start();
      try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
        assertThat(output.lines().anyMatch(("" + (nextIndex + 200))::equals)).isTrue();
      } finally {
        process.destroyForcibly().waitFor();
      }
      try (StateStore store = openStore(path)) {
        int lastIndex = checkView(store);
        assertThat(lastIndex).isGreaterThanOrEqualTo(nextIndex + 50);
        nextIndex = lastIndex + 1;
      }
    }
  }

  @Test
  void readsAndReplacesRowsOfPlainRocksStore() throws IOException {
    try (StateStore plain = RocksStateStore.open(path, CLUSTER_ID, 16 << 20)) {
      for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
        writeNumberedBatch(plain, batchIndex);
      }
      plain.flush();
    }
    for (int lastIndex = 39; lastIndex < 100; lastIndex += 20) {
      try (StateStore store = openStore(path)) {
        assertThat(checkView(store)).isEqualTo(lastIndex);
        for (int i = 1; i <= 20; i++) {
          writeNumberedBatch(store, lastIndex + i);
        }
        store.flush();
      }
    }
  }
}
