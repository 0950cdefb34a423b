package io.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.storage.disk.FileOperations;
import io.tenure.testing.CommandResult;
import io.tenure.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the admin commands against clusters of real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AdminCommandsTest {
  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** A gateway's clients may reach no node. Its welcome has the id of the first node. */
  @Test
  void staysOnGatewayToRemoveTheFirstNode() throws Exception {
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            ClusterLayout.createOnFreePorts(3, 1, 1),
            Map.of(),
            List.of());
    cluster.addGateways(1);
    cluster.start();
    LocalProcess gateway = cluster.getGateways().getFirst();
    try (AdminClient client =
        AdminClient.connect(gateway.getAddress().toString(), Duration.ofSeconds(30), null)) {
      client.avoidNode(client.fetchMap().getNode(0).name());
      gateway.kill();

      assertThatThrownBy(client::fetchMap).hasMessageContaining(gateway.getAddress().toString());
    }
  }

  @Test
  void drainsAndRemovesNodeAndThenReportsWithoutManagers() throws Exception {
    startCluster(4, 8);
    assertThat(runJsonCommand("partition show key").get("in_sync")).hasSize(3);
    assertOutput("partition show --partition 8", ExitCodes.INVALID_INPUT, "the limit is 0 to 7");
    assertOutput("node drain node-9", ExitCodes.INVALID_INPUT, "no node is named 'node-9'");
    assertOutput("node remove node-0", ExitCodes.CONDITION_FAILED, "drain it first");
    assertOutput(
        "init --managers " + cluster.getManagers().getFirst().getAddress(),
        ExitCodes.CONDITION_FAILED,
        "already belongs to cluster");

    runJsonCommand("put key stored-value");
    assertOutput("node drain node-0 --wait 90s", ExitCodes.SUCCESS, "is drained");
    assertOutput("node remove node-0", ExitCodes.SUCCESS, "is removed");
    LocalProcess removedNode = cluster.getNodes().getFirst();
    // Supervisors do not restart a process after this exit code.
    assertThat(removedNode.getExitCode().get()).isEqualTo(ExitCodes.INVALID_INPUT);
    removedNode.start();
    assertThat(removedNode.getExitCode().get()).isEqualTo(ExitCodes.INVALID_INPUT);
    assertOutput("get key --json", ExitCodes.SUCCESS, "stored-value");

    cluster.getManagers().forEach(LocalProcess::kill);
    cluster.getNodes().get(1).kill();
    assertOutput(
        "status", ExitCodes.UNAVAILABLE, "node-1 is unreachable; failover needs a manager");
    assertOutput("partition show key", ExitCodes.SUCCESS, "node-1 is unreachable");
  }

  /** The node gives up on each attempt after 2 s, on the first one with an unknown outcome. */
  @Test
  void waitsForPausedManagerWithinTimeout() throws Exception {
    startCluster(4, 1);
    try (AdminClient client =
        AdminClient.connect(cluster.getEndpoints(), Duration.ofSeconds(30), null)) {
      for (LocalProcess manager : cluster.getManagers()) {
        manager.pause();
      }
      FutureTask<AdminReply> reply =
          new FutureTask<>(
              () ->
                  client.sendRequest(
                      AdminRequest.newBuilder()
                          .setLifecycle(
                              LifecycleRequest.newBuilder()
                                  .setNodeName("node-0")
                                  .setLifecycle(NodeLifecycle.DRAINING))));
      Thread.startVirtualThread(reply);
      assertThatThrownBy(() -> reply.get(5, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      for (LocalProcess manager : cluster.getManagers()) {
        manager.resume();
      }

      assertThat(reply.get().hasError()).isFalse();
    }
    awaitStatus("draining");
  }

  @Test
  void startsFromEarliestOnlyAfterGapIsDeclaredLost() throws Exception {
    startCluster(3, 1, Map.of("journal_segment_bytes", "64KiB", "checkpoint_interval", "100ms"));
    // An idle journal's batches fill segments too, and this record must be in the first two.
    runJsonCommand("put order/1 packed");
    String declaration = "partition declare-history-lost --timeout 30s";
    assertOutput(declaration, ExitCodes.INVALID_INPUT, "either partition numbers or --all");
    assertOutput(declaration + " 1", ExitCodes.INVALID_INPUT, "0 to 0");
    assertOutput(declaration + " --all", ExitCodes.SUCCESS, "no replica reports missing history");
    assertOutput(declaration + " 0", ExitCodes.SUCCESS, "partition 0 starts at index 1");
    String read = "feed --until-caught-up --prefix order/ --from earliest --timeout 2s";
    // Many checkpoints pass meanwhile, so no start needs the first files.
    Polling.waitUntil(
        () -> {
          runJsonCommand("put filler " + "x".repeat(20_000));
          return cluster.getNodes().stream()
              .allMatch(node -> Files.exists(getArchiveFile(node, 15)));
        });
    runJsonCommand("put order/2 packed");
    cluster.getNodes().forEach(LocalProcess::kill);
    for (LocalProcess node : cluster.getNodes()) {
      Files.delete(getArchiveFile(node, 1));
      Files.delete(getArchiveFile(node, 2));
    }
    startNodes();
    awaitStatus("feed history is missing", "declare-history-lost");
    runCommand(read).requireExitCode(ExitCodes.UNAVAILABLE);

    assertThat(runJsonCommand(declaration + " --all").get("history_floor").asLong())
        .isGreaterThan(2);

    awaitStatus("healthy");
    assertThat(runCommand(read).requireExitCode(ExitCodes.SUCCESS).output())
        .contains("order/2")
        .doesNotContain("order/1");
  }

  @Test
  void continuesFromSoleSurvivorAfterOthersAreDeclaredLost() throws Exception {
    startCluster(3, 1);
    long version = runJsonCommand("put key stored-value").get("version").asLong();
    stopNodesAndRemoveDirectories(0, 1);
    cluster.getNodes().get(2).start();
    awaitStatus("waiting for node-0 and node-1");
    assertOutput("node declare-lost node-2", ExitCodes.CONDITION_FAILED, "is running");
    assertOutput("node declare-lost node-0", ExitCodes.SUCCESS, "no longer wait for it: 0");
    assertOutput("partition show key", ExitCodes.SUCCESS, "waiting for node-1,");
    assertThat(runJsonCommand("node declare-lost node-1").get("partitions")).hasSize(1);
    awaitStatus("a second replica must join");

    cluster.getNodes().getFirst().start();
    assertOutput("get key --json --timeout 30s", ExitCodes.SUCCESS, "stored-value");
    assertThat(runJsonCommand("lock acquire lock").get("token").asLong()).isGreaterThan(version);
  }

  @Test
  void waitsForEarlierDirectoriesOfRunningNodesUntilTheyAreDeclaredLost() throws Exception {
    startCluster(3, 1);
    runJsonCommand("put key stored-value");
    stopNodesAndRemoveDirectories(0, 1);
    startNodes();
    awaitStatus(
        "node-0 lost its data",
        "node-1 lost its data",
        "node-2 restarted",
        "waiting for node-0 and node-1,",
        "declare-lost");
    assertOutput("node declare-lost node-0", ExitCodes.SUCCESS, "earlier data directory of node-0");
    Polling.waitUntil(
        () ->
            runCommand("partition recover --all").output().contains("of node-1 is declared lost"));
    assertOutput(
        "partition recover --all --accept-data-loss", ExitCodes.SUCCESS, "recovered 1 of 1");
    assertOutput("get key --json --timeout 30s", ExitCodes.SUCCESS, "stored-value");
    assertThat(runJsonCommand("lock acquire lock").get("token").asLong()).isLessThan(1L << 39);
  }

  @Test
  void servesAgainAfterAllNodesStartedOnEmptyDirectories() throws Exception {
    startCluster(3, 1);
    runJsonCommand("put key stored-value");
    stopNodesAndRemoveDirectories(0, 1, 2);
    startNodes();
    awaitStatus("restart a node on its own data directory");

    for (LocalProcess node : cluster.getNodes()) {
      node.kill();
      FileOperations.deleteTree(node.getDirectory());
      Files.move(directory.resolve(node.getName()), node.getDirectory());
    }
    startNodes();
    awaitStatus("healthy");
    assertOutput("get key --json --timeout 30s", ExitCodes.SUCCESS, "stored-value");
  }

  @Test
  void recoversPartitionByForceFromOnlyRemainingReplica() throws Exception {
    startCluster(3, 1);
    long version = runJsonCommand("put key stored-value").get("version").asLong();
    // After this, the managers know the consumer and the partition does not, as if it were lost.
    String consumerCommand = "feed --consumer billing --until-caught-up --exec true";
    runCommand(consumerCommand).requireExitCode(ExitCodes.SUCCESS);
    runJsonCommand("consumer delete billing");
    stopNodesAndRemoveDirectories(0, 1);
    cluster.getNodes().get(1).start();
    cluster.getNodes().get(2).start();
    // Each node registers at its own time, so all of these must hold in one status.
    awaitStatus("node-1 lost its data", "node-2 restarted", "waiting for node-0 and node-1,");
    assertOutput("status", ExitCodes.UNAVAILABLE, "lost its data");
    assertOutput("partition recover 0 --timeout 30s", ExitCodes.SUCCESS, "node-2  yes");
    assertOutput(
        "partition recover --all --accept-data-loss",
        ExitCodes.CONDITION_FAILED,
        "skipped: an in-sync replica runs");
    assertOutput(
        "partition recover 0 --node node-2", ExitCodes.INVALID_INPUT, "--accept-data-loss");
    assertOutput(
        "partition recover 0 --node node-2 --accept-data-loss --holders-stopped --timeout 30s",
        ExitCodes.SUCCESS,
        "on node-2");
    assertOutput("get key --json --timeout 30s", ExitCodes.SUCCESS, "stored-value");
    assertThat(runJsonCommand("lock acquire lock").get("token").asLong())
        .isGreaterThan(version + (1L << 39));
    assertOutput("partition show key", ExitCodes.SUCCESS, "base_index     " + (1L << 40));

    runCommand("feed --consumer new --until-caught-up --exec true")
        .requireExitCode(ExitCodes.SUCCESS);
    assertOutput(consumerCommand, ExitCodes.CONDITION_FAILED, "tenure consumer delete billing");
    runJsonCommand("consumer delete billing");
    runCommand(consumerCommand).requireExitCode(ExitCodes.SUCCESS);
  }

  @Test
  void recoversAllPartitionsByForceAfterStatingCost() throws Exception {
    startCluster(3, 70);
    long version = runJsonCommand("put key stored-value").get("version").asLong();
    stopNodesAndRemoveDirectories(0, 1, 2);
    startNodes();
    awaitStatus("restart a node on its own data directory");
    assertOutput("partition recover", ExitCodes.INVALID_INPUT, "exactly one of");
    Polling.waitUntil(
        () ->
            runCommand("partition recover --all")
                .output()
                .matches("(?s)70 of 70 partitions: ALL KEYS are lost.*  0-69\\s.*"));
    assertOutput(
        "partition recover --all --accept-data-loss --holders-stopped --timeout 30s",
        ExitCodes.SUCCESS,
        "recovered 70 of 70");
    assertOutput("scan --timeout 30s", ExitCodes.SUCCESS, "");
    assertThat(runJsonCommand("put key new-value --if-absent").get("version").asLong())
        .isGreaterThan(version + (1L << 39));
    assertOutput("partition recover --all --timeout 30s", ExitCodes.SUCCESS, "no partition needs");
  }

  @Test
  void listsTransactionsThatLostPartInForcedRecovery() throws Exception {
    startCluster(4, 8);
    Map<Boolean, List<String>> keysBySurvival = new HashMap<>();
    for (long number : new SplittableRandom(1).longs(40, 0, Long.MAX_VALUE).toArray()) {
      String key = "key-" + number;
      String members = runJsonCommand("partition show " + key).get("in_sync").toString();
      keysBySurvival.computeIfAbsent(members.contains("node-3"), _ -> new ArrayList<>()).add(key);
    }
    List<String> keptKeys = keysBySurvival.get(true);
    String lostKey = keysBySurvival.get(false).getFirst();
    String write = "txn --put %s value --put %s value";
    List<String> expectedIds = new ArrayList<>();
    for (String key : keptKeys) {
      runJsonCommand(write.formatted(key, "{" + keptKeys.getLast() + "}/other"));
      expectedIds.add(runJsonCommand(write.formatted(key, lostKey)).get("transaction_id").asText());
      runJsonCommand("get " + key);
    }
    runJsonCommand("get " + lostKey);
    stopNodesAndRemoveDirectories(0, 1, 2);
    startNodes();
    awaitStatus("restart a node on its own data directory");
    Polling.waitUntil(
        () -> {
          runCommand("partition recover --all --accept-data-loss --holders-stopped --timeout 30s");
          return runCommand("scan --timeout 2s").exitCode() == ExitCodes.SUCCESS;
        });

    assertOutput("get " + lostKey, ExitCodes.CONDITION_FAILED, "");
    assertThat(
            runCommand("partition recover --list-transactions --timeout 30s")
                .requireExitCode(ExitCodes.SUCCESS)
                .output()
                .lines()
                .map(line -> line.split(" ", 3)[1]))
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  /** The renames have the effect of a mount. No other node runs, so this one writes no state. */
  @Test
  void exitsWithoutChangingVolumeThatIsMountedOverItsDirectory() throws Exception {
    startCluster(3, 1);
    stopNodesAndRemoveDirectories(0);
    LocalProcess node = cluster.getNodes().getFirst();
    Path volume = directory.resolve(node.getName());
    Map<Path, FileTime> expectedTimes = readModificationTimes(volume);
    node.start();
    awaitStatus("node-0 lost its data");
    Files.move(node.getDirectory(), directory.resolve("mount-point"));
    Files.move(volume, node.getDirectory());
    assertThat(node.getExitCode().get()).isEqualTo(ExitCodes.UNAVAILABLE);
    assertThat(readModificationTimes(node.getDirectory())).isEqualTo(expectedTimes);
  }

  private static Map<Path, FileTime> readModificationTimes(Path directory) throws IOException {
    Map<Path, FileTime> timesByPath = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        timesByPath.put(directory.relativize(path), Files.getLastModifiedTime(path));
      }
    }
    return timesByPath;
  }

  private void startCluster(int nodeCount, int partitionCount) throws IOException {
    startCluster(nodeCount, partitionCount, Map.of("primary_balance_delay", "100ms"));
  }

  private void startCluster(int nodeCount, int partitionCount, Map<String, String> settings)
      throws IOException {
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            ClusterLayout.createOnFreePorts(nodeCount, 1, partitionCount),
            settings,
            List.of());
    cluster.start();
    // Partitions serve before all of their replicas are in sync.
    Polling.waitUntil(
        () -> runCommand("status --json").output().contains("{\"health\":\"healthy\""));
  }

  private static Path getArchiveFile(LocalProcess node, int fileId) {
    return node.getDirectory().resolve("journal/archive-%010d".formatted(fileId));
  }

  private void startNodes() throws IOException {
    for (LocalProcess node : cluster.getNodes()) {
      node.start();
    }
  }

  /** The manager stops first, so that it evicts none of the nodes meanwhile. */
  private void stopNodesAndRemoveDirectories(int... nodeIndexes) throws IOException {
    LocalProcess manager = cluster.getManagers().getFirst();
    manager.kill();
    cluster.getNodes().forEach(LocalProcess::kill);
    for (int nodeIndex : nodeIndexes) {
      LocalProcess node = cluster.getNodes().get(nodeIndex);
      Files.move(node.getDirectory(), directory.resolve(node.getName()));
    }
    manager.start();
  }

  private void awaitStatus(String... expectedTexts) throws InterruptedException {
    while (true) {
      String status = runCommand("status").getAllOutput();
      if (Arrays.stream(expectedTexts).allMatch(status::contains)) {
        return;
      }
      // After a timeout, the test's output shows what was missing.
      System.out.println(status);
      Thread.sleep(100);
    }
  }

  private void assertOutput(String commandLine, int expectedExitCode, String expectedText) {
    assertThat(runCommand(commandLine).requireExitCode(expectedExitCode).getAllOutput())
        .contains(expectedText);
  }

  private JsonNode runJsonCommand(String commandLine) throws IOException {
    CommandResult result = runCommand(commandLine + " --json").requireExitCode(ExitCodes.SUCCESS);
    return new ObjectMapper().readTree(result.getAllOutput());
  }

  private CommandResult runCommand(String commandLine) {
    String arguments =
        commandLine.startsWith("init")
            ? commandLine
            : commandLine + " --endpoints " + cluster.getEndpoints();
    return CommandResult.executeCommand(
        TenureCommand.createCommandLine(), arguments.split(" ", -1));
  }
}
