package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testing.JavaProcesses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SupervisedProcessTest {
  /** Takes the time to the deadline, the longest wait for the command, and then its two words. */
  static final class Supervisor {
    private Supervisor() {}

    public static void main(String[] arguments) throws Exception {
      try (SupervisedProcess process =
          new SupervisedProcess(
              2, Map.of(), List.of(), Duration.ofSeconds(1), /* traced= */ true)) {
        process.startCommand(Map.of("TOKEN", 1L));
        process.setDeadline(System.nanoTime() + Duration.parse(arguments[0]).toNanos());
        process.waitForExit(Duration.parse(arguments[1]));
      }
    }
  }

  /** Moves the deadline to the past once its command has started, and prints the exit code. */
  static final class ExpiringSupervisor {
    private ExpiringSupervisor() {}

    public static void main(String[] arguments) throws Exception {
      Duration hour = Duration.ofHours(1);
      try (SupervisedProcess process =
          new SupervisedProcess(3, Map.of(), List.of(), hour, /* traced= */ true)) {
        process.startCommand(Map.of("TOKEN", 1L));
        process.setDeadline(System.nanoTime() + hour.toNanos());
        var _ = System.in.read();
        process.setDeadline(System.nanoTime());
        process.waitForExit(hour);
        System.out.println(process.getExitCode());
      }
    }
  }

  @Test
  void reportsNoExitCodeOfCommandThatTheWatchdogHasEnded() throws Exception {
    String command = "trap 'exit 0' TERM; echo started; while :; do sleep 0.05; done";
    Process supervisor =
        JavaProcesses.createBuilder(ExpiringSupervisor.class, "sh", "-c", command).start();
    assertThat(supervisor.inputReader().readLine()).isEqualTo("started");
    supervisor.getOutputStream().close();

    assertThat(supervisor.inputReader().lines()).containsExactly("OptionalInt.empty");
  }

  @ParameterizedTest
  @CsvSource({"PT0S,PT3S,false", "PT1H,PT1H,true"})
  void startsCommandOnlyBeforeItsDeadline(
      String timeLeft, String timeout, boolean expectedStart, @TempDir Path directory)
      throws Exception {
    Path marker = directory.resolve("marker");
    Process supervisor =
        JavaProcesses.createBuilder(Supervisor.class, timeLeft, timeout, "touch", marker.toString())
            .start();

    assertThat(supervisor.waitFor()).isZero();
    assertThat(Files.exists(marker)).isEqualTo(expectedStart);
  }
}
