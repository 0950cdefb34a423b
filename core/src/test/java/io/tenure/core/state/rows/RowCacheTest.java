package io.tenure.core.state.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.LeaseIds;
import io.tenure.simulation.MemoryStateStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final MemoryStateStore store = new MemoryStateStore();
  private RowCache cache = new RowCache(CAPACITY_BYTES, 0);
  private RowTable table = createTable(0);
  private long lastIndex;

  @BeforeEach
  void blockReads() {
    store.setBlocksReads(() -> true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void batchAndReadRowAreUnaffectedByLaterChanges(int valueBytes) {
    Key key = createKey(0);
    Row first = commitValue(table, key, valueBytes);
    Row readRow = table.getCommittedRow(key);
    StoreBatch firstBatch = drainChanges(table);
    Row second = commitValue(table, key, valueBytes);
    StoreBatch secondBatch = drainChanges(table);
    Row third = commitValue(table, key, valueBytes);

    writeBatch(firstBatch);
    assertSameRow(Row.decode(findStoredValue(table, key)), first);
    writeBatch(secondBatch);
    assertSameRow(Row.decode(findStoredValue(table, key)), second);
    assertSameRow(readRow, first);
    assertSameRow(table.getCommittedRow(key), third);
  }

  @Test
  void overwriteOfDirtyRowTakesNoMemory() {
    commitValue(table, createKey(0), 100);
    long usedBytes = cache.getUsedBytes();
    for (int i = 0; i < 1000; i++) {
      commitValue(table, createKey(0), i % 100);
    }
    assertThat(cache.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void overwriteReleasesLargeValueAndReadsDoNotCopyIt() {
    for (int i = 0; i < 20; i++) {
      commitValue(table, createKey(0), 1 << 20);
    }
    assertThat(table.getDirtyBytes()).isBetween(1L << 20, (1L << 20) + 4096);
    assertThat(table.getCommittedRow(createKey(0)).array())
        .isSameAs(table.getCommittedRow(createKey(0)).array());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16, 512, 4000, 5000, 1 << 20})
  void stalledBatchDoesNotBlockEvictionOfOtherRows(int valueBytes) {
    Row unwritten = commitValue(table, createKey(-1), 100);
    drainChanges(table);
    RowTable otherTable = createTable(1);
    for (int i = 0; i < 8 * CAPACITY_BYTES / (valueBytes + 64); i++) {
      commitValue(otherTable, createKey(i), valueBytes);
      assertThat(otherTable.findReadyAddress(createKey(i))).isNotEqualTo(RowIndex.NO_ADDRESS);
      if (otherTable.getDirtyBytes() > CAPACITY_BYTES / 4) {
        writeBatch(drainChanges(otherTable));
      }
      cache.evictRows();
      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
    assertSameRow(table.getCommittedRow(createKey(-1)), unwritten);
  }

  @Test
  void countsWholePagesForLargeValueInSmallHeap() {
    assertThat(RowSegment.estimateHeapBytes(1 << 20, 384 << 20)).isEqualTo(2 << 20);
    assertThat(RowSegment.estimateHeapBytes(1 << 20, 512 << 20)).isLessThan((1 << 20) + 1024);
    assertThat(RowSegment.estimateHeapBytes(64 << 10, 64 << 20)).isLessThan(65 << 10);
  }

  @Test
  void writtenBacklogIsEvictedWithItsIndex() {
    for (int i = 0; i < 200_000; i++) {
      commitValue(table, createKey(i), 16);
    }
    cache.evictRows();
    assertThat(countCachedRows(table, 200_000)).isEqualTo(200_000);

    writeBatch(drainChanges(table));
    cache.evictRows();
    assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    assertThat(countCachedRows(table, 200_000)).isGreaterThan(4000);
  }

  @Test
  void retainsRowThatIsReadWhileOthersPassThrough() {
    Row hotRow = readRow(table, createKey(-1));
    for (int i = 0; i < 100_000; i++) {
      readRow(table, createKey(i));
      cache.evictRows();
      if (i % 1000 == 0) {
        assertThat(table.findReadyAddress(createKey(-1))).isNotEqualTo(RowIndex.NO_ADDRESS);
      }
    }
    assertSameRow(table.getCommittedRow(createKey(-1)), hotRow);
    assertThat(countCachedRows(table, 1000)).isZero();
  }

  @Test
  void rowsThatAreReadOnceDoNotDisplaceFrequentOnes() {
    for (int i = 5000; i < 50_000; i++) {
      readRow(table, createKey(i < 30_000 ? i % 5000 : -i));
      readRow(table, createKey(i));
      cache.evictRows();
    }

    assertThat(countCachedRows(table, 5000)).isGreaterThan(4000);
  }

  @Test
  void writesOfUnreadTableDoNotDisplaceLoadedRows() {
    IntStream.range(0, 1000).forEach(i -> readRow(table, createKey(i)));
    RowTable secondary = createTable(1);
    for (int i = 0; i < 20_000; i++) {
      commitValue(secondary, createKey(i), 512);
      if (i % 100 == 0) {
        writeBatch(drainChanges(secondary));
      }
      cache.evictRows();
    }
    assertThat(countCachedRows(table, 1000)).isEqualTo(1000);
  }

  @Test
  void loadDoesNotRestoreOlderRowAfterEvictionOfNewerOne() {
    Key key = createKey(0);
    PinnedKey pinned = table.pinKey(key);
    pinned.loading = true;
    pinned.queuedTaskCount++;
    pinned.valueTaskCount++;
    Row newer = commitValue(table, key, 2 * CAPACITY_BYTES);
    writeBatch(drainChanges(table));
    cache.evictRows();

    table.completeLoad(pinned, null);
    assertSameRow(table.getCommittedRow(key), newer);
    pinned.queuedTaskCount--;
    table.releaseKey(pinned);
    assertThat(table.findReadyAddress(key)).isEqualTo(RowIndex.NO_ADDRESS);
    assertThat(cache.getUsedBytes()).isLessThan(1024);
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 20_000, 200_000, 2_000_000})
  void matchesMapUnderRandomChangesWithDelayedBatches(int capacityBytes) {
    SplittableRandom random = new SplittableRandom(capacityBytes);
    cache = new RowCache(capacityBytes, random.nextLong());
    List<RowTable> tables = List.of(createTable(0), createTable(1), createTable(2));
    Map<List<Object>, Row> expectedRows = new HashMap<>();
    ArrayDeque<StoreBatch> batches = new ArrayDeque<>();
    for (int step = 0; step < 100_000; step++) {
      RowTable rows = tables.get(random.nextInt(tables.size()));
      Key key = createKey(random.nextInt(1 << random.nextInt(13)));
      int choice = random.nextInt(100);
      if (choice < 45) {
        int valueBytes = random.nextInt(1 << random.nextInt(14)) - 1;
        expectedRows.put(List.of(rows, key), commitValue(rows, key, valueBytes));
      } else if (choice < 97) {
        assertSameRow(
            readRow(rows, key), expectedRows.getOrDefault(List.of(rows, key), Row.createAbsent(0)));
      } else if (choice < 98) {
        batches.add(drainChanges(rows));
      } else if (!batches.isEmpty()) {
        writeBatch(batches.remove());
      }
      cache.evictRows();
    }
    tables.forEach(rows -> batches.add(drainChanges(rows)));
    batches.forEach(this::writeBatch);
    cache.evictRows();
    assertThat(cache.getUsedBytes()).isBetween(0L, (long) capacityBytes);
  }

  @Test
  void tableThatDoesNotServeIndexesNoRowAndWritesLastRowOfEachKey() {
    table.setServing(false);
    Map<Key, Row> expectedRows = new HashMap<>();
    for (int i = 0; i < 300; i++) {
      // Small and large values alternate, so the order of the segments is not that of the changes.
      int valueBytes = i % 3 == 0 ? 5000 : i % 5 - 1;
      expectedRows.put(createKey(i % 7), commitValue(table, createKey(i % 7), valueBytes));
    }
    writeBatch(drainChanges(table));

    assertThat(cache.index.getRowCount()).isZero();
    expectedRows.forEach((key, expected) -> assertSameRow(readRow(table, key), expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void promotedTableReadsLatestRowWithoutWaitingForWriter(int writtenBatchCount) {
    List<Row> expectedRows = new ArrayList<>();
    List<StoreBatch> batches = new ArrayList<>();
    // Batch i has the last row of key i. Only the first is indexed, and the last stays dirty.
    for (int i = 0; i < 4; i++) {
      expectedRows.add(commitValue(table, createKey(i), 10));
      commitValue(table, createKey(i + 1), 10);
      table.setServing(false);
      if (i < 3) {
        batches.add(drainChanges(table));
      }
    }
    batches.subList(0, writtenBatchCount).forEach(this::writeBatch);

    table.setServing(true);
    assertThat(countCachedRows(table, 4)).isEqualTo(4 - writtenBatchCount);
    for (int i = 0; i < 4; i++) {
      assertSameRow(readRow(table, createKey(i)), expectedRows.get(i));
    }
  }

  @Test
  void promotionIndexesOnlyKeysThatAreUsed() {
    table.setServing(false);
    List<Row> rows =
        IntStream.range(0, 1000).mapToObj(i -> commitValue(table, createKey(i), 10)).toList();

    table.setServing(true);
    assertSameRow(readRow(table, createKey(7)), rows.get(7));
    assertThat(cache.index.getRowCount()).isOne();
  }

  @Test
  void tableWithFrequentTtlsStaysIndexed() {
    table.setServing(false);
    table.commitRow(createKey(0), new Row(new byte[0], 0, 0, 1, LeaseIds.NONE, 1000));
    writeBatch(drainChanges(table));
    assertThat(table.isIndexing()).isTrue();

    commitValue(table, createKey(1), 10);
    writeBatch(drainChanges(table));
    assertThat(table.isIndexing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 20_000, 2_000_000})
  void matchesMapWhileTablesStartAndStopServing(int capacityBytes) {
    SplittableRandom random = new SplittableRandom(capacityBytes);
    cache = new RowCache(capacityBytes, random.nextLong());
    List<RowTable> tables = List.of(createTable(0), createTable(1), createTable(2));
    boolean[] serving = {true, true, true};
    Map<List<Object>, Row> expectedRows = new HashMap<>();
    ArrayDeque<StoreBatch> batches = new ArrayDeque<>();
    for (int step = 0; step < 100_000; step++) {
      int tableIndex = random.nextInt(tables.size());
      RowTable rows = tables.get(tableIndex);
      Key key = createKey(random.nextInt(1 << random.nextInt(8)));
      int choice = random.nextInt(100);
      if (choice < 40) {
        int valueBytes = random.nextInt(1 << random.nextInt(14)) - 1;
        expectedRows.put(List.of(rows, key), commitValue(rows, key, valueBytes));
      } else if (choice < 45) {
        batches.add(drainChanges(rows));
      } else if (choice < 51 && !batches.isEmpty()) {
        writeBatch(batches.remove());
      } else if (choice == 51) {
        serving[tableIndex] = !serving[tableIndex];
        rows.setServing(serving[tableIndex]);
      } else if (serving[tableIndex]) {
        assertSameRow(
            readRow(rows, key), expectedRows.getOrDefault(List.of(rows, key), Row.createAbsent(0)));
      }
      cache.evictRows();
    }
    tables.forEach(rows -> batches.add(drainChanges(rows)));
    batches.forEach(this::writeBatch);
    cache.evictRows();
    assertThat(cache.getUsedBytes()).isBetween(0L, (long) capacityBytes);
  }

  private RowTable createTable(int partition) {
    return new RowTable(new Keyspace(partition, (byte) 0), cache, store);
  }

  private static Key createKey(int number) {
    return new Key(("key/" + number).getBytes(UTF_8));
  }

  /** A {@code valueBytes} of -1 deletes the key. */
  private Row commitValue(RowTable rows, Key key, int valueBytes) {
    byte[] value = new byte[Math.max(0, valueBytes)];
    Arrays.fill(value, (byte) ++lastIndex);
    Row row = new Row(value, 0, valueBytes, lastIndex, LeaseIds.NONE, 0);
    rows.commitRow(key, row);
    return row;
  }

  private Row readRow(RowTable rows, Key key) {
    if (rows.findReadyAddress(key) == RowIndex.NO_ADDRESS) {
      PinnedKey pinned = rows.pinKey(key);
      pinned.loading = true;
      rows.completeLoad(pinned, findStoredValue(rows, key));
    }
    return rows.getCommittedRow(key);
  }

  private byte[] findStoredValue(RowTable rows, Key key) {
    return store.getValues(List.of(rows.keyspace.createKey(Keyspace.KEYS, key.bytes))).getFirst();
  }

  private static long countCachedRows(RowTable rows, int keyCount) {
    return IntStream.range(0, keyCount)
        .filter(i -> rows.findReadyAddress(createKey(i)) != RowIndex.NO_ADDRESS)
        .count();
  }

  private static StoreBatch drainChanges(RowTable rows) {
    StoreBatch batch = new StoreBatch();
    rows.drainChanges(batch, /* hasDeadlines= */ false);
    return batch;
  }

  private void writeBatch(StoreBatch batch) {
    store.writeBatch(batch::applyChanges);
    store.flush();
    batch.runCallbacks();
  }

  private static void assertSameRow(Row actual, Row expected) {
    assertThat(actual.getVersion()).isEqualTo(expected.getVersion());
    if (expected.isPresent()) {
      assertThat(actual.copyValue()).isEqualTo(expected.copyValue());
    }
  }
}
