package io.tenure.storage.valuelog;

import static io.tenure.storage.valuelog.SimulatedValueLog.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.state.format.DamagedRowException;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.UnreadableRowException;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.Limits;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ValueLogStoreTest {
  private static final byte[] MAX_KEY = {-1};

  private final SimulatedValueLog node = new SimulatedValueLog(1);

  @AfterEach
  void closeStore() throws IOException {
    node.closeStore();
  }

  private void putRows(int partition, int fromNumber, int toNumber, int valueLength)
      throws IOException {
    node.store.writeBatch(
        batch -> {
          for (int number = fromNumber; number < toNumber; number++) {
            batch.put(createKey(partition, number), node.createValue(valueLength), 0, valueLength);
          }
        });
  }

  private void overwriteRandomRows(int rowCount, int valueLength) throws IOException {
    node.store.writeBatch(
        batch -> {
          for (int i = 0; i < 50; i++) {
            byte[] key = createKey(0, node.random.nextInt(rowCount));
            batch.put(key, node.createValue(valueLength), 0, valueLength);
          }
        });
  }

  private static int countRows(StateStore.View view, byte[] fromKey) throws IOException {
    int[] rowCount = {0};
    view.scanRows(fromKey, MAX_KEY, (_, _) -> ++rowCount[0] > 0);
    return rowCount[0];
  }

  @Test
  void keepsNoChangeOfABatchWhoseProducerFails() throws IOException {
    node.openStore();
    putRows(0, 0, 3, 1000);

    assertThatThrownBy(
            () ->
                node.store.writeBatch(
                    batch -> {
                      batch.delete(createKey(0, 0));
                      batch.put(createKey(0, 3), node.createValue(1000), 0, 1000);
                      batch.put(createKey(0, 4), node.createValue(1000), 0, 1000);
                      throw new UncheckedIOException(new IOException("a read failed"));
                    }))
        .hasMessageContaining("a read failed");

    assertThat(node.store.getValues(List.of(createKey(0, 0), createKey(0, 3), createKey(0, 4))))
        .map(value -> value != null)
        .containsExactly(true, false, false);
  }

  @Test
  void measuresIndexedAndInlineRowsAcrossRestart() throws IOException {
    node.options = new ValueLogOptions(100_000, 16 << 10, 0);
    node.openStore();
    putRows(1, 0, 100, 200);
    putRows(1, 50, 100, 400);
    node.store.writeBatch(batch -> batch.delete(createKey(1, 0)));
    putRows(0, 0, 20_000, 20);
    long valueBytes = 49 * 200 + 50 * 400;
    for (int run = 0; run < 2; run++) {
      assertThat(measureRows(0).rowCount()).isEqualTo(20_000);
      assertThat(measureRows(1).rowCount()).isEqualTo(99);
      // Half of each value is compressible.
      assertThat(measureRows(1).byteCount()).isBetween(valueBytes / 2, valueBytes * 2 / 3);
      assertThat(measureRows(2)).isEqualTo(StateStore.RowUsage.NONE);
      node.store.flush();
      node.machine.losePower();
      node.openStore();
    }
  }

  private StateStore.RowUsage measureRows(int partition) {
    var usage =
        node.store.measureKeyRows(Arrays.copyOf(createKey(partition, 0), Keyspace.SUFFIX_OFFSET));
    while (!usage.isDone()) {
      node.store.countInlineRows();
    }
    return usage.join();
  }

  @Test
  void endsAScanBeforeALargeRowThatTheVisitorDeclines() throws IOException {
    node.openStore();
    byte[] largeValue = new byte[100_000];
    node.random.nextBytes(largeValue);
    putRows(0, 0, 6, 1000);
    node.putRow(createKey(0, 1), largeValue);
    node.putRow(createKey(0, 4), largeValue);
    List<Integer> valueLengths = new ArrayList<>();

    try (StateStore.View view = node.store.openView()) {
      view.scanRows(
          createKey(0, 0),
          MAX_KEY,
          new StateStore.RowVisitor() {
            @Override
            public boolean visitRow(byte[] key, byte[] value) {
              return valueLengths.add(value.length);
            }

            @Override
            public boolean acceptLargeRow(byte[] key) {
              return valueLengths.size() < 4;
            }
          });
    }

    assertThat(valueLengths).containsExactly(1000, 100_000, 1000, 1000);
  }

  @Test
  void hashesLikeReferenceSipHash() {
    KeyHasher hasher = new KeyHasher(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);
    assertThat(hasher.computeHash(new byte[0]))
        .isEqualTo(new KeyHash(0xe6a825ba047f81a3L, 0x930255c71472f66dL & ~Location.MASK));
    assertThat(hasher.computeHash(HexFormat.of().parseHex("000102030405060708090a0b0c0d0e")))
        .isEqualTo(new KeyHash(0x11a8b03399e99354L, 0xd9c3cf970fec087eL & ~Location.MASK));
  }

  @Test
  void padsEveryRecordSizeByUnderTwoPercent() {
    for (int size = 1; size <= Location.MAX_RECORD_BYTES; size++) {
      long location = Location.create(size, true);
      int padding = Location.getRecordBytes(location) - size;
      if (padding < 0 || padding > size / 64 || Location.getOffset(location) != 0) {
        throw new AssertionError("size %d has padding %d".formatted(size, padding));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      ints = {0, 16, 127, 128, 32 << 10, (1 << 20) + 40, RecordBuffer.MAX_VALUE_BYTES, 3 << 20})
  void readsValueAfterPowerLoss(int valueLength) throws IOException {
    byte[] value = new byte[valueLength];
    node.random.nextBytes(value);
    node.openStore();
    node.putRow(createKey(0, 0), value);
    node.store.flush();
    node.machine.losePower();
    node.openStore();
    assertThat(node.getValue(createKey(0, 0))).isEqualTo(value);
  }

  @Test
  void answersWithoutBlockingUnlessPageIsUncached() throws IOException {
    byte[] withDeadline = {(byte) 0x81, 1, 0, 5, 9};
    byte[] withoutDeadline = {(byte) 0x81, 1, 7, 0, 9};
    ValueLogStore store = node.openStore();
    node.putRow(createKey(0, 0), withDeadline);
    node.putRow(createKey(0, 1), withoutDeadline);
    assertThat(store.tryGetValue(createKey(0, 0))).isEqualTo(withDeadline);
    node.cacheHitProbability = 0;
    assertThat(store.tryGetValue(createKey(0, 0))).isSameAs(StateStore.WOULD_BLOCK);
    assertThat(store.tryGetValue(createKey(0, 2))).isNull();
    assertThat(IntStream.range(0, 3).mapToObj(i -> store.mayHaveDeadline(createKey(0, i))))
        .containsExactly(true, false, false);
  }

  @Test
  void keepsRowsInlineBeyondIndexMemoryAndPrefersLargeOnes() throws IOException {
    node.options = new ValueLogOptions(100_000, 16 << 10, 0);
    ValueLogStore store = node.openStore();
    putRows(0, 0, 20_000, 16);
    assertThat(store.getIndexBytes()).isBetween(40_000L, 50_000L);
    putRows(1, 0, 20_000, 200);
    putRows(2, 0, 1000, 5000);
    assertThat(store.getIndexBytes()).isBetween(80_000L, 100_000L);
    assertThat(store.tryGetValue(createKey(2, 0))).hasSize(5000);
    assertThat(store.tryGetValue(createKey(2, 999))).isSameAs(StateStore.WOULD_BLOCK);
    assertThat(countRows(store.openView(), new byte[0])).isEqualTo(41_000);

    store.writeBatch(new Keyspace(1, (byte) 0)::deleteRows);
    putRows(2, 999, 1000, 5000);
    assertThat(store.tryGetValue(createKey(2, 999))).hasSize(5000);
  }

  @ParameterizedTest(name = "collectorRuns={0}")
  @ValueSource(booleans = {true, false})
  void boundsDiskAndIndexJournalUnderUniformOverwrites(boolean collectorRuns) throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 3000, 400);
    long liveBytes = node.getUsedBytes();
    long maxUsedBytes = 0;
    for (int round = 0; round < 600; round++) {
      overwriteRandomRows(3000, 400);
      while (collectorRuns && store.collectGarbage()) {
        maxUsedBytes = Math.max(maxUsedBytes, node.getUsedBytes());
      }
      maxUsedBytes = Math.max(maxUsedBytes, node.getUsedBytes());
    }
    assertThat((double) maxUsedBytes / liveBytes).isBetween(1.3, collectorRuns ? 1.65 : 2.2);
    assertThat(node.orderedRows.getRowCount()).isLessThan(3000 + 1000);
  }

  @Test
  void leavesNewSegmentsUntilTheirHotRowsAreReplaced() throws IOException {
    int rowCount = 10_000;
    int roundCount = 600;
    int rowsPerRound = 100;
    ValueLogStore store = node.openStore();
    putRows(0, 0, rowCount, 400);
    int loadSegmentCount = node.directory.listFiles().size();
    for (int round = 0; round < roundCount; round++) {
      for (int count = 0; count < rowsPerRound; count++) {
        // Approximately Zipf's distribution.
        int number = (int) Math.pow(rowCount, node.random.nextDouble());
        node.putRow(createKey(0, number), node.createValue(400));
      }
      node.collectAllGarbage();
    }
    store.flush();

    double writtenSegmentCount = (double) loadSegmentCount * roundCount * rowsPerRound / rowCount;
    int lastId = Segment.parseName(node.directory.listFiles().getLast());
    double copiesPerWrite = (lastId - loadSegmentCount) / writtenSegmentCount - 1;
    assertThat(copiesPerWrite).isLessThan(0.95); // It is 1.11 if only emptiness counts.
  }

  @Test
  void reclaimsSmallShareOfGarbageOnNearlyFullDisk() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 5000, 400);
    long usedBytes = node.getUsedBytes();
    node.machine.getDisk().setTotalBytes(usedBytes + usedBytes / 25);
    store.writeBatch(
        batch -> IntStream.range(0, 1000).forEach(i -> batch.delete(createKey(0, 5 * i))));
    node.collectAllGarbage();
    assertThat(node.getUsedBytes()).isLessThan(usedBytes * 87 / 100);
    assertThat(countRows(store.openView(), new byte[0])).isEqualTo(4000);
  }

  @Test
  void keepsOnlySegmentsOfChangedRowsForOpenView() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 2000, 400);
    putRows(1, 0, 100, 400);
    long liveBytes = node.getUsedBytes();
    StateStore.View view = store.openView(createKey(1, 0), MAX_KEY);
    for (int round = 0; round < 5; round++) {
      putRows(0, 0, 2000, 400);
      putRows(1, 0, 200, 400);
    }
    node.collectAllGarbage();
    assertThat(node.getUsedBytes()).isLessThan(liveBytes * 3 / 2);
    assertThat(countRows(view, createKey(1, 0))).isEqualTo(100);
  }

  @Test
  void writesNoTombstoneForAbsentKey() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1, 400);
    node.orderedRows.writeBatch(batch -> batch.put(createKey(0, 1), new byte[1], 0, 1));
    store.writeBatch(batch -> batch.delete(createKey(0, 1)));
    // The row was put behind the store's back, so it shows that no deletion was passed on.
    assertThat(node.orderedRows.tryGetValue(createKey(0, 1))).isNotNull();
  }

  @Test
  void evictsColdRows() throws IOException {
    node.options = new ValueLogOptions(1 << 20, 1 << 20, 1 << 18);
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1000, 400);
    long firstBytes = node.getUsedBytes();
    assertThat(node.evictedBytes).isZero();
    store.writeBatch(
        batch -> {
          batch.setCold(true);
          batch.put(createKey(1, 0), node.createValue(100_000), 0, 100_000);
        });
    assertThat(node.evictedBytes).isEqualTo(node.getUsedBytes() - firstBytes);
  }

  @Test
  void reportsEveryFlippedBitAsDamageOfOneRow() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1, 300);
    long recordBytes = node.getUsedBytes();
    putRows(0, 1, 3, 300);
    store.flush();
    Map<String, byte[]> intactFiles = node.directory.copyFiles();
    for (long offset = 0; offset < recordBytes; offset++) {
      node.closeStore();
      node.directory.restoreFiles(intactFiles);
      node.directory.flipBit(Segment.formatName(1), offset);
      node.openStore();
      assertOnlyFirstRowIsDamaged(2);
    }
  }

  @Test
  void keepsDamageDetectableWhenRowIsRelocated() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1000, 300);
    node.directory.flipBit(Segment.formatName(1), 50);
    node.holdFreeBytes(10_000);
    store.writeBatch(batch -> batch.deleteRange(createKey(0, 2), MAX_KEY));
    node.collectAllGarbage();
    assertThat(node.directory.listFiles()).doesNotContain(Segment.formatName(1));
    assertOnlyFirstRowIsDamaged(1);
  }

  @Test
  void confinesTruncatedRecordToItsRowAlsoWhenItIsRelocated() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 1, 2, 300);
    long intactBytes = node.getUsedBytes();
    putRows(0, 0, 1, 300);
    putRows(0, 2, 1000, 300);
    store.flush();
    node.directory.openFile(Segment.formatName(1)).truncate(intactBytes);
    node.cacheHitProbability = 0;
    assertThatThrownBy(() -> store.getValues(List.of(createKey(0, 0))))
        .isInstanceOf(DamagedRowException.class);
    node.holdFreeBytes(10_000);
    store.writeBatch(batch -> batch.deleteRange(createKey(0, 2), MAX_KEY));
    node.collectAllGarbage();
    assertThat(node.directory.listFiles()).doesNotContain(Segment.formatName(1));
    assertOnlyFirstRowIsDamaged(1);
  }

  @Test
  void collectorKeepsRowsThatItCannotRead() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1000, 300);
    byte[] value = node.getValue(createKey(0, 0));
    node.cacheHitProbability = 0;
    node.sectors.failReads(Segment.formatName(1), 0, Long.MAX_VALUE);
    assertThatThrownBy(() -> node.getValue(createKey(0, 0)))
        .isInstanceOf(UnreadableDataException.class);
    node.holdFreeBytes(10_000);
    store.writeBatch(batch -> batch.deleteRange(createKey(0, 2), MAX_KEY));
    node.collectAllGarbage();
    node.sectors.clearFault();
    assertThat(node.getValue(createKey(0, 0))).isEqualTo(value);
  }

  @Test
  void scanNamesRowThatItCannotRead() throws IOException {
    node.openStore();
    putRows(0, 0, 1000, 300);
    node.cacheHitProbability = 0;
    node.sectors.failReads(Segment.formatName(1), 0, Long.MAX_VALUE);
    try (StateStore.View view = node.store.openView()) {
      assertThatThrownBy(() -> countRows(view, new byte[0]))
          .hasCauseInstanceOf(UnreadableDataException.class)
          .isInstanceOfSatisfying(
              UnreadableRowException.class,
              failure -> assertThat(failure.storeKey).isEqualTo(createKey(0, 0)));
    }
  }

  private void assertOnlyFirstRowIsDamaged(int intactCount) throws IOException {
    assertThat(node.store.tryGetValue(createKey(0, 0))).isSameAs(StateStore.WOULD_BLOCK);
    assertThatThrownBy(() -> node.getValue(createKey(0, 0)))
        .isInstanceOfSatisfying(
            DamagedRowException.class,
            damage -> assertThat(damage.storeKey).isEqualTo(createKey(0, 0)));
    try (StateStore.View view = node.store.openView()) {
      assertThatThrownBy(() -> countRows(view, new byte[0]))
          .isInstanceOf(DamagedRowException.class);
      assertThat(countRows(view, createKey(0, 1))).isEqualTo(intactCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing file", "short file", "missing index row", "missing secret"})
  void reportsDamageAtStart(String damage) throws IOException {
    node.openStore();
    for (int number = 0; number < 3; number++) {
      putRows(0, number, number + 1, 300);
    }
    node.store.flush();
    node.closeStore();
    List<byte[]> indexKeys = new ArrayList<>();
    node.orderedRows
        .openView()
        .scanRows(MAX_KEY, new byte[] {-1, 2}, (key, _) -> indexKeys.add(key));
    switch (damage) {
      case "missing file" -> node.directory.deleteFile(Segment.formatName(1));
      case "short file" ->
          node.directory.openFile(Segment.formatName(1)).truncate(node.getUsedBytes() - 1);
      case "missing index row" ->
          node.orderedRows.writeBatch(batch -> batch.delete(indexKeys.get(2)));
      default -> node.orderedRows.writeBatch(batch -> batch.delete(indexKeys.getFirst()));
    }
    node.orderedRows.flush();
    assertThatThrownBy(node::openStore).isInstanceOf(DataDamagedException.class);
  }

  @Test
  void failsEveryFlushAfterFailedSync() throws IOException {
    ValueLogStore store = node.openStore();
    putRows(0, 0, 1, 16);
    node.machine.getDisk().setSyncFailing(true);
    assertThatThrownBy(store::flush).hasMessageContaining("cannot sync values-00001");
    node.machine.getDisk().setSyncFailing(false);
    assertThatThrownBy(store::flush).hasMessageContaining("cannot sync values-00001");
    assertThatThrownBy(store::syncValues).hasMessageContaining("cannot sync values-00001");
  }

  @Test
  void sharesFewFilesAmongAllPartitions() throws IOException {
    node.options = new ValueLogOptions(1 << 20, 1 << 20, 0);
    node.openStore();
    node.store.writeBatch(
        batch -> {
          for (int partition = 0; partition < Limits.MAX_PARTITIONS; partition++) {
            batch.put(createKey(partition, 0), new byte[16], 0, 16);
          }
        });
    node.store.flush();
    ValueLogStore store = node.openStore();
    assertThat(node.directory.listFiles()).hasSize(1);
    assertThat(countRows(store.openView(), new byte[0])).isEqualTo(Limits.MAX_PARTITIONS);
    assertThat(store.getIndexBytes()).isLessThanOrEqualTo(256L * Limits.MAX_PARTITIONS);
  }
}
