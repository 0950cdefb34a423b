package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.Directory;
import io.tenure.simulation.SimulatedCrashError;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class RaftLogFileTest {
  private static byte[] createBatch(int length) {
    byte[] batch = new byte[length];
    Arrays.fill(batch, (byte) length);
    return batch;
  }

  private static RaftLogFile createFile(Directory directory) throws IOException {
    RaftLogFile file = new RaftLogFile(directory);
    file.replaceContent(new UUID(1, 2), createBatch(10));
    file.appendBatch(createBatch(700));
    return file;
  }

  private static List<Integer> recoverBatchLengths(Directory directory) throws IOException {
    return new RaftLogFile(directory).recoverBatches().stream().map(batch -> batch.length).toList();
  }

  @Test
  void dropsOnlyTheTornTailAfterPowerLoss() throws IOException {
    Set<List<Integer>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 500; seed++) {
      SimulatedMachine machine = new Simulation(seed).addMachine("host");
      RaftLogFile file = createFile(machine.getDirectory("raft"));
      machine.getDisk().injectFaultAfterCalls(seed % 9, machine::losePower);
      assertThatThrownBy(
              () -> {
                file.appendBatch(createBatch(2000));
                file.replaceContent(new UUID(1, 2), createBatch(3000));
              })
          .isInstanceOf(SimulatedCrashError.class);
      outcomes.add(recoverBatchLengths(machine.getDirectory("raft")));
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder(List.of(10, 700), List.of(10, 700, 2000), List.of(3000));
  }

  @Test
  void treatsEveryBitFlipAndTruncationOfSyncedDataAsDamage() throws IOException {
    SimulatedDirectory directory = new Simulation(1).addMachine("host").getDirectory("raft");
    createFile(directory).close();
    byte[] content = directory.copyFiles().get(RaftLogFile.NAME);
    for (int offset = 0; offset < content.length; offset++) {
      directory.restoreFiles(Map.of(RaftLogFile.NAME, content));
      directory.flipBit(RaftLogFile.NAME, offset);
      assertThat(recoverBatchLengths(directory)).isEmpty();
      assertThat(directory.listFiles()).containsExactly(RaftLogFile.DAMAGED_NAME);
      directory.restoreFiles(Map.of(RaftLogFile.NAME, Arrays.copyOf(content, offset)));
      assertThat(recoverBatchLengths(directory)).isEmpty();
    }
  }

  @Test
  void keepsEarlierDamagedFiles() throws IOException {
    SimulatedDirectory directory = new Simulation(1).addMachine("host").getDirectory("raft");
    List<byte[]> contents = new ArrayList<>();
    for (int offset = 0; offset < 3; offset++) {
      createFile(directory).close();
      directory.flipBit(RaftLogFile.NAME, offset);
      contents.add(directory.copyFiles().get(RaftLogFile.NAME));
      assertThat(recoverBatchLengths(directory)).isEmpty();
    }
    assertThat(directory.copyFiles().values()).containsExactlyInAnyOrderElementsOf(contents);
    assertThat(directory.copyFiles().get(RaftLogFile.DAMAGED_NAME)).isEqualTo(contents.getLast());
  }

  @Test
  void keepsBatchThatWasRecoveredAfterFailedSync() throws IOException {
    SimulatedMachine machine = new Simulation(1).addMachine("host");
    RaftLogFile file = createFile(machine.getDirectory("raft"));
    machine.getDisk().setSyncFailing(true);
    assertThatThrownBy(() -> file.appendBatch(createBatch(2000))).isInstanceOf(IOException.class);
    machine.getDisk().setSyncFailing(false);
    assertThat(recoverBatchLengths(machine.getDirectory("raft"))).containsExactly(10, 700, 2000);
    machine.losePower();
    assertThat(recoverBatchLengths(machine.getDirectory("raft"))).containsExactly(10, 700, 2000);
  }

  @Test
  void refusesAnotherFormatVersionAndKeepsTheFile() throws IOException {
    SimulatedDirectory directory = new Simulation(1).addMachine("host").getDirectory("raft");
    createFile(directory).close();
    ByteBuffer content = ByteBuffer.wrap(directory.copyFiles().get(RaftLogFile.NAME)).putInt(4, 3);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(0, 32));
    directory.openFile(RaftLogFile.NAME).write(0, content.putInt(32, (int) checksum.getValue()));
    assertThatThrownBy(() -> recoverBatchLengths(directory))
        .hasMessageContaining("format version 3");
    assertThat(directory.listFiles()).containsExactly(RaftLogFile.NAME);
  }
}
