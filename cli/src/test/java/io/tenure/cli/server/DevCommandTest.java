package io.tenure.cli.server;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevCommandTest {
  @TempDir Path temporaryDirectory;
  private final List<Process> startedProcesses = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : startedProcesses) {
      process.destroy();
      process.waitFor();
    }
  }

  @Test
  void stopsEveryProcessOnSigtermOrSigkillAndResumesWithItsData() throws Exception {
    Path directory = temporaryDirectory.resolve("it's a $cluster");
    int basePort = ClusterLayout.createOnFreePorts(3, 1, 4).basePort();
    Process dev = startDev(directory, "--managers=1", "--partitions=4", "--base-port=" + basePort);
    assertThat(dev.inputReader().readLine()).startsWith("ready");
    try (TenureClient client = TenureClient.connect("127.0.0.1:" + basePort)) {
      client.put("key", "value");
    }

    Path pidFile = directory.resolve("node-1/pid");
    ProcessHandle node =
        ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).orElseThrow();
    List<ProcessHandle> children = dev.children().toList();
    assertThat(children).hasSize(4).contains(node);
    node.destroyForcibly();
    node.onExit().join();
    Process restartedNode = startProcess(List.of(directory.resolve("node-1/command").toString()));
    while (!Files.readString(pidFile).equals(restartedNode.pid() + "\n")) {
      assertThat(restartedNode.waitFor(Duration.ofMillis(20))).isFalse();
    }

    dev.destroy();
    assertThat(dev.waitFor()).isZero();
    assertThat(restartedNode.waitFor(Duration.ofSeconds(10))).isTrue();
    assertThat(children).noneMatch(ProcessHandle::isAlive);

    assertThat(startDev(directory, "--partitions=8").waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
    Process resumedDev = startDev(directory);
    assertThat(resumedDev.inputReader().readLine()).startsWith("ready").endsWith("partitions=4");
    try (TenureClient client = TenureClient.connect("127.0.0.1:" + basePort)) {
      assertThat(client.get("key").orElseThrow().valueAsString()).isEqualTo("value");
    }

    List<ProcessHandle> orphans = resumedDev.children().toList();
    assertThat(orphans).hasSize(4).allMatch(DevCommandTest::isRunning);
    try {
      resumedDev.destroyForcibly();
      waitUntil(() -> orphans.stream().noneMatch(DevCommandTest::isRunning));
    } finally {
      orphans.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void keepsOneCopyThroughSigkillAndServesEveryCallOnThePublishedPort() throws Exception {
    Path directory = temporaryDirectory.resolve("cluster");
    int basePort = ClusterLayout.createOnFreePorts(1, 1, 4).basePort();
    String endpoint = "127.0.0.2:" + basePort;
    Process dev =
        startDev(
            directory,
            "--nodes=1",
            "--partitions=4",
            "--listen=127.0.0.2",
            "--base-port=" + basePort);
    assertThat(dev.inputReader().readLine())
        .isEqualTo("ready endpoints=%s partitions=4 copies=1", endpoint);
    long token;
    try (TenureClient client = TenureClient.connect(endpoint);
        Lock lock = client.acquireLock("lock", LockOptions.ttl(Duration.ofSeconds(10)))) {
      token = lock.fencingToken();
      client.transaction().fencedBy(lock).put("a", "1").put("b", "2").commitWithResult();
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.2:%d/v1/status".formatted(basePort + 500)))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(request, BodyHandlers.ofString()).body())
          .contains("\"health\":\"healthy\"", "keeps one copy");
    }

    List<ProcessHandle> children = dev.children().toList();
    children.forEach(ProcessHandle::destroyForcibly);
    dev.destroy();
    dev.waitFor();
    assertThat(startDev(directory, "--nodes=3").waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(startDev(directory, "--listen=127.0.0.2").inputReader().readLine())
        .startsWith("ready");
    try (TenureClient client = TenureClient.connect(endpoint);
        Lock lock = client.acquireLock("lock", LockOptions.ttl(Duration.ofSeconds(10)));
        FeedReader reader =
            client.openFeed(FeedOptions.fromEarliest().kinds(Change.Kind.PUT).untilCaughtUp())) {
      assertThat(lock.fencingToken()).isGreaterThan(token);
      List<String> keys = new ArrayList<>();
      reader.forEach(batch -> batch.changes().forEach(change -> keys.add(change.key())));
      assertThat(keys).containsExactlyInAnyOrder("a", "b");
    }
  }

  @Test
  void refusesAPublishedHostThatItsCertificatesLack() throws Exception {
    Path directory = temporaryDirectory.resolve("cluster");
    LocalCluster.getSecurityDirectory(directory)
        .initialize(List.of(), Instant.now().plus(Duration.ofDays(1)));
    int basePort = ClusterLayout.createOnFreePorts(1, 1, 4).basePort();

    Process dev =
        startDev(
            directory,
            "--nodes=1",
            "--partitions=4",
            "--listen=127.0.0.2",
            "--base-port=" + basePort);

    assertThat(dev.waitFor()).isEqualTo(ExitCodes.INVALID_INPUT);
  }

  /** An orphan is alive until it is reaped, but has no command once it has exited. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }

  private Process startDev(Path directory, String... options) throws IOException {
    List<String> command =
        JavaProcesses.createBuilder(TenureCommand.class, "dev", "--data-dir=" + directory)
            .command();
    // With one thread in the common pool, any task that blocks it would stall the shutdown.
    command.add(1, "-Djava.util.concurrent.ForkJoinPool.common.parallelism=1");
    command.addAll(List.of(options));
    return startProcess(command);
  }

  private Process startProcess(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    startedProcesses.add(process);
    return process;
  }
}
