package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.ProgressTimer;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.RecoveredLog;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class DiskLogStoreTest {
  private final SimulatedStore node = new SimulatedStore(1);

  @Test
  void syncsRecordsOfOneIterationTogether() throws IOException {
    DiskLogStore store = node.openStore();
    List<Long> durableSequences = new ArrayList<>();
    store.setSyncListener(durableSequences::add);
    long lastSequence = 0;
    for (int partition = 0; partition < 4096; partition++) {
      lastSequence = store.append(partition, SimulatedStore.createRecord(1, 1, new byte[10]));
    }
    node.simulation.runFor(Duration.ofMillis(100));
    store.markCommitted(0, 1);
    store.saveClockSample(0, new ClockSample(1, 2));
    node.simulation.runFor(Duration.ofMillis(100));
    assertThat(durableSequences).containsExactly(lastSequence);
  }

  /** Otherwise a read of many scattered blocks on a slow disk would look like a hung one. */
  @Test
  void changesIdOfOldestReadWithItsProgress() throws IOException {
    DiskLogStore store = node.openStore();
    node.appendRecords(0, 1, 100);
    List<LogRecord> records = new ArrayList<>();
    store.read(0, 1, 100, Integer.MAX_VALUE, records::addAll);
    Set<Long> ids = new HashSet<>(Set.of(store.getOldestReadId()));

    node.simulation.runUntil(
        () -> {
          ids.add(store.getOldestReadId());
          return !records.isEmpty();
        },
        Duration.ofSeconds(1));

    assertThat(store.getOldestReadId()).isEqualTo(ProgressTimer.IDLE);
    assertThat(ids).hasSizeGreaterThan(2);
  }

  @Test
  void raisesCounterOfIdleStoreOnlyAfterRegistration() throws IOException {
    node.openStore();
    node.appendRecords(0, 1, 3);
    node.runForSeconds(3);
    assertThat(node.store.getSyncedCounter()).isEqualTo(StoreCounter.ZERO);

    List<StoreCounter> firstCounters = new ArrayList<>();
    node.store.startIncarnation(7);
    node.store.requestSync(() -> firstCounters.add(node.store.getSyncedCounter()));
    assertThat(node.store.getSyncedCounter()).isEqualTo(StoreCounter.ZERO);
    node.runForSeconds(5);
    assertThat(firstCounters).containsExactly(new StoreCounter(7, 1));
    assertThat(node.store.getSyncedCounter()).isGreaterThanOrEqualTo(new StoreCounter(7, 5));
  }

  @Test
  void recoversSyncedCounterAfterPowerLossAndArchiving() throws IOException {
    node.openStore().startIncarnation(2);
    node.appendRecords(0, 1, 100);
    StoreCounter reportedCounter = node.store.getSyncedCounter();
    node.machine.losePower();
    StoreCounter recoveredCounter = node.openStore().getSyncedCounter();
    assertThat(recoveredCounter).isGreaterThanOrEqualTo(reportedCounter);

    // These records archive every segment that holds a counter entry.
    node.appendRecords(0, 101, 200);
    node.runForSeconds(2);
    assertThat(node.openStore().getSyncedCounter()).isEqualTo(recoveredCounter);
  }

  @Test
  void advancesClockSampleToPowerLossAndRestartsItOncePerBoot() throws IOException {
    ClockSample sample = new ClockSample(77, node.machine.getNanos());
    node.openStore().saveClockSample(0, sample);
    // These records move the sample from the journal to the manifest.
    node.appendRecords(1, 1, 100);
    assertThat(node.openStore().getRecoveredLogs().getFirst().clockSample()).isEqualTo(sample);

    node.runForSeconds(100);
    long poweredMicros = (node.machine.getNanos() - sample.localNanos()) / 1000;
    node.machine.losePower();
    node.runForSeconds(50);
    ClockSample recoveredSample = node.openStore().getRecoveredLogs().getFirst().clockSample();
    assertThat(recoveredSample.localNanos()).isEqualTo(node.machine.getNanos());
    assertThat(recoveredSample.timeMicros() - 77)
        .isBetween(poweredMicros - 1_100_000, poweredMicros);
    for (long index = 101; index <= 160; index += 3) {
      node.appendRecords(1, index, index + 2);
      node.runForSeconds(index % 2);
      assertThat(node.openStore().getRecoveredLogs().getFirst().clockSample())
          .isEqualTo(recoveredSample);
    }
  }

  @Test
  void keepsDroppedBatchInvalidWhenSecondTornWriteSuppliesItsMissingSector() throws IOException {
    String name = JournalSegment.formatName(1);
    int secondSectorOffset = 3 * 512;
    node.awaitDurable(
        node.openStore().append(0, SimulatedStore.createRecord(1, 1, node.createBody(3000))));
    node.process.kill();
    byte[] sector =
        Arrays.copyOfRange(
            node.directory.copyFiles().get(name), secondSectorOffset, secondSectorOffset + 512);
    node.directory.openFile(name).write(secondSectorOffset, ByteBuffer.allocate(512));
    assertThat(node.openStore().getRecoveredLogs()).isEmpty();

    node.directory.openFile(name).write(secondSectorOffset, ByteBuffer.wrap(sector));
    assertThat(node.openStore().getRecoveredLogs()).isEmpty();
  }

  @Test
  void writesHistoryOfManyCallsToOneFile() throws IOException {
    node.settings.journalSegmentBytes = 1 << 20;
    DiskLogStore store = node.openStore();
    List<LogRecord> history = node.appendRecords(0, 1, 20);
    for (int partition = 1; partition <= 50; partition++) {
      store.reset(partition, history.getLast().getPosition(), () -> {});
      assertThat(prependHistory(partition, history.subList(0, 10))).isFalse();
      assertThat(prependHistory(partition, history.subList(10, 20))).isTrue();
      assertThat(prependHistory(partition, history.subList(0, 10))).isTrue();
    }
    node.runForSeconds(3);
    assertThat(node.listFiles(ArchiveFile.NAME_PREFIX)).hasSize(1);
    node.machine.losePower();
    assertThat(node.openStore().getRecoveredLogs().getLast())
        .isEqualTo(new RecoveredLog(50, LogPosition.ORIGIN, 20, 20, null));
    assertThat(node.readRecords(50, 20)).isEqualTo(history);
  }

  @Test
  void refusesHistoryAboveByteLimit() throws IOException {
    node.settings.retentionBytes = 1000;
    node.openStore().reset(0, new LogPosition(1, 1), () -> {});
    assertThat(prependHistory(0, List.of(SimulatedStore.createRecord(1, 1, new byte[1000]))))
        .isFalse();
    assertThat(node.store.getFirstIndex(0)).isEqualTo(2);
  }

  @Test
  void readsMoreArchiveFilesThanItKeepsOpen() throws IOException {
    node.openStore();
    List<LogRecord> records = node.appendRecords(0, 1, 3000);
    assertThat(node.listFiles(ArchiveFile.NAME_PREFIX)).hasSizeGreaterThan(150);
    assertThat(node.listFiles(JournalSegment.NAME_PREFIX)).hasSizeLessThanOrEqualTo(4);
    assertThat(node.readRecords(0, 3000)).isEqualTo(records);
  }

  @Test
  void slowsAppendsToRateOfArchiving() throws IOException {
    node.archiveDelayNanos = 100_000_000;
    node.openStore();
    List<LogRecord> records = node.appendRecords(0, 1, 1000);
    assertThat(node.listFiles(JournalSegment.NAME_PREFIX)).hasSizeBetween(16, 20);
    assertThat(node.readRecords(0, 1000)).isEqualTo(records);
  }

  private boolean prependHistory(int partition, List<LogRecord> records) {
    List<Boolean> results = new ArrayList<>();
    node.store.prependHistory(partition, records, results::add);
    node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
    return results.getFirst();
  }
}
