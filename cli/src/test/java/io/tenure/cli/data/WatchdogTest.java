package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the watchdog on a clock that only the test advances. The grace period is 500 s. */
class WatchdogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path directory;
  private Process watchdog;

  @BeforeEach
  void startWatchdog() throws IOException {
    setUptime(1_000);
    watchdog =
        new ProcessBuilder(
                "bash",
                "-c",
                """
                (trap 'echo terminated' TERM; echo started; while :; do sleep 0.05; done) &
                exec bash -c "$0" tenure 0 1 50000
                """,
                Scripts.readScript("watchdog.bash").replace("</proc/uptime", "<uptime"))
            .directory(directory.toFile())
            .start();
    assertThat(watchdog.inputReader().readLine()).isEqualTo("started");
    watchdog.outputWriter().write("TOKEN=1\n");
    sendDeadline(2_000);
    assertThat(watchdog.inputReader().readLine()).isEqualTo("TOKEN=1");
  }

  @AfterEach
  void stopProcesses() {
    watchdog.descendants().forEach(ProcessHandle::destroyForcibly);
    watchdog.destroyForcibly();
  }

  @Test
  void killsWithoutGracePeriodAfterPausePastItsEnd() throws Exception {
    setUptime(2_500);
    watchdog.outputWriter().close();

    assertThat(watchdog.waitFor(TIMEOUT)).isTrue();
    assertThat(watchdog.inputReader().readLine()).isNull();
  }

  @Test
  void endsGracePeriodOnTimeAfterPausePastDeadline() throws Exception {
    setUptime(2_400);
    sendDeadline(2_000);
    assertThat(watchdog.inputReader().readLine()).isEqualTo("terminated");

    setUptime(2_500);
    assertThat(watchdog.waitFor(TIMEOUT)).isTrue();
  }

  @Test
  void startsGracePeriodWhenControlPipeClosesBeforeDeadline() throws Exception {
    watchdog.outputWriter().close();
    assertThat(watchdog.inputReader().readLine()).isEqualTo("terminated");

    setUptime(1_500);
    assertThat(watchdog.waitFor(TIMEOUT)).isTrue();
  }

  /** The test's clock stands still, so the timeout of {@code read} is early, as after a step. */
  @Test
  void keepsCommandIfReadTimesOutBeforeDeadline() throws Exception {
    watchdog.outputWriter().append("100001\n30").flush();
    assertThat(watchdog.waitFor(Duration.ofMillis(500))).isFalse();
    watchdog.outputWriter().append("0000\n").flush();
    sendDeadline(3_000);
    assertThat(watchdog.waitFor(Duration.ofMillis(500))).isFalse();
    assertThat(watchdog.inputReader().ready()).as("the command got SIGTERM").isFalse();
  }

  private void sendDeadline(long seconds) throws IOException {
    watchdog.outputWriter().append(seconds + "00\n").flush();
  }

  private void setUptime(long seconds) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("uptime.new"), seconds + ".00 0.00\n"),
        directory.resolve("uptime"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
