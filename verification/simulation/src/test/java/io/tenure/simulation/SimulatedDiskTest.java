package io.tenure.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private static DiskFile writeSectors(Directory directory, String name, int value)
      throws IOException {
    byte[] bytes = new byte[1024];
    Arrays.fill(bytes, (byte) value);
    DiskFile file = directory.openFile(name);
    file.write(0, ByteBuffer.wrap(bytes));
    return file;
  }

  @Test
  void keepsEverySubsetOfUnsyncedSectorsAtPowerLoss() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedMachine machine = new Simulation(seed).addMachine("host");
      SimulatedDirectory directory = machine.getDirectory("data");
      writeSectors(directory, "file", 1).sync();
      directory.sync();
      writeSectors(directory, "file", 2);
      machine.losePower();
      byte[] content = directory.copyFiles().get("file");
      outcomes.add("%d%d%d%d".formatted(content[0], content[511], content[512], content[1023]));
    }
    assertThat(outcomes).containsExactly("1111", "1122", "2211", "2222");
  }

  @Test
  void stopsAWorkerTaskBetweenTwoCallsAndKeepsThePageCache() {
    List<List<String>> outcomes = new ArrayList<>();
    for (int callCount = 0; callCount < 4; callCount++) {
      Simulation simulation = new Simulation(1);
      SimulatedProcess process = simulation.addMachine("host").startProcess("node");
      SimulatedDirectory directory = process.getMachine().getDirectory("data");
      process.getMachine().getDisk().injectFaultAfterCalls(callCount, process::kill);
      process
          .createWorker("disk")
          .run(
              () -> {
                writeSectors(directory, "temporary", 1);
                directory.renameFile("temporary", "final");
              },
              () -> {});
      simulation.runFor(ofSeconds(1));
      outcomes.add(directory.listFiles());
    }
    assertThat(outcomes)
        .containsExactly(List.of(), List.of("temporary"), List.of("temporary"), List.of("final"));
  }

  @Test
  void makesDataDurableOnlyWhenAStuckSyncCompletes() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedMachine machine = simulation.addMachine("host");
      SimulatedDirectory directory = machine.getDirectory("data");
      directory.restoreFiles(Map.of("file", new byte[1024]));
      boolean[] completed = {false};
      machine.getDisk().setSyncStuck(true);
      machine
          .startProcess("node")
          .createWorker("disk")
          .run(() -> writeSectors(directory, "file", 1).sync(), () -> completed[0] = true);
      simulation.runFor(ofSeconds(1));
      machine.getDisk().setSyncStuck(seed % 2 == 0);
      simulation.runFor(ofSeconds(1));
      machine.losePower();
      outcomes.add(completed[0] + " " + directory.copyFiles().get("file")[0]);
    }
    assertThat(outcomes).containsExactly("false 0", "false 1", "true 1");
  }

  @Test
  void failsTheRunWhenAWorkerFindsTheDiskFull() {
    Simulation simulation = new Simulation(42);
    SimulatedProcess process = simulation.addMachine("host").startProcess("node");
    process.getMachine().getDisk().setTotalBytes(1000);
    process
        .createWorker("disk")
        .run(() -> writeSectors(process.getMachine().getDirectory("data"), "file", 1), () -> {});
    assertThatThrownBy(() -> simulation.runFor(ofSeconds(1)))
        .hasMessageContaining("seed 42")
        .hasMessageContaining("No space left");
    assertThat(process.isAlive()).isFalse();
  }

  @Test
  void rollsBackToAnImage() throws IOException {
    SimulatedMachine machine = new Simulation(1).addMachine("host");
    SimulatedDirectory directory = machine.getDirectory("data");
    writeSectors(directory, "first", 1);
    SimulatedDisk.Image image = machine.getDisk().copyImage();
    writeSectors(directory, "first", 2).sync();
    writeSectors(directory, "second", 2).sync();
    machine.getDisk().restoreImage(image);
    assertThat(directory.listFiles()).containsExactly("first");
    assertThat(directory.copyFiles().get("first")).containsOnly(1);
  }
}
