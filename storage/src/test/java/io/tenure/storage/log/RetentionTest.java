package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.LogStore;
import io.tenure.core.store.RecoveredLog;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RetentionTest {
  private final SimulatedStore node = new SimulatedStore(1);

  @Test
  void deletesOnlyCheckpointedRecordsAboveByteLimit() throws IOException {
    node.settings.retentionBytes = 20_000;
    DiskLogStore store = node.openStore();
    List<LogRecord> records = node.appendRecords(0, 1, 400);
    store.markCommitted(0, 400);
    store.markCheckpointed(0, 100);
    node.runForSeconds(2);
    assertThat(store.getFirstIndex(0)).isBetween(80L, 101L);
    assertThat(store.needsCheckpoint()).isTrue();

    store.markCheckpointed(0, 400);
    node.runForSeconds(2);
    assertThat(store.needsCheckpoint()).isFalse();
    assertThat(store.getArchiveBytes()).isBetween(15_000L, 20_000L);
    assertThat(node.machine.getDisk().getUsedBytes()).isLessThan(60_000);
    assertThat(node.readRecords(0, 400))
        .isEqualTo(records.subList((int) store.getFirstIndex(0) - 1, 400));
  }

  @Test
  void keepsHeldRecordsAboveByteLimitUntilHoldEnds() throws IOException {
    node.settings.retentionBytes = 20_000;
    DiskLogStore store = node.openStore();
    store.holdRecords(0, 100);
    node.appendRecords(0, 1, 400);
    store.markCheckpointed(0, 400);
    node.runForSeconds(2);
    assertThat(store.getFirstIndex(0)).isBetween(80L, 101L);
    assertThat(store.needsCheckpoint()).isFalse();

    store.holdRecords(0, LogStore.NO_HOLD);
    node.runForSeconds(2);
    assertThat(store.getArchiveBytes()).isLessThanOrEqualTo(20_000);
  }

  @Test
  void deletesHeldRecordsOnceHistoryExceedsAvailableSpace() throws IOException {
    node.settings.retentionBytes = 20_000;
    DiskLogStore store = node.openStore();
    store.holdRecords(0, 0);
    node.appendRecords(0, 1, 400);
    store.markCheckpointed(0, 400);
    node.runForSeconds(2);
    assertThat(store.getFirstIndex(0)).isOne();
    long archiveBytes = store.getArchiveBytes();

    SimulatedDisk disk = node.machine.getDisk();
    disk.setTotalBytes(disk.getUsedBytes() + 2 * node.settings.diskReserveBytes);
    node.runForSeconds(2);
    assertThat(store.getArchiveBytes()).isLessThanOrEqualTo(archiveBytes / 2);
  }

  @Test
  void deletesLaterFilesWhileUncommittedRecordPinsOldestFile() throws IOException {
    node.settings.retentionBytes = 20_000;
    DiskLogStore store = node.openStore();
    List<LogRecord> uncommitted = node.appendRecords(1, 1, 1);
    node.appendRecords(0, 1, 400);
    store.markCheckpointed(0, 400);
    node.runForSeconds(2);
    assertThat(store.getArchiveBytes()).isLessThanOrEqualTo(20_000);
    assertThat(store.needsCheckpoint()).isFalse();
    assertThat(node.readRecords(1, 1)).isEqualTo(uncommitted);
  }

  @Test
  void countsDowntimeOnlyWithinOneBoot() throws IOException {
    node.settings.retention = Duration.ofHours(1);
    node.openStore();
    node.appendRecords(0, 1, 40);
    node.runForSeconds(1800);
    node.machine.losePower();
    node.runForSeconds(86_400);
    node.openStore().markCheckpointed(0, 40);
    node.runForSeconds(1700);
    assertThat(node.store.getFirstIndex(0)).isEqualTo(1);

    node.process.kill();
    node.runForSeconds(200);
    node.openStore().markCheckpointed(0, 40);
    node.runForSeconds(2);
    assertThat(node.store.getFirstIndex(0)).isGreaterThan(1);
  }

  @Test
  void expiresRecordsOfSegmentThatNeverFills() throws IOException {
    node.settings.journalSegmentBytes = 1 << 20;
    node.settings.retention = Duration.ofSeconds(80);
    node.openStore();
    node.appendRecords(0, 1, 3);
    node.store.markCheckpointed(0, 3);
    node.runForSeconds(79);
    assertThat(node.store.getFirstIndex(0)).isEqualTo(1);
    node.runForSeconds(15);
    assertThat(node.openStore().getRecoveredLogs())
        .containsExactly(new RecoveredLog(0, new LogPosition(1, 3), 3, 3, null));
  }

  @Test
  void leavesAsMuchFreeSpaceAsArchiveUsesByDefault() throws IOException {
    SimulatedDisk disk = node.machine.getDisk();
    disk.setTotalBytes(400_000);
    DiskLogStore store = node.openStore();
    for (long index = 1; index <= 2000; index++) {
      node.appendRecords(0, index, index);
      store.markCheckpointed(0, index);
    }
    assertThat(store.getArchiveBytes())
        .isBetween(140_000L, disk.getTotalBytes() - disk.getUsedBytes());
  }

  @Test
  void deletesHistoryBeforeFreeSpaceReachesReserve() throws IOException {
    node.settings.retentionBytes = 1L << 40;
    node.settings.diskReserveBytes = 40_000;
    node.machine.getDisk().setTotalBytes(200_000);
    DiskLogStore store = node.openStore();
    for (long index = 1; index <= 2000; index++) {
      node.appendRecords(0, index, index);
      store.markCheckpointed(0, index);
      assertThat(store.isNearlyFull()).isFalse();
    }
    assertThat(store.getArchiveBytes()).isGreaterThan(50_000);
  }

  @Test
  void deletesHistoryAndAcceptsRecordsAfterDiskFillsCompletely() throws IOException {
    node.settings.diskReserveBytes = 100_000;
    DiskLogStore store = node.openStore();
    node.appendRecords(0, 1, 200);
    SimulatedDisk disk = node.machine.getDisk();
    disk.setTotalBytes(disk.getUsedBytes());
    for (long index = 201; index <= 1000; index++) {
      node.appendRecords(0, index, index);
      store.markCheckpointed(0, index);
    }
    assertThat(store.isNearlyFull()).isTrue();
    assertThat(store.getFirstIndex(0)).isGreaterThan(900);

    disk.setTotalBytes(1 << 30);
    node.runForSeconds(2);
    assertThat(store.isNearlyFull()).isFalse();
  }
}
