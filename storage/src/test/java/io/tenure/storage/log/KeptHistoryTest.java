package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** R23: a reset keeps the committed records that it is told to, and the trim mark. */
final class KeptHistoryTest {
  /** The partition's committed records, and those of them that the store must have. */
  private final List<LogRecord> history = new ArrayList<>();

  private final BitSet storedIndexes = new BitSet();
  private SimulatedStore node = new SimulatedStore(1);
  private long epoch = 1;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.seeds", 100));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsCommittedRangesAndNoUncommittedRecord(long seed) throws IOException {
    node = new SimulatedStore(seed);
    node.openStore();
    for (int round = 0; round < 4; round++) {
      appendCommittedRecords(node.random.nextInt(1, 40));
      installSnapshot();
      restartRandomly();
      assertStoredRecords();
      if (node.random.nextBoolean()) {
        copyRecords(node.random.nextInt(1, 60));
        restartRandomly();
        assertStoredRecords();
      }
    }
    copyRecords(history.size());
    node.openStore();
    assertThat(node.readRecords(0, history.size())).isEqualTo(history);

    node.settings.retention = Duration.ofSeconds(8);
    node.store.markCheckpointed(0, history.size());
    node.runForSeconds(30);
    assertThat(node.listFiles("archive-")).isEmpty();
    node.openStore();
  }

  @Test
  void keepsNothingAfterAppendOrRevocation() throws IOException {
    node.openStore();
    appendCommittedRecords(5);
    awaitCall(done -> node.store.keepHistory(0, 5, done));
    appendCommittedRecords(1);
    awaitCall(done -> node.store.reset(0, new LogPosition(0, 6), done));
    assertThat(node.store.getFirstIntactIndex(0)).isEqualTo(7);

    appendCommittedRecords(2);
    awaitCall(done -> node.store.keepHistory(0, 8, done));
    awaitCall(done -> node.store.keepHistory(0, 0, done));
    node.openStore();
    awaitCall(done -> node.store.reset(0, new LogPosition(0, 20), done));

    assertThat(node.store.getFirstIntactIndex(0)).isEqualTo(21);
  }

  @Test
  void keepsTrimMarkOfDeletedReplica() throws IOException {
    node.openStore();
    appendCommittedRecords(5);

    node.store.markTrimmed(0);
    awaitCall(done -> node.store.reset(0, LogPosition.ORIGIN, done));
    node.openStore();

    assertThat(node.store.getHistoryBounds(0).trimIndex()).isEqualTo(6);
  }

  @Test
  void storesTrimMarkBeforeSnapshotOnFullDisk() throws IOException {
    node.settings.diskReserveBytes = 1 << 20;
    node.openStore();
    appendCommittedRecords(5);
    node.machine.getDisk().setTotalBytes(node.machine.getDisk().getUsedBytes() + (1 << 20));
    node.runForSeconds(2);

    awaitCall(done -> node.store.keepHistory(0, 5, done));
    node.openStore();
    awaitCall(done -> node.store.reset(0, new LogPosition(0, 20), done));

    assertThat(node.store.getHistoryBounds(0).trimIndex()).isEqualTo(6);
  }

  @Test
  void writesNoTrimEntryAtFeatureLevel2() throws IOException {
    node.settings.diskReserveBytes = 1 << 20;
    node.openStore();
    appendCommittedRecords(5);
    node.machine.getDisk().setTotalBytes(node.machine.getDisk().getUsedBytes() + (1 << 20));
    node.runForSeconds(2);

    awaitCall(done -> node.store.keepLevel2History(0, 5, done));
    node.openStore();
    awaitCall(done -> node.store.reset(0, new LogPosition(0, 20), done));

    assertThat(node.store.getHistoryBounds(0).trimIndex()).isOne();
  }

  private void appendCommittedRecords(int count) {
    for (int i = 0; i < count; i++) {
      history.add(SimulatedStore.createRecord(history.size() + 1L, epoch, node.createBody(400)));
      storedIndexes.set(history.size());
      node.awaitDurable(node.store.append(0, history.getLast()));
    }
    node.store.markCommitted(0, history.size());
  }

  /** The log ends with records that never commit, and may reach beyond the snapshot. */
  private void installSnapshot() throws IOException {
    int commitIndex = history.size();
    for (int count = node.random.nextInt(20), index = 1; index <= count; index++) {
      node.store.append(
          0, SimulatedStore.createRecord((long) commitIndex + index, epoch, node.createBody(400)));
    }
    epoch++;
    for (int count = node.random.nextInt(1, 30); count > 0; count--) {
      history.add(SimulatedStore.createRecord(history.size() + 1L, epoch, node.createBody(400)));
    }
    awaitCall(done -> node.store.keepHistory(0, commitIndex, done));
    restartRandomly();
    awaitCall(done -> node.store.reset(0, new LogPosition(0, history.size()), done));
  }

  private void copyRecords(int maxCount) {
    for (int count = 0; count < maxCount && node.store.getFirstIndex(0) > 1; count++) {
      int index = (int) node.store.getFirstIndex(0) - 1;
      assertThat(storedIndexes.get(index)).as("index %d is copied again", index).isFalse();
      awaitCall(
          done -> node.store.prependHistory(0, history.subList(index - 1, index), _ -> done.run()));
      storedIndexes.set(index);
    }
    node.simulation.runUntil(
        () -> node.store.getHistoryBounds(0).durable(), SimulatedStore.TIMEOUT);
  }

  private void restartRandomly() throws IOException {
    if (node.random.nextBoolean()) {
      node.machine.losePower();
      node.machine.powerOn();
      node.openStore();
    }
  }

  private void assertStoredRecords() {
    for (int index = 1; index <= history.size(); index++) {
      List<List<LogRecord>> results = new ArrayList<>();
      node.store.readIntactBackward(0, index, 1, results::add);
      node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
      List<LogRecord> records = results.getFirst();
      assertThat(records.isEmpty())
          .as("index %d is missing", index)
          .isNotEqualTo(storedIndexes.get(index));
      assertThat(records).isEqualTo(history.subList(index - records.size(), index));
    }
  }

  private void awaitCall(Consumer<Runnable> call) {
    AtomicBoolean done = new AtomicBoolean();
    call.accept(() -> done.set(true));
    node.simulation.runUntil(done::get, SimulatedStore.TIMEOUT);
  }
}
