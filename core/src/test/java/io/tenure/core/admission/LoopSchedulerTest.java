package io.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopSchedulerTest {
  private final ManualLoop loop = new ManualLoop();
  private final LoopScheduler scheduler = new LoopScheduler(loop);
  private final Map<WorkClass, Long> usedNanos = new EnumMap<>(WorkClass.class);

  @Test
  void dividesTheLoopByWeightEvenIfStepsOverrunTheirSlice() {
    startEndlessJob(WorkClass.CALLS, 50_000);
    startEndlessJob(WorkClass.LIVE_FEED, 10_000);
    startEndlessJob(WorkClass.BACKGROUND, 2_000_000);
    runIterations(1_000, 0);
    assertThat(usedNanos.get(WorkClass.CALLS)).isCloseTo(1_000_000_000L, withinPercentage(2));
    assertThat(usedNanos.get(WorkClass.LIVE_FEED)).isCloseTo(250_000_000L, withinPercentage(2));
    assertThat(usedNanos.get(WorkClass.BACKGROUND)).isCloseTo(125_000_000L, withinPercentage(2));
  }

  @Test
  void keepsAShareForCallsWhileInputTakesLong() {
    startEndlessJob(WorkClass.CALLS, 50_000);
    runIterations(100, 20_000_000);
    assertThat(usedNanos.get(WorkClass.CALLS)).isCloseTo(500_000_000L, withinPercentage(2));
  }

  @Test
  void runsTasksInOrderOverSeveralIterationsWhileTheClockStandsStill() {
    List<Integer> results = new ArrayList<>();
    IntStream.range(0, 1_000)
        .forEach(index -> scheduler.execute(WorkClass.BACKGROUND, () -> results.add(index)));
    runIterations(1, 0);
    assertThat(results).hasSizeBetween(1, 100);
    runIterations(100, 0);
    assertThat(results).hasSize(1_000).isSorted();
    assertThat(loop.tasks).isEmpty();
  }

  private void startEndlessJob(WorkClass workClass, long stepNanos) {
    scheduler
        .createJob(
            workClass,
            () -> {
              loop.nowNanos += stepNanos;
              usedNanos.merge(workClass, stepNanos, Long::sum);
              return true;
            })
        .wake();
  }

  private void runIterations(int iterationCount, long inputNanos) {
    for (int count = 0; count < iterationCount; count++) {
      loop.nowNanos += inputNanos;
      loop.runIteration();
    }
  }
}
