package io.tenure.server.raft;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.SimulatedDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that cannot be read changes only once the group no longer needs it. */
final class UnreadableStoreTest {
  @Test
  void keepsTheFileAndRejoinsUnderALeader() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    group.commitCommands(10);
    Manager follower = group.getFollowers().getFirst();
    follower.process.kill();
    byte[] content = follower.getDirectory().copyFiles().get(RaftLogFile.NAME);
    follower.faults.unreadable = true;
    follower.start();

    group.awaitConvergence();

    assertThat(follower.getDirectory().copyFiles().get(RaftLogFile.DAMAGED_NAME))
        .isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void changesNothingAndRefusesInitWhileNoManagerCanRead(int managerCount) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, managerCount, 512);
    group.commitCommands(10);
    group.managers.forEach(manager -> manager.process.kill());
    Map<String, byte[]> files = group.managers.getFirst().getDirectory().copyFiles();
    for (Manager manager : group.managers) {
      manager.faults.unreadable = true;
      manager.start();
    }
    group.simulation.runFor(ofSeconds(30));

    assertThatThrownBy(() -> group.awaitResult(group.startBootstrap(group.startOperator())))
        .hasMessageContaining("cannot read its raft.log");
    assertFilesEqual(group.managers.getFirst().getDirectory(), files);
    group.managers.forEach(manager -> manager.faults.unreadable = false);
    group.awaitConvergence();
  }

  @Test
  void recoveryChangesNoDamagedOrTornFileWhenItOpens() throws IOException {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 1, 512);
    Manager manager = group.awaitLeader();
    manager.process.kill();
    SimulatedDirectory directory = manager.getDirectory();
    int length = directory.copyFiles().get(RaftLogFile.NAME).length;
    directory.openFile(RaftLogFile.NAME).write(length, ByteBuffer.wrap(new byte[] {1, 2, 3}));
    Map<String, byte[]> tornFiles = directory.copyFiles();
    StoreRecovery.openStore(directory).close();
    assertFilesEqual(directory, tornFiles);

    directory.flipBit(RaftLogFile.NAME, 60);
    Map<String, byte[]> damagedFiles = directory.copyFiles();
    assertThatThrownBy(() -> StoreRecovery.openStore(directory)).hasMessageContaining("damaged");
    assertFilesEqual(directory, damagedFiles);
  }

  private static void assertFilesEqual(SimulatedDirectory directory, Map<String, byte[]> expected) {
    assertThat(directory.copyFiles()).containsExactlyInAnyOrderEntriesOf(expected);
  }
}
