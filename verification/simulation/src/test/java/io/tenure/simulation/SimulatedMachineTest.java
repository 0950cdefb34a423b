package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedMachineTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("host");
  private final SimulatedProcess process = machine.startProcess("process");
  private final List<Long> firingMillis = new ArrayList<>();

  @Test
  void pendingTimerFollowsChangeOfClockRate() {
    machine.setClockDrift(-0.1);
    scheduleTimer(Duration.ofSeconds(20));
    simulation.runFor(Duration.ofSeconds(10));
    machine.setClockDrift(0.1);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(firingMillis).containsExactly(20_000L);
  }

  @Test
  void freezeStopsClockTasksAndTimers() {
    scheduleTimer(Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(1));
    long clockNanos = machine.getNanos();
    machine.freeze();
    process.getEventLoop().execute(this::recordFiring);
    process.resume();
    simulation.runFor(Duration.ofHours(1));
    machine.unfreeze();
    assertThat(machine.getNanos()).isEqualTo(clockNanos);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(firingMillis).containsExactly(3_601_000L, 3_602_000L);
  }

  private void scheduleTimer(Duration delay) {
    process.getEventLoop().schedule(delay.toNanos(), this::recordFiring);
  }

  private void recordFiring() {
    firingMillis.add(Math.round(simulation.getNanos() / 1e6));
  }
}
