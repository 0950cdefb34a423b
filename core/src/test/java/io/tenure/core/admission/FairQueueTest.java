package io.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final ManualLoop loop = new ManualLoop();
  private final FairQueue queue = new FairQueue(new LoopScheduler(loop), WorkClass.CALLS);
  private boolean paused;

  @Test
  void servesEqualBytesToFlowsOfSmallAndLargeItems() {
    CountingFlow small = new CountingFlow(600).addItems(Integer.MAX_VALUE);
    CountingFlow large = new CountingFlow(1 << 20).addItems(Integer.MAX_VALUE);
    runIterations(5_000);
    assertThat(large.servedBytes).isPositive().isCloseTo(small.servedBytes, withinPercentage(5));
  }

  @Test
  void servesAFlowBelowItsShareAheadOfThousandsOfBackloggedOnes() {
    List<CountingFlow> greedyFlows = createGreedyFlows(2_000);
    runIterations(1_000);
    CountingFlow calm = new CountingFlow(600);
    for (int count = 0; count < 50; count++) {
      calm.addItems(1);
      runIterations(1);
      assertThat(calm.itemCount).as("unserved items of call %d", count).isZero();
      runIterations(60); // A round of the greedy flows takes about 280 iterations.
    }
    assertThat(greedyFlows).allMatch(flow -> flow.servedBytes > calm.servedBytes);
  }

  @Test
  void givesNoAdvantageToAFlowThatEmptiesBetweenItems() {
    List<CountingFlow> steadyFlows = createGreedyFlows(100);
    CountingFlow bursty = new CountingFlow(600);
    for (int count = 0; count < 2_000; count++) {
      bursty.addItems(5 - bursty.itemCount);
      runIterations(1);
    }
    assertThat(bursty.servedBytes).isLessThan(steadyFlows.getFirst().servedBytes * 11 / 10);
  }

  @Test
  void usesNoIterationWhilePaused() {
    paused = true;
    CountingFlow flow = new CountingFlow(600).addItems(3);
    runIterations(1);
    assertThat(loop.tasks).isEmpty();
    paused = false;
    queue.getJob().wake();
    runIterations(1);
    assertThat(flow.itemCount).isZero();
  }

  private List<CountingFlow> createGreedyFlows(int flowCount) {
    return IntStream.range(0, flowCount)
        .mapToObj(_ -> new CountingFlow(600).addItems(Integer.MAX_VALUE))
        .toList();
  }

  private void runIterations(int iterationCount) {
    IntStream.range(0, iterationCount).forEach(_ -> loop.runIteration());
  }

  private final class CountingFlow extends FairQueue.Flow {
    final int itemBytes;
    int itemCount;
    long servedBytes;

    CountingFlow(int itemBytes) {
      this.itemBytes = itemBytes;
    }

    CountingFlow addItems(int count) {
      itemCount += count;
      queue.activateFlow(this);
      return this;
    }

    @Override
    protected int serveNext() {
      if (paused || itemCount == 0) {
        return paused ? PAUSED : IDLE;
      }
      itemCount--;
      servedBytes += itemBytes;
      loop.nowNanos += 20_000;
      return itemBytes;
    }
  }
}
