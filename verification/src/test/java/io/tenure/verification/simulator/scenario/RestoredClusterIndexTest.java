package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.protocol.map.ClockIndex;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A later restore starts one index higher for each microsecond (R15). */
class RestoredClusterIndexTest {
  private static final long RESTORE_INDEX = 32_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.baseIndex = RESTORE_INDEX);

  @BeforeEach
  void completeRestore() {
    cluster.commitChanges(
        Change.newBuilder()
            .setRestore(
                RestoreChange.newBuilder().setExpectedId(cluster.getMap().getMode().restoreId()))
            .build());
  }

  @ParameterizedTest
  @CsvSource({"-2,0", "1,0", "0,1", "0,-2"})
  void staysBelowLaterRestoreAfterForcedRecoveryWithOneWrongClock(
      int operatorErrorHours, int leaderErrorHours) {
    long clockIndex = RESTORE_INDEX + HOUR_MICROS;
    for (SimulatedMachine machine : cluster.getSimulation().getMachines()) {
      long lagMicros =
          clockIndex
              + leaderErrorHours * HOUR_MICROS
              - ClockIndex.toIndex(Instant.ofEpochMilli(machine.getWallMillis()));
      machine.setWallOffset(Duration.of(lagMicros, ChronoUnit.MICROS));
    }
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(
            cluster
                .awaitResult(
                    cluster
                        .getOperator()
                        .recoverPartition(0, true, clockIndex + operatorErrorHours * HOUR_MICROS))
                .hasError())
        .isFalse();

    assertThat(cluster.getConfig(0).window().limitIndex())
        .isBetween(clockIndex, clockIndex + 31_000_000);
  }

  @Test
  void staysBelowLaterRestoreThroughManyRestarts() {
    TenureClient client = cluster.connectClient().getApi();
    long previousVersion = RESTORE_INDEX;

    for (int restartCount = 0; restartCount < 20; restartCount++) {
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.awaitHealthy();
      long version = cluster.awaitResult(client.putAsync("key", "value"));

      long laterRestoreIndex = RESTORE_INDEX + cluster.getNanos() / 1000;
      assertThat(version).isGreaterThan(previousVersion).isLessThan(laterRestoreIndex);
      previousVersion = version;
    }
  }
}
