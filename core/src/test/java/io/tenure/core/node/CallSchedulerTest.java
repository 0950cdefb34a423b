package io.tenure.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallSchedulerTest {
  private static final long CALL_NANOS = 10_000;

  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> evaluatedCalls = new ArrayList<>();
  private final CallScheduler<Integer> scheduler =
      new CallScheduler<>(
          loop,
          call -> {
            evaluatedCalls.add(call);
            loop.nowNanos += CALL_NANOS;
          });
  private final CallScheduler<Integer>.CallQueue busyQueue = scheduler.createQueue();

  @Test
  void evaluatesBurstInOrderInBoundedIterations() {
    IntStream.range(0, 30_000).forEach(busyQueue::addCall);
    assertThat(evaluatedCalls).hasSize(CallScheduler.MAX_IMMEDIATE_CALLS);
    while (!loop.tasks.isEmpty()) {
      long startNanos = loop.nowNanos;
      loop.runIteration();
      assertThat(loop.nowNanos - startNanos).isLessThan(CallScheduler.MAX_SLICE_NANOS);
      assertThat(busyQueue.isOverloaded()).isFalse();
    }
    assertThat(evaluatedCalls).hasSize(30_000).isSorted();
  }

  @Test
  void overloadAffectsOnlyTheBusyConnectionUntilItDrains() {
    IntStream.range(0, 100_000).forEach(busyQueue::addCall);
    while (loop.nowNanos < CallScheduler.MAX_BURST_NANOS * 3 / 2) {
      loop.runIteration();
    }
    CallScheduler<Integer>.CallQueue otherQueue = scheduler.createQueue();
    otherQueue.addCall(-1);
    assertThat(busyQueue.isOverloaded()).isTrue();
    assertThat(otherQueue.isOverloaded()).isFalse();
    loop.runIteration();
    assertThat(evaluatedCalls).contains(-1);
    while (!loop.tasks.isEmpty()) {
      loop.runIteration();
    }
    assertThat(busyQueue.isOverloaded()).isFalse();
  }
}
