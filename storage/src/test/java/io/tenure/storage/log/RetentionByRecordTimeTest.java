package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.ClockSample;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each partition has one record per second, so a record's index is its time in seconds. */
final class RetentionByRecordTimeTest {
  private static final int PARTITION_COUNT = 4;
  private static final int RECORD_BYTES = 1000;
  private static final long RETENTION_SECONDS = 160;
  private static final long RETENTION_PERIOD_BYTES =
      RETENTION_SECONDS * PARTITION_COUNT * RECORD_BYTES;
  private static final long START_INDEX = 1000;
  private static final long FIRST_OLD_INDEX = START_INDEX - RETENTION_SECONDS + 1;

  private final SimulatedStore node = new SimulatedStore(1);

  @BeforeEach
  void configureStore() {
    node.settings.retention = Duration.ofSeconds(RETENTION_SECONDS);
    node.settings.retentionBytes = RETENTION_PERIOD_BYTES * 4 / 3;
    node.settings.journalSegmentBytes = 256 << 10;
  }

  @Test
  void keepsCopiedHistoryForExactlyItsRetention() throws IOException {
    node.openStore();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      resetLog(partition, START_INDEX);
      copyHistory(partition);
    }
    assertRetentionUnderLoad();
  }

  @Test
  void keepsBacklogOfLearnerForExactlyItsRetention() throws IOException {
    node.openStore();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      resetLog(partition, FIRST_OLD_INDEX - 1);
      for (long index = FIRST_OLD_INDEX; index <= START_INDEX; index++) {
        node.store.append(partition, createRecord(index));
      }
      node.runForSeconds(1);
    }
    assertRetentionUnderLoad();
  }

  @Test
  void sharesByteLimitByAgeAmongPartitionsThatAreCopiedInTurn() throws IOException {
    node.settings.retentionBytes = RETENTION_PERIOD_BYTES / 2;
    node.openStore();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      resetLog(partition, START_INDEX);
      copyHistory(partition);
      node.runForSeconds(3);
    }
    assertThat(node.store.getArchiveBytes()).isLessThanOrEqualTo(node.settings.retentionBytes);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(START_INDEX - node.store.getFirstIndex(partition))
          .as("seconds of history of partition %d", partition)
          .isBetween(RETENTION_SECONDS / 4, RETENTION_SECONDS * 3 / 4);
    }
  }

  /** Writes for two retention periods, with one restart, and checks the window every second. */
  private void assertRetentionUnderLoad() throws IOException {
    node.runForSeconds(3);
    for (long index = START_INDEX + 1; index <= START_INDEX + 2 * RETENTION_SECONDS; index++) {
      if (index == START_INDEX + 30) {
        node.openStore();
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        saveClock(partition, index);
        node.awaitDurable(node.store.append(partition, createRecord(index)));
        node.store.markCheckpointed(partition, index);
      }
      node.runForSeconds(1);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        long firstIndex = node.store.getFirstIndex(partition);
        assertThat(index - firstIndex)
            .as("seconds of history of partition %d at index %d", partition, index)
            .isBetween(RETENTION_SECONDS - 10, RETENTION_SECONDS * 5 / 4);
        if (index % 40 == 0) {
          assertThat(node.readRecords(partition, index).stream().map(LogRecord::getIndex))
              .isEqualTo(LongStream.rangeClosed(firstIndex, index).boxed().toList());
        }
      }
    }
  }

  private void resetLog(int partition, long baseIndex) {
    node.store.reset(partition, new LogPosition(1, baseIndex), () -> {});
    saveClock(partition, START_INDEX);
  }

  private void saveClock(int partition, long seconds) {
    node.store.saveClockSample(
        partition, new ClockSample(TimeUnit.SECONDS.toMicros(seconds), node.machine.getNanos()));
  }

  /** Prepends ten records at a time, until the store refuses them. */
  private void copyHistory(int partition) {
    List<Boolean> results = new ArrayList<>();
    for (long index = START_INDEX;
        index >= FIRST_OLD_INDEX && !results.contains(false);
        index -= 10) {
      results.clear();
      node.store.prependHistory(
          partition,
          LongStream.rangeClosed(index - 9, index).mapToObj(this::createRecord).toList(),
          results::add);
      node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
    }
  }

  private LogRecord createRecord(long index) {
    byte[] body = new byte[RECORD_BYTES];
    node.random.nextBytes(body);
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(
        writer, LogRecord.Kind.EFFECTS, index, 1, TimeUnit.SECONDS.toMicros(index));
    writer.writeRaw(body, 0, body.length);
    return new LogRecord(writer.toByteArray());
  }
}
