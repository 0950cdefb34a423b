package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LocalProcessTest {
  @Test
  void pausesResumesRestartsAndTerminates(@TempDir Path directory) throws Exception {
    Address address = ClusterLayout.createOnFreePorts(3, 1, 1).listManagerAddresses().getFirst();
    LocalProcess process =
        new LocalProcess(directory, address, List.of(), List.of("manager", "run"));
    process.start();
    try {
      CompletableFuture<Integer> firstExitCode = process.getExitCode();
      process.restart();
      assertThat(firstExitCode.join()).isEqualTo(128 + 9);
      awaitText(process.getLogFile(), "Listening on");

      Path statusFile = Path.of("/proc/" + process.getPid() + "/status");
      process.pause();
      awaitText(statusFile, "(stopped)");
      process.resume();
      awaitText(statusFile, "(sleeping)");

      process.pause();
      process.terminate().get();
      assertThat(process.getExitCode().join()).isZero();
      assertThat(directory.resolve("pid")).doesNotExist();
    } finally {
      process.kill();
    }
  }

  @Test
  void followsForeignProcessWithLongCommandAfterItsPidFileIsDeleted(@TempDir Path directory)
      throws Exception {
    Process foreign =
        new ProcessBuilder(
                "sh",
                "-c",
                "echo; read line",
                "x".repeat(10_000),
                "--data-dir",
                directory.toString())
            .start();
    try {
      foreign.getInputStream().read();
      Path pidFile = Files.writeString(directory.resolve("pid"), foreign.pid() + "\n");
      LocalProcess process =
          new LocalProcess(
              directory, Address.parse("127.0.0.1:1"), List.of(), List.of("gateway", "run"));
      assertThat(process.isAlive()).isTrue();

      Files.delete(pidFile);
      assertThat(process.isAlive()).isTrue();

      process.kill();
      assertThat(foreign.waitFor()).isEqualTo(128 + 9);
    } finally {
      foreign.destroyForcibly();
    }
  }

  private static void awaitText(Path file, String expected) throws Exception {
    while (!Files.readString(file).contains(expected)) {
      Thread.sleep(20);
    }
  }
}
