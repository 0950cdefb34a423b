package io.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A writer that always has records, and a log with a fixed latency and rate. */
class CommitWindowTest {
  private static final int RECORD_BYTES = 512;
  private static final long MAX_BYTES = 64 << 20;

  private final CommitWindow window = new CommitWindow(MAX_BYTES);
  private final CommitWindow.PartitionShare share = window.createShare();
  private final CommitWindow.PartitionShare blockedShare = window.createShare();
  private final ArrayDeque<Long> appendMillis = new ArrayDeque<>();
  private final LoopScheduler.Job writer =
      new LoopScheduler(new ManualLoop()).createJob(WorkClass.CALLS, () -> false);
  private long latencyMillis = 3;
  private int recordsPerMilli = 400;
  private double backlog;
  private long blockedSinceMillis = Long.MAX_VALUE;
  private long nowMillis;

  private record Outcome(double utilization, long maxDelayMillis) {}

  @Test
  void fillsThePipelineAndKeepsTheDelayShortForMinutes() {
    runFor(120_000);
    Outcome outcome = runFor(5_000);
    assertThat(outcome.utilization).isGreaterThan(0.99);
    assertThat(outcome.maxDelayMillis).isLessThan(15);
  }

  @Test
  void admitsABurstAfterALightLoad() {
    for (int tick = 0; tick < 20; tick++) {
      share.addCommitDelay(TimeUnit.MILLISECONDS.toNanos(1));
      window.handleTick(TimeUnit.MILLISECONDS.toNanos(20L * tick));
    }

    assertThat(window.getLimitBytes()).isBetween(4L << 20, 5L << 20);
  }

  @Test
  void shortensTheQueueWhenTheRateFalls() {
    runFor(2_000);
    recordsPerMilli = 40;
    runFor(2_000);
    assertThat(runFor(2_000).maxDelayMillis).isLessThan(20);
  }

  @Test
  void fillsThePipelineAgainAfterTheLatencyRises() {
    runFor(2_000);
    latencyMillis = 60;
    runFor(5_000);
    assertThat(runFor(2_000).utilization).isGreaterThan(0.95);
  }

  @Test
  void exemptsABlockedPartitionAndRefusesOnlyItsWrites() {
    runFor(2_000);
    blockedSinceMillis = nowMillis;
    blockedShare.addRecord((int) MAX_BYTES + 1);
    runFor(200);
    assertThat(runFor(1_000).utilization).isGreaterThan(0.95);
    assertThat(blockedShare.isOverflowing()).isTrue();
    assertThat(share.isOverflowing()).isFalse();
  }

  @Test
  void slowsWritesAsTheBacklogOfBackgroundWorkGrows() {
    window.addBacklogSource(() -> backlog);
    runFor(2_000);
    backlog = 0.75;
    assertThat(runFor(1_000).utilization).isBetween(0.1, 0.5);
    backlog = 1;
    runFor(100);
    assertThat(runFor(1_000).utilization).isZero();
    assertThat(window.isClosed()).isTrue();
    backlog = 0;
    assertThat(runFor(1_000).utilization).isGreaterThan(0.9);
  }

  private Outcome runFor(int durationMillis) {
    long commitCount = 0;
    long maxDelayMillis = 0;
    for (int step = 0; step < durationMillis; step++, nowMillis++) {
      for (int count = 0; count < recordsPerMilli && isFirstRecordDue(); count++) {
        long delayMillis = nowMillis - appendMillis.remove();
        maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
        commitCount++;
        if (share.removeRecord(RECORD_BYTES)) {
          share.addCommitDelay(TimeUnit.MILLISECONDS.toNanos(delayMillis));
        }
      }
      while (window.hasRoom()) {
        share.addRecord(RECORD_BYTES);
        appendMillis.add(nowMillis);
      }
      window.awaitRoom(writer);
      if (nowMillis % 20 == 0) {
        window.handleTick(TimeUnit.MILLISECONDS.toNanos(nowMillis));
        blockedShare.handleTick(
            TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMillis - blockedSinceMillis)));
      }
    }
    return new Outcome((double) commitCount / durationMillis / recordsPerMilli, maxDelayMillis);
  }

  private boolean isFirstRecordDue() {
    return !appendMillis.isEmpty() && nowMillis - appendMillis.element() >= latencyMillis;
  }
}
