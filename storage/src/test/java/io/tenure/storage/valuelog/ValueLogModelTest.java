package io.tenure.storage.valuelog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.StateStore;
import io.tenure.simulation.SimulatedCrashError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the store with a sorted map under random calls, full disks, kills and power losses at
 * any disk call. {@code -Dtenure.seeds=N} runs more seeds.
 */
final class ValueLogModelTest {
  private static final int CRASH_COUNT = 6;
  private static final int PARTITION_COUNT = 2;
  private static final byte[] MAX_KEY = {-1, -1};

  @SuppressWarnings("ArrayRecordComponent")
  private record OpenView(
      StateStore.View view, byte[] fromKey, byte[] toKey, NavigableMap<byte[], byte[]> rows) {}

  /** The rows at the last flush and after each later batch. A crash must keep one of them. */
  private final List<NavigableMap<byte[], byte[]>> states = new ArrayList<>();

  private final List<OpenView> views = new ArrayList<>();
  private SimulatedValueLog node;
  private RandomGenerator random;
  private int keyCount;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.seeds", 100));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsPrefixOfBatchesThatIncludesFlushedOnes(long seed) throws IOException {
    runModel(new SimulatedValueLog(seed));
  }

  /**
   * The calls are the same up to the crash, so each disk call of the workload is interrupted once.
   */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void survivesPowerLossBeforeEveryDiskCall(long seed) throws IOException {
    int callCount = 0;
    while (new ValueLogModelTest().crashAfterCalls(seed, callCount)) {
      callCount++;
    }
    assertThat(callCount).isGreaterThan(100);
  }

  /** Returns false if the workload ended before the crash. */
  private boolean crashAfterCalls(long seed, int callCount) throws IOException {
    node = new SimulatedValueLog(seed);
    random = node.random;
    keyCount = 16;
    node.flushProbability = 0.2;
    node.options = new ValueLogOptions(1 << 20, 2048, 0);
    states.add(new TreeMap<>(Arrays::compareUnsigned));
    writeRowsOfFirstRelease();
    restartStore();
    node.machine.getDisk().injectFaultAfterCalls(callCount, node.machine::losePower);
    boolean crashed = false;
    try {
      for (int step = 0; step < 60; step++) {
        runRandomCall();
      }
      node.collectAllGarbage();
    } catch (SimulatedCrashError _) {
      crashed = true;
    }
    restartStore();
    checkSpaceIsReclaimed();
    node.closeStore();
    return crashed;
  }

  @Test
  void failsIfOrderedStoreFlushesBeforeValuesAreSynced() {
    assertThatThrownBy(
            () -> {
              for (long seed = 0; seed < 100; seed++) {
                SimulatedValueLog broken = new SimulatedValueLog(seed);
                broken.callsBarrier = false;
                new ValueLogModelTest().runModel(broken);
              }
            })
        .isInstanceOf(DataDamagedException.class);
  }

  private void runModel(SimulatedValueLog newNode) throws IOException {
    node = newNode;
    random = node.random;
    keyCount = 4 << random.nextInt(7);
    node.cacheHitProbability = random.nextDouble();
    node.flushProbability = random.nextBoolean() ? 0.2 : 0.01;
    states.add(new TreeMap<>(Arrays::compareUnsigned));
    if (random.nextBoolean()) {
      writeRowsOfFirstRelease();
    }
    for (int crash = 0; crash < CRASH_COUNT; crash++) {
      node.options =
          new ValueLogOptions(
              HashTable.ENTRY_BYTES * (random.nextBoolean() ? 10_000L : random.nextInt(keyCount)),
              1024 << random.nextInt(6),
              random.nextInt(1 << 17));
      restartStore();
      if (random.nextBoolean()) {
        node.machine
            .getDisk()
            .injectFaultAfterCalls(
                random.nextInt(1 << random.nextInt(11)), node.machine::losePower);
      }
      try {
        for (int step = random.nextInt(300); step > 0; step--) {
          runRandomCall();
        }
        if (random.nextInt(3) > 0) {
          node.machine.losePower();
        }
      } catch (SimulatedCrashError _) {
        // The power loss was injected.
      }
    }
    restartStore();
    checkSpaceIsReclaimed();
    node.closeStore();
  }

  /** Release 0.1.0 kept every row in the ordered store. */
  private void writeRowsOfFirstRelease() {
    for (int i = 0; i < keyCount; i++) {
      byte[] key = drawKey();
      byte[] value = node.createValue(random.nextInt(1, 600));
      node.orderedRows.writeBatch(batch -> batch.put(key, value, 0, value.length));
      states.getLast().put(key, value);
    }
    node.orderedRows.flush();
  }

  private void runRandomCall() throws IOException {
    int choice = random.nextInt(100);
    if (choice < 30) {
      writeRandomBatch();
    } else if (choice < 32) {
      writeBatchOnFullDisk();
    } else if (choice < 55) {
      for (int count = random.nextInt(20); count > 0; count--) {
        node.store.collectGarbage();
      }
    } else if (choice < 57) {
      node.machine.getDisk().setTotalBytes(node.getUsedBytes() + random.nextInt(3000));
      node.store.collectGarbage();
      node.machine.getDisk().setTotalBytes(SimulatedValueLog.DISK_BYTES);
    } else if (choice < 62) {
      node.store.flush();
      states.subList(0, states.size() - 1).clear();
    } else if (choice < 67) {
      byte[] fromKey = random.nextBoolean() ? new byte[0] : drawKey();
      byte[] toKey = random.nextBoolean() ? MAX_KEY : drawKey();
      if (Arrays.compareUnsigned(fromKey, toKey) <= 0) {
        views.add(
            new OpenView(node.store.openView(fromKey, toKey), fromKey, toKey, states.getLast()));
      }
    } else if (choice < 75 && !views.isEmpty()) {
      OpenView view = views.get(random.nextInt(views.size()));
      checkScan(view, random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 20));
      if (random.nextBoolean()) {
        view.view.close();
        views.remove(view);
      }
    } else {
      checkReads(Stream.generate(this::drawKey).limit(10).toList());
    }
  }

  private byte[] drawKey() {
    Keyspace keyspace = new Keyspace(random.nextInt(PARTITION_COUNT), (byte) random.nextInt(2));
    int number = random.nextInt(1 + random.nextInt(keyCount));
    return keyspace.createKey(
        random.nextInt(10) == 0 ? Keyspace.DEADLINES : Keyspace.KEYS,
        number == 0 ? new byte[0] : new byte[] {(byte) number});
  }

  private void writeRandomBatch() throws IOException {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(states.getLast());
    states.add(rows);
    node.store.writeBatch(
        batch -> {
          for (int count = random.nextInt(1 << random.nextInt(7)); count > 0; count--) {
            addRandomChange(batch, rows);
          }
        });
  }

  private void addRandomChange(StateStore.Batch batch, NavigableMap<byte[], byte[]> rows) {
    byte[] key = drawKey();
    int choice = random.nextInt(400);
    if (choice < 2) {
      Keyspace keyspace = new Keyspace(Keyspace.decodePartition(key), (byte) random.nextInt(2));
      byte[] fromKey = choice == 0 ? key : keyspace.getSectionStart(0);
      byte[] toKey = choice == 0 ? drawKey() : keyspace.getSectionStart(Keyspace.SECTION_COUNT);
      if (Arrays.compareUnsigned(fromKey, toKey) <= 0) {
        batch.deleteRange(fromKey, toKey);
        rows.subMap(fromKey, toKey).clear();
      }
    } else if (choice < 60) {
      batch.delete(key);
      rows.remove(key);
    } else if (choice < 70) {
      batch.setCold(random.nextBoolean());
    } else if (choice < 80) {
      // The collector runs beside a writer that has appended records and not committed them.
      try {
        node.store.collectGarbage();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    } else {
      byte[] padded =
          node.createValue(2 + random.nextInt(choice == 80 ? 50_000 : 1 << (choice % 11)));
      batch.put(key, padded, 1, padded.length - 2);
      rows.put(key, Arrays.copyOfRange(padded, 1, padded.length - 1));
    }
  }

  private void writeBatchOnFullDisk() throws IOException {
    node.machine.getDisk().setTotalBytes(node.getUsedBytes() + random.nextInt(3000));
    int[] remainingCalls = {random.nextInt(5)};
    node.freeSpaceListener =
        () -> {
          // This ends the writer's pause at once.
          LockSupport.unpark(Thread.currentThread());
          if (remainingCalls[0]-- == 0) {
            node.machine.getDisk().setTotalBytes(SimulatedValueLog.DISK_BYTES);
          }
        };
    try {
      writeRandomBatch();
    } finally {
      node.freeSpaceListener = () -> {};
      node.machine.getDisk().setTotalBytes(SimulatedValueLog.DISK_BYTES);
    }
  }

  @SuppressWarnings("ReferenceEquality") // WOULD_BLOCK is a sentinel.
  private void checkReads(List<byte[]> keys) throws IOException {
    List<byte[]> values = node.store.getValues(keys);
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      byte[] expected = states.getLast().get(key);
      assertThat(values.get(i)).isEqualTo(expected);
      byte[] value = node.store.tryGetValue(key);
      if (value != StateStore.WOULD_BLOCK) {
        assertThat(value).isEqualTo(expected);
      }
      if (expected != null && Keyspace.mayHaveDeadline(expected, 0, expected.length)) {
        assertThat(node.store.mayHaveDeadline(key)).isTrue();
      }
    }
  }

  private static void checkScan(OpenView view, int limit) throws IOException {
    List<ByteBuffer> visited = new ArrayList<>();
    view.view.scanRows(
        view.fromKey,
        view.toKey,
        (key, value) -> {
          Collections.addAll(visited, ByteBuffer.wrap(key), ByteBuffer.wrap(value));
          return visited.size() / 2 < limit;
        });
    List<ByteBuffer> expected = listKeysAndValues(view.rows.subMap(view.fromKey, view.toKey));
    assertThat(visited).isEqualTo(expected.stream().limit(2L * limit).toList());
  }

  private static List<ByteBuffer> listKeysAndValues(Map<byte[], byte[]> rows) {
    return rows.entrySet().stream()
        .flatMap(row -> Stream.of(ByteBuffer.wrap(row.getKey()), ByteBuffer.wrap(row.getValue())))
        .toList();
  }

  private void restartStore() throws IOException {
    views.clear();
    node.machine.getDisk().setTotalBytes(SimulatedValueLog.DISK_BYTES);
    openDespitePowerLoss();
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (StateStore.View view = node.store.openView()) {
      view.scanRows(new byte[0], MAX_KEY, (key, value) -> rows.put(key, value) == null);
    }
    List<ByteBuffer> recovered = listKeysAndValues(rows);
    assertThat(states.stream().anyMatch(state -> listKeysAndValues(state).equals(recovered)))
        .as("a prefix of the batches leads to the recovered rows")
        .isTrue();
    states.clear();
    states.add(rows);
    checkReads(Stream.generate(this::drawKey).limit(4L * keyCount).toList());
  }

  private void openDespitePowerLoss() throws IOException {
    node.machine.getDisk().injectFaultAfterCalls(random.nextInt(10), node.machine::losePower);
    try {
      node.openStore();
    } catch (SimulatedCrashError _) {
      openDespitePowerLoss();
    }
    node.machine.getDisk().cancelInjectedFault();
  }

  /** No record, reference or row of the index may be left behind. */
  private void checkSpaceIsReclaimed() throws IOException {
    for (int step = 0; step < 100; step++) {
      runRandomCall();
    }
    node.store.writeBatch(batch -> batch.deleteRange(new byte[0], MAX_KEY));
    node.collectAllGarbage();
    for (OpenView view : views) {
      checkScan(view, Integer.MAX_VALUE);
      view.view.close();
    }
    node.holdFreeBytes(0);
    node.collectAllGarbage();
    assertThat(node.getUsedBytes()).isLessThanOrEqualTo(node.options.segmentBytes() / 20);
    assertThat(node.orderedRows.getRowCount()).as("rows beside the secret").isOne();
    assertThat(node.store.getIndexBytes()).isZero();
  }
}
