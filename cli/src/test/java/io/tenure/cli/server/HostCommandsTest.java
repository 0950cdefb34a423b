package io.tenure.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.JavaCommand;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostCommandsTest {
  @TempDir Path directory;
  private Path clusterFile;
  private String content;

  @BeforeEach
  void createClusterFile() throws IOException {
    int port = ClusterLayout.createOnFreePorts(3, 1, 1).basePort();
    content =
        """
        insecure: true
        data_dir: %s
        node_java_options: [-Xms64m, -Xmx200m]
        settings: {retention: 1h}
        hosts:
          - {name: a, address: 127.0.0.1, node_port: %d, memory: 1GiB}
          - {name: b, address: 127.0.0.1, node_port: %d, manager: true, manager_port: %d, zone: east}
          - {name: c, address: 127.0.0.1, node_port: %d}
        """
            .formatted(directory, port, port + 1, port + 400, port + 2);
    clusterFile = Files.writeString(directory.resolve("cluster.yaml"), content);
  }

  @Test
  void describesAValidFile() {
    assertThat(runCommand("check --name a").requireExitCode(ExitCodes.SUCCESS).getAllOutput())
        .containsPattern("a +127.0.0.1 +- +1 +200 MiB")
        .contains("zone 'east' has a majority", "is valid: 3 nodes, 1 managers");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          retention: 1h  | row_cache_bytes: 101MiB | host a: row_cache_bytes is 105906176
          retention: 1h  | read_lease: 1h          | read_lease in ms is 3600000
          memory: 1GiB   | memory: 100MiB          | host a: the host's memory of 100 MiB
          -Xms64m        | -XX:+Typo               | Unrecognized VM option 'Typo'
          127.0.0.1      | 0.0.0.0                 | expected one that others can connect to
          insecure: true | security_dir: /absent   | /absent/ca.pem
          """)
  void namesWhatWouldKeepANodeFromStarting(
      String original, String replacement, String expectedMessage) throws IOException {
    Files.writeString(clusterFile, content.replace(original, replacement));

    assertThat(runCommand("check --name a").requireExitCode(ExitCodes.INVALID_INPUT).errorOutput())
        .contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"1,true,0", "2,true,2", "2,false,0"})
  void acceptsAnAgentsUsedPortOnlyForASingleProcess(
      int nodeCount, boolean processPerNode, int expectedExitCode) throws IOException {
    try (ServerSocket agent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String option =
          "'-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:%d'"
              .formatted(agent.getLocalPort());
      Files.writeString(
          clusterFile,
          ("process_per_node: " + processPerNode + "\n" + content)
              .replace("-Xms64m", option)
              .replace(
                  "name: c, address: 127.0.0.1",
                  "name: c, nodes: %d, address: 127.0.0.1".formatted(nodeCount)));

      runCommand("check --name c").requireExitCode(expectedExitCode);
    }
  }

  @Test
  void controlsOneNodeWhileTheSupervisorsOutputIsFull() throws Exception {
    assertThat(
            runCommand("stop node-0 --name a").requireExitCode(ExitCodes.UNAVAILABLE).errorOutput())
        .contains("no 'tenure host run'");
    Process supervisor = startSupervisorWithFullPipe();
    try {
      ProcessHandle killedNode = awaitNode(supervisor, -1);
      killedNode.destroyForcibly();
      ProcessHandle node = awaitNode(supervisor, killedNode.pid());

      runCommand("stop a-0 --name a").requireExitCode(ExitCodes.SUCCESS);
      assertThat(node.isAlive()).isFalse();
      assertThat(listNodes(supervisor)).isEmpty();

      Files.writeString(clusterFile, content.replace("-Xmx200m", "-Xmx210m"));
      runCommand("start node-0 --name a").requireExitCode(ExitCodes.SUCCESS);
      node = awaitNode(supervisor, node.pid());
      assertThat(Files.readString(directory.resolve("node-0/command"))).contains("-Xmx210m");

      Files.writeString(clusterFile, content.replace("retention: 1h", "read_lease: 1h"));
      runCommand("restart node-0 --name a").requireExitCode(ExitCodes.INVALID_INPUT);
      Files.writeString(clusterFile, content.replace("-Xms64m", "-XX:+Typo"));
      runCommand("restart node-0 --name a --timeout 5s").requireExitCode(ExitCodes.INVALID_INPUT);
      runCommand("stop node-1 --name a").requireExitCode(ExitCodes.INVALID_INPUT);
      assertThat(node.isAlive()).isTrue();

      supervisor.toHandle().destroy();
      assertThat(supervisor.waitFor()).isEqualTo(ExitCodes.SUCCESS);
      assertThat(node.isAlive()).isFalse();
    } finally {
      killSupervisor(supervisor);
    }
  }

  @Test
  void startsNodeOnceItsVolumeIsBackAndKeepsTerminalSignalsFromIt() throws Exception {
    Files.createSymbolicLink(directory.resolve("node-0"), directory.resolve("volume"));
    Process supervisor = createSupervisorBuilder(List.of()).start();
    try {
      assertThat(
              supervisor
                  .inputReader()
                  .lines()
                  .filter(line -> line.contains("node-0"))
                  .findFirst()
                  .orElse(""))
          .contains("mount its volume; restarting it");
      Files.createDirectories(directory.resolve("volume/command")); // It cannot be written.
      ProcessHandle node = awaitNode(supervisor, -1);

      runCommand("start node-0 --name a").requireExitCode(ExitCodes.SUCCESS);
      // The lowest two bits are those of SIGHUP and SIGINT.
      assertThat(Path.of("/proc/" + node.pid() + "/status"))
          .content()
          .containsPattern("SigIgn:\\s+\\w+[37bf]\n");
    } finally {
      killSupervisor(supervisor);
    }
  }

  private static void killSupervisor(Process supervisor) {
    List<ProcessHandle> children = supervisor.children().toList();
    supervisor.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  /** {@code dd} fills the pipe, and fails at the first write that would block. */
  private Process startSupervisorWithFullPipe() throws IOException {
    return createSupervisorBuilder(
            List.of(
                "sh",
                "-c",
                "dd if=/dev/zero of=/dev/stdout oflag=nonblock 2>/dev/null; exec \"$@\"",
                "sh"))
        .start();
  }

  private ProcessBuilder createSupervisorBuilder(List<String> prefix) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        JavaCommand.createCommand(
            List.of("-Xmx64m"),
            List.of("host", "run", "--name=a", "--cluster-file=" + clusterFile)));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Waits for a node other than {@code previousPid} that has locked its directory. */
  private ProcessHandle awaitNode(Process supervisor, long previousPid) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(
            () -> {
              long pid = Long.parseLong(Files.readString(directory.resolve("node-0/pid")).strip());
              return pid != previousPid && listNodes(supervisor).getFirst().pid() == pid;
            });
    return listNodes(supervisor).getFirst();
  }

  private static List<ProcessHandle> listNodes(Process supervisor) {
    return supervisor
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  private CommandResult runCommand(String arguments) {
    return CommandResult.executeCommand(
        TenureCommand.createCommandLine(),
        ("host " + arguments + " --cluster-file " + clusterFile).split(" "));
  }
}
