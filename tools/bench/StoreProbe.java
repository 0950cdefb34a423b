import io.tenure.core.NodeSettings;
import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.StateStore;
import io.tenure.storage.state.StateStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures one state store. Arguments: a directory, the row count and the value size. If the
 * directory is new, it inserts the rows. Otherwise it opens the store and checks every row.
 */
final class StoreProbe {
  private static final int PARTITION_COUNT = 80;
  private static final int BATCH_ROW_COUNT = 12_500;
  private static final int REPORT_ROW_COUNT = 20_000_000;
  private static final long START_NANOS = System.nanoTime();

  private StoreProbe() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    long rowCount = Long.parseLong(arguments[1]);
    int valueBytes = Integer.parseInt(arguments[2]);
    boolean isNew = !Files.exists(directory);
    try (StateStore store = StateStores.openStore(directory, new UUID(1, 1), new NodeSettings())) {
      printProgress("opened");
      if (isNew) {
        insertRows(store, rowCount, valueBytes);
      } else {
        checkRows(store, rowCount, valueBytes);
      }
      printProgress((isNew ? "inserted " : "scanned ") + rowCount);
    }
  }

  private static void insertRows(StateStore store, long rowCount, int valueBytes)
      throws IOException {
    SplittableRandom random = new SplittableRandom();
    for (long count = 0; count < rowCount; count += BATCH_ROW_COUNT) {
      Keyspace keyspace = new Keyspace((int) (count / BATCH_ROW_COUNT % PARTITION_COUNT), (byte) 0);
      long[] numbers =
          random.longs(Math.min(BATCH_ROW_COUNT, rowCount - count), 0, Long.MAX_VALUE).toArray();
      Arrays.sort(numbers);
      store.writeBatch(
          batch -> {
            for (long number : numbers) {
              byte[] key = keyspace.createOrderedKey(Keyspace.KEYS, number);
              batch.put(key, createValue(number, valueBytes), 0, valueBytes);
            }
          });
      if (count % REPORT_ROW_COUNT == 0) {
        printProgress("inserted " + count);
      }
    }
    store.flush();
  }

  private static void checkRows(StateStore store, long expectedCount, int valueBytes)
      throws IOException {
    long[] intactCount = {0};
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Keyspace keyspace = new Keyspace(partition, (byte) 0);
      byte[] fromKey = keyspace.getSectionStart(Keyspace.KEYS);
      byte[] toKey = keyspace.getSectionStart(Keyspace.KEYS + 1);
      try (StateStore.View view = store.openView(fromKey, toKey)) {
        view.scanRows(
            fromKey,
            toKey,
            (key, value) -> {
              byte[] expected = createValue(Keyspace.decodeOrder(key), valueBytes);
              intactCount[0] += Arrays.equals(value, expected) ? 1 : 0;
              return true;
            });
      }
    }
    if (intactCount[0] != expectedCount) {
      throw new IllegalStateException(
          "expected %d intact rows; got %d".formatted(expectedCount, intactCount[0]));
    }
  }

  /** Half of the value is random, so that it compresses 2:1. */
  private static byte[] createValue(long seed, int valueBytes) {
    byte[] half = new byte[valueBytes / 2];
    new SplittableRandom(seed).nextBytes(half);
    return ByteBuffer.allocate(valueBytes).put(half).array();
  }

  private static void printProgress(String step) throws IOException {
    String peakMemory =
        Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
    System.out.printf(
        "%s at %.1f s, peak resident memory %d MiB%n",
        step, (System.nanoTime() - START_NANOS) / 1e9, Long.parseLong(peakMemory) >> 10);
  }
}
