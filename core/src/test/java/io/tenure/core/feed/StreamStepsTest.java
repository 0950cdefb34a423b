package io.tenure.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamStepsTest {
  private static final int ITEM_COUNT = 100_000;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("node").startProcess("node").getEventLoop();
  private final LoopScheduler scheduler = new LoopScheduler(loop);
  private final StreamSteps steps = new StreamSteps(scheduler);
  private int handledCount;

  @Test
  void runsCallsAndOtherSourcesDuringALongSource() {
    List<Integer> observedCounts = new ArrayList<>();
    loop.execute(
        () -> {
          steps.addSource(() -> ++handledCount < ITEM_COUNT);
          steps.addSource(
              () -> {
                scheduler.execute(WorkClass.CALLS, () -> observedCounts.add(handledCount));
                return false;
              });
        });

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(observedCounts).singleElement().matches(count -> count < 2_000);
    assertThat(handledCount).isEqualTo(ITEM_COUNT);
  }
}
