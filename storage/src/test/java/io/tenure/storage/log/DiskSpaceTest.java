package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.NodeSettings;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  @Test
  void fullStateDiskRefusesPutsButCostsNoHistory() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedMachine journalHost = simulation.addMachine("journal");
    SimulatedMachine stateHost = simulation.addMachine("state");
    NodeSettings settings = new NodeSettings();
    settings.diskReserveBytes = 1000;
    DiskSpace space =
        new DiskSpace(
            settings, journalHost.getDirectory("journal"), stateHost.getDirectory("state"));
    assertThat(space.isNearlyFull()).isFalse();

    stateHost.getDisk().setTotalBytes(1500);
    space.setCompactionSource(() -> 501);
    space.setFreeSpace(space.measureFreeSpace());
    assertThat(space.isNearlyFull()).isTrue();

    space.setCompactionSource(() -> 0);
    stateHost.getDisk().setTotalBytes(999);
    space.setFreeSpace(space.measureFreeSpace());
    assertThat(space.isNearlyFull()).isTrue();
    assertThat(space.isReserveLow()).isFalse();
    assertThat(space.getAvailableBytes()).isPositive();

    stateHost.getDisk().setTotalBytes(499);
    space.setFreeSpace(space.measureFreeSpace());
    assertThat(space.isReserveLow()).isTrue();
  }
}
