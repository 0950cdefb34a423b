package io.tenure.client.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RenewalSchedulerTest {
  private static final int PARTITION_COUNT = 80;
  private static final long WINDOW_NANOS = Duration.ofMillis(400).toNanos();

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("host").startProcess("a").getEventLoop();
  private final RenewalScheduler scheduler = new RenewalScheduler(loop);
  private final Map<Long, List<Lease>> leasesByRound = new HashMap<>();
  private int closedCount;

  private final class Lease extends RenewalScheduler.Entry {
    private final int partition;

    Lease(int partition) {
      this.partition = partition;
      scheduler.scheduleRenewal(
          this, loop.getNanos() + WINDOW_NANOS, loop.getNanos() + 2 * WINDOW_NANOS);
      leasesByRound.computeIfAbsent(getRenewalNanos(), unused -> new ArrayList<>()).add(this);
    }

    @Override
    protected int getPartition() {
      return partition;
    }

    @Override
    protected void renewOnSchedule() {}

    @Override
    protected void closeLease() {
      closedCount++;
    }
  }

  @Test
  void renewsAFewLeasesInOneRound() {
    scheduleLeases(100);

    assertThat(leasesByRound).hasSize(1);
  }

  @Test
  void dividesManyLeasesAmongRoundsByPartition() {
    scheduleLeases(2000);

    assertThat(leasesByRound).hasSize(8);
    assertThat(leasesByRound.values().stream().map(RenewalSchedulerTest::countPartitions))
        .containsExactlyInAnyOrder(80L, 10L, 10L, 10L, 10L, 10L, 10L, 10L);
    scheduler.closeLeases();
    assertThat(closedCount).isEqualTo(2000);
  }

  private void scheduleLeases(int leaseCount) {
    loop.execute(
        () -> {
          for (int index = 0; index < leaseCount; index++) {
            var unused = new Lease(index % PARTITION_COUNT);
          }
        });
    simulation.runFor(Duration.ofMillis(1));
  }

  private static long countPartitions(List<Lease> leases) {
    return leases.stream().mapToInt(Lease::getPartition).distinct().count();
  }
}
