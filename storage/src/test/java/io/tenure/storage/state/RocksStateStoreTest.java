package io.tenure.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.StateStore;
import io.tenure.storage.disk.DescriptorPath;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.log.DiskFullException;
import io.tenure.testing.JavaProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class RocksStateStoreTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final byte[] MAX_KEY = {-1, -1, -1, -1, -1};
  private static final int KEYS_PER_BATCH = 100;

  @TempDir Path path;

  private static RocksStateStore openStore(Path path) throws IOException {
    return RocksStateStore.open(path, CLUSTER_ID, 16 << 20);
  }

  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static void writeNumberedBatch(StateStore store, int batchIndex) throws IOException {
    byte[] value = new byte[500];
    SplittableRandom random = new SplittableRandom(batchIndex);
    store.writeBatch(
        batch -> {
          for (int i = 0; i < KEYS_PER_BATCH; i++) {
            random.nextBytes(value);
            batch.put(createKey(batchIndex * KEYS_PER_BATCH + i), value, 0, value.length);
          }
        });
  }

  private static NavigableMap<String, String> scanRows(
      StateStore.View view, byte[] fromKey, byte[] toKey) throws IOException {
    NavigableMap<String, String> rows = new TreeMap<>();
    view.scanRows(fromKey, toKey, (key, value) -> rows.put(toHex(key), toHex(value)) == null);
    return rows;
  }

  private static String toHex(byte[] bytes) {
    return bytes == null ? null : HexFormat.of().formatHex(bytes);
  }

  @Test
  void viewsBetweenTwoWritesShareASnapshotAndKeepTheirOwnRanges() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<String, String> model = new TreeMap<>();
    try (RocksStateStore store = openStore(path)) {
      for (int round = 0; round < 30; round++) {
        NavigableMap<String, String> expected = new TreeMap<>(model);
        List<StateStore.View> views = Stream.generate(store::openView).limit(100).toList();
        assertThat(store.getProperty("rocksdb.num-snapshots")).isOne();
        store.writeBatch(
            batch -> {
              for (int i = 0; i < 1000; i++) {
                int number = random.nextInt(5000);
                byte[] key = createKey(number);
                if (i % 100 == 0) {
                  batch.deleteRange(key, createKey(number + 150));
                  model.subMap(toHex(key), toHex(createKey(number + 150))).clear();
                } else {
                  byte[] value = new byte[40];
                  random.nextBytes(value);
                  batch.put(key, value, 0, value.length);
                  model.put(toHex(key), toHex(value));
                }
              }
            });
        if (round % 3 == 0) {
          store.flush();
        }
        try (StateStore.View laterView = store.openView()) {
          assertThat(scanRows(laterView, new byte[0], MAX_KEY)).isEqualTo(model);
        }
        for (StateStore.View view : views) {
          try (view) {
            assertRandomRange(view, expected, random);
          }
        }
      }
      assertThat(store.getProperty("rocksdb.num-snapshots")).isZero();
    }
  }

  private static void assertRandomRange(
      StateStore.View view, NavigableMap<String, String> expected, SplittableRandom random)
      throws IOException {
    int number = random.nextInt(5000);
    byte[] fromKey = Arrays.copyOf(createKey(number), 4 + random.nextInt(2) * random.nextInt(60));
    byte[] toKey = createKey(number + 1 + random.nextInt(400));
    boolean reverse = random.nextBoolean();
    int limit = 1 + random.nextInt(200);
    List<Map.Entry<String, String>> rows = new ArrayList<>();
    view.scanRows(
        fromKey,
        toKey,
        reverse,
        (key, value) -> rows.add(Map.entry(toHex(key), toHex(value))) && rows.size() < limit);
    NavigableMap<String, String> range = expected.subMap(toHex(fromKey), true, toHex(toKey), false);
    assertThat(rows)
        .isEqualTo((reverse ? range.reversed() : range).entrySet().stream().limit(limit).toList());
  }

  @Test
  void boundsIndexMemoryAndReadsBothLayouts() throws Exception {
    // Each row fills a block, so the indexes take 12 MB. The budget for whole ones is 3 MiB.
    int rowCount = 60_000;
    try (RocksStateStore store = openStore(path)) {
      writeLongKeys(store, 0, 2500);
      assertLongKeysPresent(store, 2500);
      assertThat(store.getProperty("rocksdb.estimate-table-readers-mem")).isGreaterThan(400_000);
      assertThat(store.getProperty("rocksdb.block-cache-usage")).isLessThan(100_000);

      writeLongKeys(store, 2500, rowCount);
      assertLongKeysPresent(store, rowCount);
      assertIndexMemoryBounded(store);
    }
    try (RocksStateStore store = openStore(path)) {
      assertLongKeysPresent(store, rowCount);
      assertIndexMemoryBounded(store);
    }
  }

  /** Beside the budget, readers hold the top level of each partitioned index. */
  private static void assertIndexMemoryBounded(RocksStateStore store) throws Exception {
    assertThat(store.getProperty("rocksdb.estimate-table-readers-mem")).isLessThan(5 << 20);
    assertThat(store.getProperty("rocksdb.block-cache-usage")).isBetween(1L << 20, 6L << 20);
  }

  private static byte[] createLongKey(int number) {
    // Neighbours in a group of two differ only at the end, so their separator is a whole key.
    byte[] key = new byte[400];
    new SplittableRandom(number / 2).nextBytes(key);
    return ByteBuffer.wrap(key).putInt(number / 2).put(key.length - 1, (byte) (number % 2)).array();
  }

  private static void writeLongKeys(StateStore store, int fromNumber, int toNumber)
      throws IOException {
    byte[] value = new byte[4096];
    for (int number = fromNumber; number < toNumber; number++) {
      byte[] key = createLongKey(number);
      store.writeBatch(batch -> batch.put(key, value, 0, value.length));
    }
    store.flush();
  }

  private static void assertLongKeysPresent(StateStore store, int rowCount) throws IOException {
    for (int number = 0; number < rowCount; number++) {
      assertThat(store.getValues(List.of(createLongKey(number))).getFirst()).hasSize(4096);
    }
  }

  @Test
  void matchesSortedMapAndIsolatesViews() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Supplier<byte[]> keys = () -> createKey(random.nextInt(256) << 24);
    NavigableMap<String, String> model = new TreeMap<>();
    try (RocksStateStore store = openStore(path)) {
      for (int round = 0; round < 200; round++) {
        NavigableMap<String, String> previousModel = new TreeMap<>(model);
        try (StateStore.View view = store.openView()) {
          store.writeBatch(
              batch -> {
                for (int count = random.nextInt(300); count > 0; count--) {
                  byte[] key = keys.get();
                  int choice = random.nextInt(100);
                  if (choice == 0) {
                    byte[] toKey = keys.get();
                    batch.deleteRange(key, toKey);
                    model
                        .tailMap(toHex(key))
                        .keySet()
                        .removeIf(other -> other.compareTo(toHex(toKey)) < 0);
                  } else if (choice < 20) {
                    batch.delete(key);
                    model.remove(toHex(key));
                  } else {
                    byte[] value = new byte[2 + random.nextInt(200)];
                    random.nextBytes(value);
                    batch.put(key, value, 1, value.length - 2);
                    model.put(toHex(key), toHex(Arrays.copyOfRange(value, 1, value.length - 1)));
                  }
                }
              });
          assertThat(scanRows(view, createKey(0x10000000), createKey(0xF0000000)))
              .isEqualTo(previousModel.subMap("10000000", "f0000000"));
        }
        List<byte[]> readKeys = List.of(keys.get(), keys.get(), keys.get());
        assertThat(store.getValues(readKeys).stream().map(RocksStateStoreTest::toHex).toList())
            .isEqualTo(readKeys.stream().map(key -> model.get(toHex(key))).toList());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ascending,false",
    "descending,false",
    "random,false",
    "ascending,true",
    "descending,true",
    "random,true"
  })
  void skipsFewEntriesPerScanOfQueueWithManyDeletions(String order, boolean reverse)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    NavigableSet<Integer> items = new TreeSet<>(List.of(0));
    int roundCount = 600;
    try (RocksStateStore store = openStore(path)) {
      store.writeBatch(batch -> batch.put(createKey(0), new byte[1], 0, 1));
      long startCount = store.countSkippedEntries();
      for (int round = 0; round < roundCount; round++) {
        List<Integer> added = new ArrayList<>();
        for (int i = round * 20 + 1; i <= round * 20 + 20; i++) {
          added.add(
              switch (order) {
                case "ascending" -> i;
                case "descending" -> Integer.MAX_VALUE - i;
                default -> random.nextInt(1, Integer.MAX_VALUE);
              });
        }
        try (StateStore.View olderView = store.openView()) {
          List<String> olderKeys = items.stream().map(item -> toHex(createKey(item))).toList();
          store.writeBatch(
              batch -> {
                items.tailSet(1).forEach(item -> batch.delete(createKey(item)));
                added.forEach(item -> batch.put(createKey(item), new byte[1], 0, 1));
              });
          items.tailSet(1).clear();
          items.addAll(added);
          try (StateStore.View view = store.openView()) {
            assertThat(listKeys(view, reverse))
                .isEqualTo(items.stream().map(item -> toHex(createKey(item))).toList());
          }
          assertThat(listKeys(olderView, reverse)).isEqualTo(olderKeys);
        }
      }
      // Stepping over all deletions would take 12,000 entries per scan on average.
      assertThat((store.countSkippedEntries() - startCount) / (2L * roundCount))
          .isBetween(20L, 300L);
    }
  }

  /** Returns the keys in ascending order, whichever way they were scanned. */
  private static List<String> listKeys(StateStore.View view, boolean reverse) throws IOException {
    List<String> keys = new ArrayList<>();
    view.scanRows(new byte[0], MAX_KEY, reverse, (key, _) -> keys.add(toHex(key)));
    return reverse ? keys.reversed() : keys;
  }

  /** The limiter keeps the credit of its last period at the higher rate. */
  @Test
  void pacesFlushAfterAnUnpacedOne() throws IOException {
    try (RocksStateStore store = RocksStateStore.open(path, CLUSTER_ID, 1 << 30)) {
      writeNumberedBatch(store, 0);
      store.flush();
      for (int batchIndex = 0; batchIndex < (24 << 20) / (500 * KEYS_PER_BATCH); batchIndex++) {
        writeNumberedBatch(store, batchIndex);
      }
      long startNanos = System.nanoTime();
      store.flushPaced();
      assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)).isGreaterThan(750);
    }
  }

  @Test
  void runsBarrierBeforeFlushOfFullWriteBuffer() throws Exception {
    CompletableFuture<List<String>> namesAtBarrier = new CompletableFuture<>();
    try (RocksStateStore store = openStore(path)) {
      store.setFlushBarrier(
          () -> namesAtBarrier.complete(FileSystemDirectory.open(path).listFiles()));
      for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
        writeNumberedBatch(store, batchIndex);
      }
      assertThat(namesAtBarrier.get(1, TimeUnit.MINUTES)).noneMatch(name -> name.endsWith(".sst"));
    }
  }

  /** No disk has {@code Long.MAX_VALUE} bytes free, and every disk has one. */
  @ParameterizedTest
  @CsvSource({"9223372036854775807, false", "9223372036854775807, true", "1, false"})
  void freesDeletedRowsOnlyBelowReserve(long reserveBytes, boolean deletesRange) throws Exception {
    try (RocksStateStore store = RocksStateStore.open(path, CLUSTER_ID, 16 << 20, reserveBytes)) {
      for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
        writeNumberedBatch(store, batchIndex);
      }
      store.flush();
      store.writeBatch(
          batch -> {
            if (deletesRange) {
              batch.deleteRange(createKey(1), MAX_KEY);
            } else {
              IntStream.range(1, 10 * KEYS_PER_BATCH).forEach(i -> batch.delete(createKey(i)));
            }
          });
      store.flush();
      assertThat(store.getCompactionBytes()).isGreaterThan(500_000);
      store.getReclaimer().runStep();
      assertThat(store.getProperty("rocksdb.live-sst-files-size") < 10_000)
          .isEqualTo(reserveBytes > 1);
      assertThat(scanRows(store.openView(), new byte[0], MAX_KEY)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesCompactedTablesWithoutTruncatingLinkedCopies(boolean symbolic, @TempDir Path copy)
      throws Exception {
    try (RocksStateStore store = openStore(path)) {
      for (int batchIndex = 0; batchIndex < 60; batchIndex++) {
        writeNumberedBatch(store, batchIndex);
      }
      store.flush();
    }
    Path table = listTableFiles().getFirst();
    long tableBytes = Files.size(table);
    assertThat(tableBytes).isGreaterThan(FileSystemDirectory.DELETION_STEP_BYTES);
    Path copiedTable = Files.move(table, copy.resolve("table"));
    var _ =
        symbolic
            ? Files.createSymbolicLink(table, copiedTable)
            : Files.createLink(table, copiedTable);

    try (RocksStateStore store = RocksStateStore.open(path, CLUSTER_ID, 16 << 20, Long.MAX_VALUE)) {
      store.writeBatch(batch -> batch.delete(createKey(1)));
      store.flush();
      store.getReclaimer().runStep();
      long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      while (listTableFiles().size() > 1) {
        assertThat(System.nanoTime()).isLessThan(deadlineNanos);
        LockSupport.parkNanos(1_000_000);
      }
    }
    assertThat(table).doesNotExist();
    assertThat(copiedTable).hasSize(tableBytes);
  }

  /** Includes the tables that await their deletion. */
  private List<Path> listTableFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(file -> file.getFileName().toString().contains(".sst")).toList();
    }
  }

  /** Writes batches until it is killed, and prints the index of each. */
  static final class WriterProcess {
    private WriterProcess() {}

    public static void main(String[] arguments) throws IOException {
      RocksStateStore store = openStore(Path.of(arguments[0]));
      for (int batchIndex = 0; batchIndex < 5000; batchIndex++) {
        writeNumberedBatch(store, batchIndex);
        if (batchIndex == 50) {
          store.flush();
        }
        System.out.println(batchIndex);
      }
    }
  }

  @Test
  void keepsPrefixOfBatchesAndLeavesNoLibraryAfterSigkill(@TempDir Path temporaryDirectory)
      throws Exception {
    ProcessBuilder builder = JavaProcesses.createBuilder(WriterProcess.class, path.toString());
    builder.command().add(1, "-Djava.io.tmpdir=" + temporaryDirectory);
    Process process = builder.redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      assertThat(output.lines().anyMatch("300"::equals)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(temporaryDirectory).isEmptyDirectory();
    assertThat(path).isDirectoryNotContaining("glob:**.so");
    try (RocksStateStore store = openStore(path)) {
      NavigableMap<String, String> rows = scanRows(store.openView(), new byte[0], MAX_KEY);
      assertThat(rows.size()).isGreaterThan(51 * KEYS_PER_BATCH);
      assertThat(rows.size() % KEYS_PER_BATCH).isZero();
      assertThat(rows.lastKey()).isEqualTo(toHex(createKey(rows.size() - 1)));
    }
  }

  /** Lets RocksDB's flush thread fail in the barrier, or exits while it is inside. */
  static final class ExitingProcess {
    private ExitingProcess() {}

    public static void main(String[] arguments) throws IOException {
      RocksStateStore store = openStore(Path.of(arguments[0]));
      CompletableFuture<Boolean> barrierEntered = new CompletableFuture<>();
      store.setFlushBarrier(
          () -> {
            if (arguments[1].equals("failure")) {
              throw new IOException("sync failed");
            }
            barrierEntered.complete(true);
            while (true) {
              LockSupport.park();
            }
          });
      var _ =
          barrierEntered.thenRunAsync(
              arguments[1].equals("exit")
                  ? () -> System.exit(5)
                  : () -> Runtime.getRuntime().halt(6));
      writeNumberedBatch(store, 0);
      store.flush();
    }
  }

  @ParameterizedTest
  @CsvSource({"failure, 3", "exit, 5", "halt, 6"})
  void processEndsWhileFlushThreadIsInBarrier(String cause, int exitCode) throws Exception {
    Process process =
        JavaProcesses.createBuilder(ExitingProcess.class, path.toString(), cause).start();
    try {
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).isEqualTo(exitCode);
    } finally {
      process.destroyForcibly();
    }
  }

  /** The names are a character above U+FFFF in UTF-8, and an umlaut in ISO 8859-1. */
  @ParameterizedTest
  @ValueSource(strings = {"%F0%A0%AE%B7", "gr%FCn+a"})
  void reopensBelowPathThatIsNotAscii(String encodedName) throws IOException {
    Path storePath = Path.of(URI.create(path.toUri() + encodedName + "/state"));
    try (RocksStateStore store = openStore(storePath)) {
      writeNumberedBatch(store, 0);
      store.flush();
    }
    assertThat(storePath.resolve("CURRENT")).exists();
    try (RocksStateStore store = openStore(storePath)) {
      assertThat(store.getValues(List.of(createKey(0))).getFirst()).hasSize(500);
    }
  }

  @Test
  void reportsDamagedPropertiesOfTableThatOpeningDoesNotLoad() throws Exception {
    openStore(path).close();
    try (Options options = new Options().setDisableAutoCompactions(true);
        RocksDB database = RocksDB.open(options, path.toString());
        FlushOptions flushOptions = new FlushOptions()) {
      for (int number = 0; number < 60; number++) {
        database.put(createKey(number), new byte[1]);
        database.flush(flushOptions);
        database.compactRange(createKey(number), createKey(number));
      }
    }
    List<String> tables =
        FileSystemDirectory.open(path).listFiles().stream()
            .filter(name -> name.endsWith(".sst"))
            .toList();
    assertThat(tables).hasSize(60);
    Path table = path.resolve(tables.get(30));
    flipBit(table, Files.size(table) - 300);
    assertThatThrownBy(() -> openStore(path)).isInstanceOf(DataDamagedException.class);
  }

  /** For a path lookup, a link in place of the directory equals a mount. */
  @Test
  void leavesDirectoryUnchangedThatReplacesItsOwnDuringFlush(@TempDir Path parent)
      throws IOException {
    Path table = createStoreAndFindFile(".sst");
    List<String> expectedNames = FileSystemDirectory.open(path).listFiles();
    byte[] expectedTable = Files.readAllBytes(table);
    Path mountPoint = parent.resolve("state");
    try (RocksStateStore store = openStore(mountPoint)) {
      store.setFlushBarrier(
          () -> {
            Files.move(mountPoint, parent.resolve("hidden"));
            Files.createSymbolicLink(mountPoint, path);
          });
      writeNumberedBatch(store, 1);
      store.flush();
    }
    assertThat(FileSystemDirectory.open(path).listFiles()).isEqualTo(expectedNames);
    assertThat(table).hasBinaryContent(expectedTable);
    try (RocksStateStore store = openStore(parent.resolve("hidden"))) {
      assertThat(store.getValues(List.of(createKey(KEYS_PER_BATCH)))).doesNotContainNull();
    }
  }

  @Test
  void classifiesErrorsOfOperatingSystem() {
    assertThat(translateError("While appending to file: 17.sst: Disk quota exceeded"))
        .isInstanceOf(DiskFullException.class);
    assertThat(translateError("While pread offset 0 len 53: 17.sst: Input/output error"))
        .isExactlyInstanceOf(IOException.class);
    assertThat(translateError("While fdatasync: 17.sst: Input/output error"))
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void namesTableThatCannotBeRead() throws IOException {
    try (DescriptorPath directory = DescriptorPath.open(path)) {
      IOException failure =
          translateError(
              "While pread offset 0 len 53: %s/17.sst: Input/output error"
                  .formatted(directory.getName()));
      assertThat(((UnreadableDataException) failure.getCause()).getFile())
          .isEqualTo(path.toRealPath().resolve("17.sst"));
    }
  }

  private static IOException translateError(String message) {
    return RocksCalls.translateFailure(
        new RocksDBException(
            message, new Status(Status.Code.IOError, Status.SubCode.None, message)));
  }

  private Path createStoreAndFindFile(String nameFragment) throws IOException {
    try (RocksStateStore store = openStore(path)) {
      writeNumberedBatch(store, 0);
      store.flush();
    }
    return path.resolve(
        FileSystemDirectory.open(path).listFiles().stream()
            .filter(name -> name.contains(nameFragment))
            .findFirst()
            .orElseThrow());
  }

  private static void flipBit(Path file, long offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= 1;
    Files.write(file, content);
  }

  @Test
  void reportsDamagedBlockInsteadOfAbsentKey() throws IOException {
    flipBit(createStoreAndFindFile(".sst"), 100);
    try (RocksStateStore store = openStore(path)) {
      assertThatThrownBy(() -> store.getValues(List.of(createKey(0), createKey(99))))
          .isInstanceOf(DataDamagedException.class)
          .hasMessageContaining(path.toRealPath().toString());
      assertThatThrownBy(() -> scanRows(store.openView(), new byte[0], MAX_KEY))
          .isInstanceOf(DataDamagedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT", "MANIFEST", "TENURE"})
  void reportsMissingFile(String nameFragment) throws IOException {
    Files.delete(createStoreAndFindFile(nameFragment));
    assertThatThrownBy(() -> openStore(path)).isInstanceOf(DataDamagedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT", "MANIFEST", "TENURE"})
  void reportsDamagedEndOfFile(String nameFragment) throws IOException {
    Path file = createStoreAndFindFile(nameFragment);
    flipBit(file, Files.size(file) - 3);
    assertThatThrownBy(() -> openStore(path)).isInstanceOf(DataDamagedException.class);
  }

  @Test
  void readsValuesThatFirstReleaseKeptInBlobFiles() throws Exception {
    openStore(path).close();
    try (Options options = new Options().setEnableBlobFiles(true);
        RocksDB database = RocksDB.open(options, path.toString());
        FlushOptions flushOptions = new FlushOptions()) {
      database.put(createKey(1), new byte[5000]);
      database.flush(flushOptions);
    }
    assertThat(path).isDirectoryContaining("glob:**.blob");
    try (RocksStateStore store = openStore(path)) {
      assertThat(store.getValues(List.of(createKey(1))).getFirst()).hasSize(5000);
      assertThat(scanRows(store.openView(), new byte[0], MAX_KEY)).hasSize(1);
    }
  }

  @Test
  void rejectsOtherCluster() throws IOException {
    openStore(path).close();
    assertThatThrownBy(() -> RocksStateStore.open(path, new UUID(7, 7), 16 << 20))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining(CLUSTER_ID.toString());
  }
}
