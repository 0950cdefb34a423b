package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentPoolTest {
  private static final int BURST_RECORD_COUNT = 150;

  private final SimulatedStore simulated = new SimulatedStore(1);
  private List<LogRecord> records = List.of();

  @BeforeEach
  void archiveABurst() throws IOException {
    simulated.archiveDelayNanos = Duration.ofMillis(200).toNanos();
    simulated.openStore();
    records = simulated.appendRecords(0, 1, BURST_RECORD_COUNT);
    simulated.runForSeconds(30);
  }

  @Test
  void reusesTheFilesOfABurstInsteadOfDeletingThem() {
    int fileCount = countSegmentFiles();
    assertThat(fileCount).isGreaterThan(6);
    for (long index = BURST_RECORD_COUNT + 1; index <= 3 * BURST_RECORD_COUNT; index++) {
      simulated.appendRecords(0, index, index);
      simulated.runForSeconds(1);
      assertThat(countSegmentFiles()).isEqualTo(fileCount);
    }
  }

  @Test
  void deletesReusableFilesWhenTheDiskIsShortOfSpace() {
    simulated.machine.getDisk().setTotalBytes(simulated.machine.getDisk().getUsedBytes());
    simulated.runForSeconds(30);
    assertThat(countSegmentFiles()).isLessThanOrEqualTo(3);
  }

  @Test
  void recoversWithReusableFilesOnDisk() throws IOException {
    simulated.openStore();
    assertThat(simulated.readRecords(0, BURST_RECORD_COUNT))
        .usingRecursiveFieldByFieldElementComparator()
        .isEqualTo(records);
  }

  private int countSegmentFiles() {
    return simulated.listFiles(JournalSegment.NAME_PREFIX).size();
  }
}
