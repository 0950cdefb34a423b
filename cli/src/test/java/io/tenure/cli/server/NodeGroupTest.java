package io.tenure.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.JavaCommand;
import io.tenure.runtime.Address;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Host {@code a} has two nodes and the manager, and hosts {@code b} and {@code c} one node each.
 */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeGroupTest {
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private ClusterLayout layout;
  private Path clusterFile;
  private String content;

  @BeforeEach
  void createClusterFile() throws IOException {
    layout = ClusterLayout.createOnFreePorts(4, 1, 8);
    int port = layout.basePort();
    content =
        """
        insecure: true
        partitions: 8
        node_java_options: [-Xms64m, -Xmx200m]
        settings: {retention: 1h, row_cache_bytes: 90MiB}
        hosts:
          - {name: a, address: 127.0.0.1, data_dir: %s/a, node_port: %d, nodes: 2, manager: true, manager_port: %d}
          - {name: b, address: 127.0.0.1, data_dir: %s/b, node_port: %d}
          - {name: c, address: 127.0.0.1, data_dir: %s/c, node_port: %d}
        """
            .formatted(directory, port, port + 400, directory, port + 2, directory, port + 3);
    clusterFile = Files.writeString(directory.resolve("cluster.yaml"), content);
  }

  @AfterEach
  void killProcesses() {
    for (Process process : processes) {
      List<ProcessHandle> children = process.children().toList();
      process.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void restartsOneNodeInsideTheProcessAndSwitchesTheLayoutWithItsData() throws Exception {
    Process supervisor = startHost("a");
    startHost("b");
    startHost("c");
    runCommand("init --cluster-file " + clusterFile).requireExitCode(ExitCodes.SUCCESS);
    awaitHealthyCluster();
    runCommand("put key value --endpoints " + getAddress(0)).requireExitCode(ExitCodes.SUCCESS);
    long pid = readPid("nodes");
    assertThat(List.of(readPid("node-0"), readPid("node-1"))).containsOnly(pid);

    // The first round starts the threads that all nodes share.
    restartNodeAfterHttpCalls();
    long threadCount = countNodeThreads(pid);
    restartNodeAfterHttpCalls();
    assertThat(readPid("node-1")).isEqualTo(pid);
    waitUntil(() -> countNodeThreads(pid) <= threadCount);

    // A node whose directory is replaced fails by itself, and returns empty.
    Files.move(directory.resolve("a/node-1"), directory.resolve("moved"));
    waitUntil(() -> readPid("node-1") == pid);
    assertThat(readPid("node-0")).isEqualTo(pid);
    awaitHealthyCluster();

    Files.writeString(clusterFile, "process_per_node: true\n" + content);
    ProcessHandle manager = ProcessHandle.of(readPid("manager")).orElseThrow();
    supervisor.destroyForcibly().waitFor();
    startHost("a");
    waitUntil(() -> readPid("node-0") != pid && readPid("node-1") != pid && !manager.isAlive());
    assertThat(readPid("node-0")).isNotEqualTo(readPid("node-1"));
    awaitHealthyCluster();
    assertThat(fetchPath(1, "/v1/keys/key")).contains("value");
    runHostCommand("stop nodes").requireExitCode(ExitCodes.INVALID_INPUT);
  }

  @Test
  void keepsOtherNodesRunningBesideAUsedPortAndAppliesNewOptionsAtARestart() throws Exception {
    try (var _ = new ServerSocket(getAddress(1).port(), 1, InetAddress.getLoopbackAddress())) {
      startHost("a");
      waitUntil(() -> readLog().contains("node-1 exited with code 2 and is not restarted"));
    }
    assertThat(readLog().lines())
        .allMatch(line -> !line.startsWith("error:"))
        .anyMatch(line -> line.contains("cannot listen") && line.contains("@a-1"));
    runHostCommand("start node-1").requireExitCode(ExitCodes.SUCCESS);
    long pid = readPid("node-1");
    assertThat(readPid("node-0")).isEqualTo(pid);
    assertThat(directory.resolve("a/nodes/command")).content().contains("-Xmx" + (400 << 20));

    Files.writeString(clusterFile, content.replace("retention: 1h", "retention: 2h"));
    assertThat(runHostCommand("restart a-0").requireExitCode(ExitCodes.SUCCESS).errorOutput())
        .contains("restarting all nodes");
    assertThat(readPid("node-0")).isNotEqualTo(pid);
    assertThat(directory.resolve("a/nodes/command")).content().contains("retention=2h");

    runHostCommand("stop nodes").requireExitCode(ExitCodes.SUCCESS);
    assertThat(
            runHostCommand("restart node-0").requireExitCode(ExitCodes.INVALID_INPUT).errorOutput())
        .contains("host start nodes");
    runHostCommand("stop node-1").requireExitCode(ExitCodes.SUCCESS);
    runHostCommand("start nodes").requireExitCode(ExitCodes.SUCCESS);
    assertThat(directory.resolve("a/node-0/pid")).exists();
    assertThat(directory.resolve("a/node-1/pid")).doesNotExist();
  }

  @Test
  void startsOtherNodesBesideAHungDiskAndExitsIfItsNodeCannotStop() throws Exception {
    // Opening a pipe without a reader blocks.
    Path lockFile = Files.createDirectory(directory.resolve("node-0")).resolve("tenure.lock");
    assertThat(new ProcessBuilder("mkfifo", lockFile.toString()).start().waitFor()).isZero();
    Process process = startNodes("--nodes=2");
    waitUntil(() -> fetchPath(1, "/healthz").contains("ok"));
    Path marker = Files.createFile(directory.resolve("node-1.stopped"));
    waitUntil(() -> !Files.exists(directory.resolve("node-1/pid")));
    Files.delete(marker);
    waitUntil(() -> fetchPath(1, "/healthz").contains("ok"));

    Files.createFile(directory.resolve("node-0.stopping"));

    assertThat(process.waitFor()).isEqualTo(ExitCodes.UNAVAILABLE);
    assertThat(process.inputReader().lines())
        .anyMatch(line -> line.contains("a-0 has not stopped"));
  }

  @Test
  void exitsWithCode3WhenItsOwnDirectoryIsReplaced() throws Exception {
    Process process = startNodes("--nodes=2");
    waitUntil(() -> fetchPath(1, "/healthz").contains("ok"));

    Files.move(directory.resolve("nodes"), directory.resolve("moved"));

    assertThat(process.waitFor()).isEqualTo(ExitCodes.UNAVAILABLE);
  }

  @Test
  void checksSettingsAgainstOneNodesShareOfTheHeap() throws Exception {
    Process node = startNodes("--nodes=2", "--set=row_cache_bytes=150MiB");

    assertThat(node.waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(node.inputReader().lines()).anyMatch(line -> line.contains("row_cache_bytes is"));
  }

  @Test
  void refusesTheDirectoryOfASingleNode() throws Exception {
    Files.createFile(directory.resolve("identity"));
    Process node = startNodes("--nodes=2");

    assertThat(node.waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(node.inputReader().lines()).anyMatch(line -> line.contains("a single node"));
  }

  @Test
  void exitsWithCode2OnceEveryNodeHasRefusedItsConfiguration() throws Exception {
    assertThat(startNodes("--nodes=2", "--security-dir=/absent").waitFor())
        .isEqualTo(ExitCodes.INVALID_INPUT);
  }

  private void restartNodeAfterHttpCalls() {
    waitUntil(() -> fetchPath(1, "/v1/keys/key").contains("value"));
    waitUntil(() -> fetchPath(1, "/metrics").contains("jvm_gc"));
    runHostCommand("stop node-1").requireExitCode(ExitCodes.SUCCESS);
    assertThat(directory.resolve("a/node-1/pid")).doesNotExist();
    waitUntil(() -> fetchPath(0, "/v1/keys/key").contains("value"));
    assertThat(runHostCommand("start node-1").requireExitCode(ExitCodes.SUCCESS).errorOutput())
        .isEmpty();
    awaitHealthyCluster();
  }

  /** Counts the loops, workers and HTTP threads, but not the JVM's pools, which grow on demand. */
  private static long countNodeThreads(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads
          .map(NodeGroupTest::readThreadName)
          .filter(name -> name.matches("(a-\\d|http|journal-|state-|archive-|heartbeat|run@).*"))
          .count();
    }
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException _) {
      return ""; // It has exited.
    }
  }

  private String fetchPath(int nodeIndex, String path) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI uri = URI.create("http://" + layout.listHttpAddresses().get(nodeIndex) + path);
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private Address getAddress(int nodeIndex) {
    return layout.listNodeAddresses().get(nodeIndex);
  }

  private long readPid(String name) throws IOException {
    return Long.parseLong(Files.readString(directory.resolve("a/" + name + "/pid")).strip());
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("a/nodes/server.log"));
  }

  private void awaitHealthyCluster() {
    waitUntil(
        () ->
            runCommand("status --wait 10s --endpoints " + getAddress(2)).exitCode()
                == ExitCodes.SUCCESS);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(90)).ignoreExceptions().until(condition);
  }

  private Process startHost(String name) throws IOException {
    return startProcess(List.of("host", "run", "--name=" + name, "--cluster-file=" + clusterFile));
  }

  private Process startNodes(String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("node", "run", "--name=a"));
    arguments.add("--data-dir=" + directory);
    arguments.add("--listen=" + getAddress(0));
    arguments.add("--managers=" + layout.listManagerAddresses().getFirst());
    arguments.addAll(List.of(options));
    return startProcess(arguments);
  }

  private Process startProcess(List<String> arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(JavaCommand.createCommand(List.of("-Xmx400m"), arguments))
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    processes.add(builder.start());
    return processes.getLast();
  }

  private CommandResult runHostCommand(String arguments) {
    return runCommand("host " + arguments + " --name a --cluster-file " + clusterFile);
  }

  private static CommandResult runCommand(String arguments) {
    return CommandResult.executeCommand(TenureCommand.createCommandLine(), arguments.split(" "));
  }
}
