package io.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackupClockTest {
  private static final long STEP_MILLIS = Duration.ofHours(2).toMillis();

  private long elapsedMillis;
  private long wallOffsetMillis;
  private final BackupClock clock =
      new BackupClock(() -> elapsedMillis + wallOffsetMillis, () -> elapsedMillis * 1_000_000);

  @Test
  void ignoresForwardStepWhilePrimariesRefuteIt() {
    wallOffsetMillis = STEP_MILLIS;
    for (int minute = 0; minute < 60; minute++) {
      elapsedMillis += 60_000;
      assertThat(clock.getMillis()).isEqualTo(elapsedMillis);
      clock.recordPrimaryTime(elapsedMillis - 5);
    }
    wallOffsetMillis = 0;
    assertThat(clock.getMillis()).isEqualTo(elapsedMillis);
  }

  @Test
  void acceptsForwardStepAsFarAsPrimaryConfirmsIt() {
    wallOffsetMillis = STEP_MILLIS;
    clock.recordPrimaryTime(STEP_MILLIS / 2);
    assertThat(clock.getMillis()).isEqualTo(STEP_MILLIS / 2);
    clock.recordPrimaryTime(STEP_MILLIS - 5);
    assertThat(clock.getMillis()).isEqualTo(STEP_MILLIS);
  }

  @Test
  void acceptsForwardStepAfterTimeoutWithoutChanges() {
    wallOffsetMillis = STEP_MILLIS;
    elapsedMillis = BackupClock.UNCONFIRMED_STEP_TIMEOUT.toMillis() - 1;
    assertThat(clock.getMillis()).isEqualTo(elapsedMillis);
    elapsedMillis++;
    assertThat(clock.getMillis()).isEqualTo(elapsedMillis + STEP_MILLIS);
  }

  @Test
  void acceptsCorrectionOfBackwardStepAtOnce() {
    wallOffsetMillis = -STEP_MILLIS;
    assertThat(clock.getMillis()).isEqualTo(-STEP_MILLIS);
    elapsedMillis = 3_000;
    wallOffsetMillis = 0;
    assertThat(clock.getMillis()).isEqualTo(elapsedMillis);
  }

  @Test
  void isNeverAheadOfWallClock() {
    clock.recordPrimaryTime(STEP_MILLIS);
    assertThat(clock.getMillis()).isZero();
    wallOffsetMillis = -STEP_MILLIS;
    assertThat(clock.getMillis()).isEqualTo(-STEP_MILLIS);
  }
}
