package io.tenure.cli.admin;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.embedded.EmbeddedCluster;
import io.tenure.testing.CommandResult;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConsumerCommandTest {
  @TempDir Path directory;
  private final List<Process> instances = new ArrayList<>();
  private final Set<String> writtenKeys = new HashSet<>();
  private EmbeddedCluster cluster;
  private TenureClient client;

  @AfterEach
  void stopProcesses() throws IOException {
    instances.forEach(instance -> instance.destroyForcibly().onExit().join());
    client.close();
    cluster.close();
  }

  @Test
  void deliversEveryChangeWhileInstancesAreKilledAndPaused() throws Exception {
    startCluster(12, Map.of());
    runConsumer("--prefix order/ --limit 0");
    Process killed = startInstance();
    Process paused = startInstance();
    Process survivor = startInstance();
    writeUntilBalanced(3);
    assertThat(runCommand("consumer show billing", ExitCodes.SUCCESS))
        .contains("pid " + survivor.pid());
    assertThat(runCommand("consumer delete billing", ExitCodes.CONDITION_FAILED))
        .contains("stop them first");

    killed.destroyForcibly();
    sendSignal(paused, "STOP");
    cluster.stopNode(0);
    writeUntilBalanced(1);
    sendSignal(paused, "CONT");
    writeUntilBalanced(2);
    for (Process instance : List.of(survivor, paused)) {
      instance.destroy();
      instance.waitFor();
    }

    StringBuilder output = new StringBuilder(runConsumer("--prefix order/ --until-caught-up"));
    for (int i = 0; i < instances.size(); i++) {
      output.append('\n').append(Files.readString(directory.resolve("output-" + i)));
    }
    Set<String> printedKeys =
        output
            .toString()
            .lines()
            .map(line -> line.split("\t", -1))
            .filter(columns -> columns.length > 4)
            .map(columns -> columns[3])
            .collect(Collectors.toSet());
    assertThat(printedKeys).isEqualTo(writtenKeys);
    assertThat(runConsumer("--prefix order/ --until-caught-up")).isEmpty();
    runCommand("consumer delete billing", ExitCodes.SUCCESS);
    assertThat(runCommand("consumer show billing", ExitCodes.CONDITION_FAILED))
        .contains("does not exist");
  }

  @ParameterizedTest
  @CsvSource({"retention,20s,PT10S", "retention_bytes,3MiB,PT2M"})
  void statusWarnsBeforeHistoryIsLost(String setting, String value, Duration warningAge)
      throws Exception {
    startCluster(
        2,
        Map.of(setting, value, "journal_segment_bytes", "128KiB", "checkpoint_interval", "200ms"));
    long startNanos = System.nanoTime();
    runConsumer("--limit 0");
    String firstStatus = runCommand("status", ExitCodes.SUCCESS);
    Duration consumerAge = Duration.ofNanos(System.nanoTime() - startNanos);
    if (consumerAge.compareTo(warningAge) < 0) {
      assertThat(firstStatus).doesNotContain("warning");
    }

    assertThat(writeUntilStatusContains("warning"))
        .contains("consumer billing is", "history is retained for");
    JsonNode consumer =
        new ObjectMapper().readTree(runCommand("consumer list --json", ExitCodes.SUCCESS));
    assertThat(consumer.get("lag_records").asLong()).isPositive();
    assertThat(consumer.get("expired_partitions").asInt()).isZero();

    writeUntilStatusContains("behind the retained history");
  }

  @Test
  void skipsHistoryGapOnce() throws Exception {
    startCluster(
        1,
        Map.of(
            "retention_bytes",
            "1MiB",
            "journal_segment_bytes",
            "128KiB",
            "checkpoint_interval",
            "200ms"));
    String options = "--prefix order/ --snapshot-if-expired --json --limit ";
    runConsumer(options + 0);
    client.put("order/1", "new");
    writeUntilStatusContains("behind the retained history");
    FeedCursor cursor = new Consumers(client).findStatus("billing").orElseThrow().cursor();
    Change gap;
    try (FeedReader reader =
        client.openFeed(FeedOptions.from(cursor).prefix("order/").snapshotIfExpired())) {
      gap = reader.poll(Duration.ofMinutes(1)).orElseThrow().changes().getFirst();
    }
    assertThat(gap.kind()).isEqualTo(Change.Kind.HISTORY_GAP);
    client.put("other", "gives the next reader's gap another id");

    runCommand("consumer skip billing " + gap.id(), ExitCodes.SUCCESS);

    runCommand("consumer skip billing " + gap.id(), ExitCodes.CONDITION_FAILED);
    assertThat(runConsumer(options + 1)).contains("order/1");
  }

  @Test
  void resumesFromCursorThatAssignmentCommandPrints() throws Exception {
    startCluster(1, Map.of());
    client.put("first", "value");
    List<JsonNode> firstLines = runWithAssignment("true", ExitCodes.SUCCESS);
    assertThat(firstLines.getFirst().get("key").asText()).isEqualTo("first");
    JsonNode stored = firstLines.getLast().get("cursors").get(0);
    client.put("second", "value");
    String command =
        "test $TENURE_SHARD = 0 && test $TENURE_FENCING_TOKEN -gt %s && echo %s"
            .formatted(stored.get("token"), stored.get("cursor"));
    for (int run = 0; run < 2; run++) {
      assertThat(runWithAssignment(command, ExitCodes.SUCCESS))
          .flatMap(line -> line.findValuesAsText("key"))
          .containsExactly("second");
    }
    assertThat(runWithAssignment("false", ExitCodes.CONDITION_FAILED)).isEmpty();
    assertThat(runWithAssignment("echo UPDATE 1", ExitCodes.INVALID_INPUT)).isEmpty();
  }

  @Test
  void endsCatchUpWithAssignmentCommandWhenPartitionIsUnavailable() throws Exception {
    startCluster(1, Map.of());
    client.put("key", "value");
    Path assigned = directory.resolve("assigned");
    Path stopped = directory.resolve("stopped");
    String command = "touch %s; until test -e %s; do sleep 0.05; done".formatted(assigned, stopped);
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(
            () -> {
              CommandResult attempt;
              // On a busy machine, the short timeout can end the command before its assignment.
              do {
                attempt =
                    CommandResult.executeCommand(
                        TenureCommand.createCommandLine(),
                        "feed",
                        "--consumer=billing",
                        "--from=earliest",
                        "--until-caught-up",
                        "--timeout=1s",
                        "--on-assign=" + command,
                        "--exec=cat >/dev/null",
                        "--endpoints=" + cluster.getEndpoints());
              } while (!Files.exists(assigned) && attempt.exitCode() == ExitCodes.UNAVAILABLE);
              return attempt;
            },
            Thread::startVirtualThread);
    try {
      waitUntil(() -> Files.exists(assigned) || result.isDone());
      cluster.stopNode(0);
      cluster.stopNode(1);
    } finally {
      Files.createFile(stopped);
    }

    result.get(1, TimeUnit.MINUTES).requireExitCode(ExitCodes.UNAVAILABLE);
  }

  private List<JsonNode> runWithAssignment(String command, int expectedExitCode)
      throws IOException {
    Path output = Files.createTempFile(directory, "batches", "");
    CommandResult.executeCommand(
            TenureCommand.createCommandLine(),
            "feed",
            "--consumer=billing",
            "--from=earliest",
            "--kind=put",
            "--until-caught-up",
            "--on-assign=" + command,
            "--exec=cat >>" + output,
            "--endpoints=" + cluster.getEndpoints())
        .requireExitCode(expectedExitCode);
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(output.toFile())
        .readAll();
  }

  private void startCluster(int partitionCount, Map<String, String> settings) throws Exception {
    cluster = EmbeddedCluster.start(partitionCount, settings);
    client = cluster.connectClient();
  }

  private String writeUntilStatusContains(String expectedText) throws InterruptedException {
    byte[] value = new byte[64 << 10];
    String status;
    do {
      new SplittableRandom().nextBytes(value);
      client.put("key", value);
      Thread.sleep(50);
      status = runCommand("status", ExitCodes.SUCCESS);
    } while (!status.contains(expectedText));
    return status;
  }

  /** Also asserts that the committed cursor never moves back. */
  private void writeUntilBalanced(int instanceCount) throws InterruptedException {
    Consumers consumers = new Consumers(client);
    ConsumerStatus status = consumers.findStatus("billing").orElseThrow();
    List<Integer> expectedCounts =
        Collections.nCopies(instanceCount, client.getPartitionCount() / instanceCount);
    for (int balancedWriteCount = 0; balancedWriteCount < 30; ) {
      String key = "order/" + writtenKeys.size();
      client.put(key, "new");
      writtenKeys.add(key);
      Thread.sleep(10);
      FeedCursor previousCursor = status.cursor();
      status = consumers.findStatus("billing").orElseThrow();
      assertThat(status.cursor().hasReached(previousCursor)).isTrue();
      if (status.instances().stream()
          .map(instance -> instance.partitions().size())
          .toList()
          .equals(expectedCounts)) {
        balancedWriteCount++;
      }
    }
  }

  private String runConsumer(String arguments) throws Exception {
    Path output = Files.createTempFile(directory, "consumer", "");
    Process process =
        JavaProcesses.createBuilder(
                TenureCommand.class,
                "feed --consumer billing --endpoints %s %s"
                    .formatted(cluster.getEndpoints(), arguments)
                    .split(" "))
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(process.waitFor()).isZero();
    return Files.readString(output);
  }

  private Process startInstance() throws IOException {
    Process process =
        JavaProcesses.createBuilder(
                TenureCommand.class,
                "feed",
                "--consumer=billing",
                "--prefix=order/",
                "--endpoints=" + cluster.getEndpoints())
            .redirectOutput(directory.resolve("output-" + instances.size()).toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    instances.add(process);
    return process;
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
                .start()
                .waitFor())
        .isZero();
  }

  private String runCommand(String commandLine, int expectedExitCode) {
    return CommandResult.executeCommand(
            TenureCommand.createCommandLine(),
            (commandLine + " --endpoints " + cluster.getEndpoints()).split(" "))
        .requireExitCode(expectedExitCode)
        .getAllOutput();
  }
}
