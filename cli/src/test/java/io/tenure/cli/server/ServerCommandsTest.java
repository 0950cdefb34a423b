package io.tenure.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.PortReservation;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerCommandsTest {
  private static final String DEV = "dev --base-port PORT";
  private static final String NODE =
      "node run --name n --managers 127.0.0.1:PORT --listen 127.0.0.1:PORT";
  private static final String MANAGER = "manager run --listen 127.0.0.1:PORT";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        DEV + " --nodes 2|--nodes is 2; the limit is 3 to 400",
        DEV + " --listen 0.0.0.0:7400|--listen is '0.0.0.0:7400'; expected a host name",
        DEV + " --http-allowed-host tenure|--http-allowed-host needs --listen",
        DEV + " --managers 2|--managers is 2; it must be 1, 3, 5 or 7",
        DEV + " --partitions 0|--partitions is 0; the limit is 1 to 16384",
        "dev --base-port 70000|--base-port is 70000",
        DEV + " --set retension=1h|unknown setting 'retension'",
        DEV + " --set read_lease=1h|read_lease in ms is 3600000",
        DEV + " --set retention|KEY=VALUE",
        DEV + " --config absent.yaml|absent.yaml: no such file",
        NODE + " --advertise 0.0.0.0:PORT|pass a reachable address as --advertise",
        NODE + " --set rebuild_delay=1s|unknown setting 'rebuild_delay'",
        MANAGER + " --set rebuild_delay=soon|setting rebuild_delay: duration 'soon'",
        "manager run --listen localhost|address 'localhost' is not HOST:PORT"
      })
  void rejectsInvalidInputBeforeWritingAnything(String commandLine, String expectedMessage)
      throws IOException {
    assertThat(runInvalidCommand(commandLine)).startsWith("error: ").contains(expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {DEV, NODE, MANAGER})
  void namesPortThatIsInUse(String commandLine) throws IOException {
    assertThat(runInvalidCommand(commandLine))
        .containsPattern("cannot listen on 127.0.0.1:\\d+: Address already in use");
  }

  /** A supervisor restarts a server after exit code 3, but not after 2. */
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:7800,data,cannot listen on 192.0.2.1:7800",
    "127.0.0.1:PORT,link,mount its volume",
    "127.0.0.1:PORT,link/data,mount its volume"
  })
  void reportsWhatIsNotReadyAtBootAsUnavailable(String address, String path, String expectedMessage)
      throws IOException {
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("volume"));
    try (PortReservation ports = PortReservation.reservePorts(0)) {
      String port = String.valueOf(ports.getAddress(0).port());
      CommandResult result =
          CommandResult.executeCommand(
              TenureCommand.createCommandLine(),
              "manager",
              "run",
              "--insecure",
              "--no-http",
              "--listen=" + address.replace("PORT", port),
              "--data-dir=" + directory.resolve(path));
      assertThat(result.requireExitCode(ExitCodes.UNAVAILABLE).errorOutput())
          .contains(expectedMessage);
    }
  }

  @Test
  void namesDirectoryThatIsLocked() throws IOException {
    try (var _ = DataDirectory.lockDirectory(directory)) {
      assertThat(runInvalidCommand(DEV)).contains(directory + " is in use by process");
    }
  }

  /** Returns the error output. {@code PORT} stands for a port that this test holds. */
  private String runInvalidCommand(String commandLine) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  commandLine.replace("PORT", String.valueOf(socket.getLocalPort())).split(" ")));
      arguments.add("--data-dir=" + directory);
      return CommandResult.executeCommand(
              TenureCommand.createCommandLine(), arguments.toArray(String[]::new))
          .requireExitCode(ExitCodes.INVALID_INPUT)
          .errorOutput();
    }
  }
}
