package io.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitBacklogTest {
  private static final int TICKS_PER_INTERVAL = 25;

  private final CommitBacklog backlog = new CommitBacklog();
  private long nowNanos;
  private long recordCount;

  @Test
  void limitsSustainedOverloadToOneIntervalOfCommits() {
    assertThat(runIntervals(1, 3_000, 1_000)).isZero();
    assertThat(runIntervals(10, 3_000, 1_000)).isPositive();
    assertThat(recordCount).isBetween(20_000L, 25_000L);
  }

  @Test
  void liftsLimitAfterOverload() {
    assertThat(runIntervals(10, 3_000, 1_000)).isPositive();
    assertThat(runIntervals(3, 100, 1_000)).isZero();
    assertThat(runIntervals(1, 3_000, 1_000)).isZero();
  }

  @Test
  void keepsLimitWhileArrivalsPauseBriefly() {
    assertThat(runIntervals(10, 3_000, 1_000)).isPositive();
    runIntervals(2, 700, 1_000);
    runIntervals(1, 3_000, 1_000);
    assertThat(recordCount).isLessThanOrEqualTo(25_000);
  }

  @Test
  void refusesNothingDuringStall() {
    assertThat(runIntervals(2, 500, 1_000)).isZero();
    assertThat(runIntervals(3, 500, 0)).isZero();
    assertThat(runIntervals(4, 500, 2_000)).isZero();
  }

  @Test
  void keepsLimitWhileCommitsAreBrieflySlow() {
    assertThat(runIntervals(10, 3_000, 1_000)).isPositive();
    assertThat(runIntervals(2, 3_000, 100)).isPositive();
    assertThat(recordCount).isGreaterThan(20_000);
  }

  /** Returns the number of refused records. */
  private long runIntervals(int intervalCount, int arrivalsPerTick, int commitsPerTick) {
    long refusalCount = 0;
    for (int tick = 0; tick < intervalCount * TICKS_PER_INTERVAL; tick++) {
      for (int arrival = 0; arrival < arrivalsPerTick; arrival++) {
        if (backlog.isFull()) {
          refusalCount++;
        } else {
          backlog.addRecord();
          recordCount++;
        }
      }
      long commitCount = Math.min(commitsPerTick, recordCount);
      backlog.removeRecords(commitCount);
      recordCount -= commitCount;
      nowNanos += CommitBacklog.INTERVAL_NANOS / TICKS_PER_INTERVAL;
      backlog.handleTick(nowNanos);
    }
    return refusalCount;
  }
}
