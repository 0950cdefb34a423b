package io.tenure.core.state.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import org.junit.jupiter.api.Test;

class ChangelessRunsTest {
  private final ChangelessRuns runs = new ChangelessRuns();

  @Test
  void findsNoEndForPositionThatRecoveryHasLost() {
    runs.addRecord(LogRecord.createHistoryFloor(5, 1, 0, 6), 1, 6);
    runs.addRecord(LogRecord.createEpochStart(5, 100, 3, 0), 1, 6);
    runs.addRecord(LogRecord.createHistoryFloor(101, 3, 0, 102), 3, 102);

    LogPosition end = new LogPosition(3, 101);
    assertThat(runs.findEnd(new LogPosition(1, 4))).isEqualTo(end);
    assertThat(runs.findEnd(new LogPosition(0, 5))).isEqualTo(end);
    assertThat(runs.findEnd(new LogPosition(3, 100))).isEqualTo(end);
    assertThat(runs.findEnd(new LogPosition(1, 3))).isNull();
    assertThat(runs.findEnd(new LogPosition(2, 5))).isNull();
    assertThat(runs.findEnd(new LogPosition(1, 6))).isNull();
    assertThat(runs.findEnd(new LogPosition(0, 99))).isNull();
  }

  @Test
  void endsRunBeforeNextChange() {
    runs.addRecord(LogRecord.createHistoryFloor(5, 1, 0, 2), 1, 2);
    runs.addRecord(LogRecord.createHistoryFloor(7, 1, 0, 6), 1, 6);

    assertThat(runs.findEnd(new LogPosition(1, 4))).isEqualTo(new LogPosition(1, 5));
    assertThat(runs.findEnd(new LogPosition(1, 5))).isNull();
    assertThat(runs.findEnd(new LogPosition(1, 6))).isEqualTo(new LogPosition(1, 7));
  }

  @Test
  void keepsLastChangeThroughManyFailovers() {
    int lastEpoch = 3 * ChangelessRuns.MAX_RUN_COUNT;
    for (int epoch = 2; epoch <= lastEpoch; epoch++) {
      runs.addRecord(LogRecord.createEpochStart(epoch - 1, epoch, epoch, 0), epoch - 1, 1);
    }

    assertThat(runs.findEnd(new LogPosition(1, 1)))
        .isEqualTo(new LogPosition(lastEpoch, lastEpoch));
    assertThat(runs.findEnd(new LogPosition(2, 2))).isNull();
  }
}
