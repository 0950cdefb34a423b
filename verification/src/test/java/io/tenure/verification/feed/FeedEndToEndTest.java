package io.tenure.verification.feed;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The library and {@code tenure feed} against a cluster of real processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FeedEndToEndTest {
  @TempDir static Path directory;

  private static LocalCluster cluster;
  private static TenureClient client;

  private final List<Process> commands = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterLayout layout = ClusterLayout.createOnFreePorts(3, 1, 8);
    cluster = LocalCluster.open(directory.resolve("cluster"), layout, Map.of(), List.of());
    cluster.start();
    client = TenureClient.connect(cluster.getEndpoints());
  }

  @AfterAll
  static void stopCluster() {
    try (LocalCluster _ = cluster) {
      client.close();
    }
  }

  @AfterEach
  void stopCommands() {
    commands.forEach(Process::destroyForcibly);
  }

  private Process startFeedCommand(String arguments) throws IOException {
    List<String> command =
        JavaProcesses.createBuilder(
                TenureCommand.class, "feed", "--endpoints", cluster.getEndpoints())
            .command();
    command.addAll(List.of(arguments.split(" ")));
    commands.add(
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(getOutputFile().toFile())
            .start());
    return commands.getLast();
  }

  private static Path getOutputFile() {
    return directory.resolve("output");
  }

  private List<JsonNode> runFeedCommand(String arguments) throws Exception {
    Process process = startFeedCommand("--json --until-caught-up " + arguments);

    assertThat(process.waitFor())
        .as(FakeCluster.toText(process.getErrorStream().readAllBytes()))
        .isZero();
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(getOutputFile().toFile())
        .readAll();
  }

  private List<String> readKeys(String arguments) throws Exception {
    return runFeedCommand(arguments).stream().map(change -> change.get("key").asText()).toList();
  }

  @Test
  void resumesCommandInsideTransactionAndInsideSnapshot() throws Exception {
    client.transaction().put("{t}/a", "1").put("{t}/b", "2").put("{t}/c", "3").commit();
    for (String start : List.of("earliest", "snapshot")) {
      String arguments =
          "--prefix {t}/ --from %s --cursor-file %s.cursor --limit 2".formatted(start, start);
      assertThat(readKeys(arguments)).containsExactly("{t}/a", "{t}/b");
      assertThat(readKeys(arguments)).containsExactly("{t}/c");
    }
  }

  @Test
  void printsLocksAndBinaryValues() throws Exception {
    long token;
    try (Lock lock = client.acquireLock("{j}/lock", LockOptions.ttl(Duration.ofMinutes(1)))) {
      token = lock.fencingToken();
      client.put("{j}/binary", new byte[] {-1});
    }
    List<JsonNode> changes = runFeedCommand("--from earliest --prefix {j}/");
    assertThat(changes)
        .map(change -> change.get("kind").asText())
        .containsExactly("lock_grant", "put", "lock_release");
    assertThat(changes)
        .map(change -> change.get("token").asLong())
        .containsExactly(token, 0L, token);
    assertThat(changes.get(1).get("value_base64").asText()).isEqualTo("/w==");
  }

  @Test
  void savesCursorOnTermination() throws Exception {
    client.put("signal/1", "a\nb");
    String arguments = "--from earliest --prefix signal/ --cursor-file signal.cursor";
    Process process = startFeedCommand(arguments);
    waitUntil(() -> Files.size(getOutputFile()) > 0);
    assertThat(Files.readString(getOutputFile())).contains("\tput\tsignal/1\ta\\nb");
    process.toHandle().destroy();
    process.waitFor();
    client.put("signal/2", "");
    assertThat(readKeys(arguments)).containsExactly("signal/2");
  }

  @Test
  void rejectsAndKeepsFileThatIsNotCursor() throws Exception {
    Path file = Files.writeString(directory.resolve("notes.txt"), "not a cursor");
    Process process = startFeedCommand("--cursor-file notes.txt");
    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(process.getErrorStream())
        .asString(StandardCharsets.UTF_8)
        .contains("--cursor-file notes.txt");
    assertThat(file).hasContent("not a cursor");
  }

  @Test
  void endsIterationWhenAnotherThreadClosesReader() {
    FeedReader reader = client.openFeed(FeedOptions.fromLatest().prefix("unused/"));
    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(reader::close);
    reader.forEach(batch -> assertThat(batch.changes()).isEmpty());
    assertThat(reader.isFinished()).isTrue();
  }

  @Test
  void deliversAcknowledgedWritesOnceWhileNodesFail() throws Exception {
    FeedReader changeReader = client.openFeed(FeedOptions.fromLatest().prefix("load/"));
    AtomicBoolean stopRequested = new AtomicBoolean();
    CompletableFuture<Map<String, List<Long>>> writer =
        CompletableFuture.supplyAsync(() -> writeUntil(stopRequested));
    cluster.getNodes().get(0).restart();
    cluster.awaitServing(Duration.ofSeconds(60));
    FeedReader snapshotReader = client.openFeed(FeedOptions.fromSnapshot().prefix("load/"));
    cluster.getNodes().get(1).pause();
    Thread.sleep(1_500);
    cluster.getNodes().get(1).resume();
    stopRequested.set(true);
    Map<String, List<Long>> acknowledgedVersions = writer.join();

    assertThat(readVersions(changeReader)).isEqualTo(acknowledgedVersions);
    Map<String, List<Long>> snapshotVersions = readVersions(snapshotReader);
    assertThat(snapshotVersions).containsOnlyKeys(acknowledgedVersions.keySet());
    snapshotVersions.forEach(
        (key, versions) ->
            assertThat(acknowledgedVersions.get(key)).endsWith(versions.toArray(Long[]::new)));
  }

  private static Map<String, List<Long>> writeUntil(AtomicBoolean stopRequested) {
    Map<String, List<Long>> versionsByKey = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    do {
      Map<String, byte[]> values = new HashMap<>();
      random.ints(200, 0, 20_000).forEach(number -> values.put("load/" + number, new byte[100]));
      client
          .putAll(values)
          .forEach(
              (key, version) ->
                  versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(version));
    } while (!stopRequested.get());
    return versionsByKey;
  }

  /** Reads up to the last acknowledged change, and closes {@code reader}. */
  private static Map<String, List<Long>> readVersions(FeedReader reader) {
    Map<String, List<Long>> versionsByKey = new HashMap<>();
    try (reader;
        FeedReader latest = client.openFeed(FeedOptions.fromLatest())) {
      while (!reader.cursor().hasReached(latest.cursor())) {
        reader
            .poll(Duration.ofSeconds(60))
            .orElseThrow()
            .changes()
            .forEach(
                change ->
                    versionsByKey
                        .computeIfAbsent(change.key(), _ -> new ArrayList<>())
                        .add(change.index()));
      }
    }
    return versionsByKey;
  }
}
