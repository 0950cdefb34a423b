package io.tenure.cli.backup;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.client.ClaimedKey;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Backups;
import io.tenure.client.system.Conversions;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.embedded.EmbeddedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.testing.CommandResult;
import io.tenure.testing.JavaProcesses;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ContinuousBackupTest {
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private Path backup;
  private EmbeddedCluster source;
  private TenureClient client;

  @BeforeEach
  void startSource() throws Exception {
    backup = directory.resolve("backup");
    source = EmbeddedCluster.start(11, Map.of());
    client = source.connectClient();
  }

  @AfterEach
  void stopSource() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    client.close();
    source.close();
  }

  @Test
  void restoresChosenTimeAfterCrashAndFailedWrite() throws Exception {
    client.put("deleted", "value");
    Process killed = startBackup("unlimited");
    writeJobs("queued");
    awaitBackup();
    killed.destroyForcibly().waitFor();

    byte[] largeValue = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(largeValue);
    client.put("large", largeValue);
    assertThat(startBackup("1000").waitFor()).isEqualTo(ExitCodes.UNAVAILABLE);
    assertThat(directory.resolve("log")).content().contains("the backup to " + backup + " failed");

    client.delete("deleted");
    for (String job : List.of("{queue}/finished", "{queue}/failed")) {
      client.put(job, "");
      client.claimNext(job, LockOptions.defaults()).orElseThrow().close();
    }
    client.delete("{queue}/finished");
    client.put("{queue}/delayed", "", PutOptions.defaults().delay(Duration.ofHours(1)));
    writeJobs("done");
    Instant time = Instant.now();
    List<String> expectedEntries = listEntries(client);
    waitUntil(() -> Instant.now().isAfter(time.plusMillis(1)));
    writeJobs("too late");
    client.delete("large");
    long lastToken = client.acquireLock("lock", LockOptions.defaults()).fencingToken();
    startBackup("unlimited");
    awaitBackup();

    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = backup;
    options.holdersStopped = true;
    try (LocalCluster target =
        LocalCluster.open(
            directory.resolve("target"),
            ClusterLayout.createOnFreePorts(3, 1, 3),
            Map.of(),
            List.of())) {
      target.start(options.createSettings(3, 3, ClusterSettings.DEFAULT_SCATTER_WIDTH));
      runCommand(target.getEndpoints(), "restore %s --time %s".formatted(backup, time))
          .requireExitCode(0);
      try (TenureClient restored = TenureClient.connect(target.getEndpoints())) {
        assertThat(listEntries(restored)).isEqualTo(expectedEntries);
        ClaimedKey job = restored.claimNext("{queue}/", LockOptions.defaults()).orElseThrow();
        assertThat(job.entry().key()).isEqualTo("{queue}/failed");
        assertThat(job.attempt()).isEqualTo(2);
        assertThat(restored.acquireLock("lock", LockOptions.defaults()).fencingToken())
            .isGreaterThan(lastToken);
      }
      processes.getLast().destroyForcibly().waitFor();
      assertThat(
              runCommand(target.getEndpoints(), "backup %s --continuous".formatted(backup))
                  .getAllOutput())
          .contains("is a backup of cluster");
    }
  }

  @Test
  void replacesChainsWithoutGapAndDeletesOldOnes() throws Exception {
    Process process = startBackup("unlimited", "--snapshot-interval=1s");
    waitUntil(() -> Files.exists(backup.resolve("chain-000000003/manifest.json")));
    client.put("key", "last");
    Instant stopTime = Instant.now();
    process.destroy();
    process.waitFor();
    List<Chain> chains = Chain.readChains(backup);
    assertThat(RestorePoint.selectLatest(chains).getTime()).isAfterOrEqualTo(stopTime);
    assertThat(chains.get(0).getEndTime()).isAfterOrEqualTo(chains.get(1).getStartTime());

    Files.write(ChangeFile.getPartPath(chains.getLast().directory(), 0), new byte[0]);
    startBackup("unlimited", "--retention=3s");
    waitUntil(() -> !Files.exists(chains.getLast().directory()));
    assertThat(directory.resolve("log")).content().contains("cannot be continued", "truncated");
    assertThat(
            runCommand("", "restore %s --verify-only".formatted(backup))
                .requireExitCode(0)
                .output())
        .startsWith("verified 1 keys");
  }

  @ParameterizedTest
  @ValueSource(longs = {-2, 2})
  void readsTheTimeOfTheClusterDespiteAWrongLocalClock(long offsetHours) throws Exception {
    ClusterClock clock =
        new ClusterClock(
            () -> Backups.requestPrimaryTimes(client, 5),
            () -> System.currentTimeMillis() + Duration.ofHours(offsetHours).toMillis());
    long version = client.put("key", "value");
    long beforeMillis = System.currentTimeMillis();

    assertThat(clock.fetchMillis()).isBetween(beforeMillis, System.currentTimeMillis());
    assertThat(client.put("key", "value")).as("the query writes no record").isEqualTo(version + 1);
  }

  @Test
  void importsExportedKeysWithTtlsAndKeepsExistingOnes() throws Exception {
    String endpoints = source.getEndpoints();
    client.put("a/binary", new byte[] {0, -1}, PutOptions.defaults().ttl(Duration.ofHours(1)));
    client.put("a/ключ\n", "text");
    client.put("other", "text");
    List<String> expectedEntries = listEntries(client);
    client.put(
        "a/leased",
        new byte[0],
        PutOptions.defaults()
            .lease(client.grantLease("a/leased", LeaseOptions.ttl(Duration.ofHours(1)))));
    String lines = runCommand(endpoints, "export a/").requireExitCode(0).output();
    assertThat(lines.lines()).hasSize(2);
    client.scan("a/").forEach(entry -> client.delete(entry.key()));

    Path file = Files.writeString(directory.resolve("keys"), lines + "{\"key\":");
    runCommand(endpoints, "import %s".formatted(file)).requireExitCode(ExitCodes.INVALID_INPUT);
    assertThat(client.scan("a/").stream()).isEmpty();
    Files.writeString(file, lines);
    runCommand(endpoints, "import %s".formatted(file)).requireExitCode(0);
    assertThat(listEntries(client)).isEqualTo(expectedEntries);
    String line = runCommand(endpoints, "export a/binary").output();
    assertThat(new ObjectMapper().readTree(line).get("ttl_ms").asLong())
        .isBetween(3_000_000L, 3_600_000L);

    client.put("a/binary", "newer");
    assertThat(
            runCommand(endpoints, "import %s --json".formatted(file)).requireExitCode(1).output())
        .contains("\"imported\":0,\"unchanged\":1,\"conflicts\":1");
    assertThat(client.get("a/binary").orElseThrow().valueAsString()).isEqualTo("newer");
    runCommand(endpoints, "import %s --overwrite".formatted(file)).requireExitCode(0);
    assertThat(listEntries(client)).isEqualTo(expectedEntries);
  }

  @Test
  void importsKeyThatDisappearsAfterItsFailedPut() {
    client.put("key", "old");
    TenureClient deletingClient =
        (TenureClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TenureClient.class},
                (_, method, arguments) ->
                    method.getName().equals("getAsync")
                        ? client.deleteAsync("key").thenCompose(_ -> client.getAsync("key"))
                        : method.invoke(client, arguments));

    new ImportCommand().putKey(deletingClient, new KeyChange("key", new byte[] {'n'}, 0, 0)).join();

    assertThat(client.get("key").map(KeyValue::valueAsString)).contains("n");
  }

  @Test
  void makesNoKeyOfAScanPermanent() throws Exception {
    String endpoints = source.getEndpoints();
    client.put("ttl", new byte[0], PutOptions.defaults().ttl(Duration.ofHours(1)));
    client.put(
        "leased",
        new byte[0],
        PutOptions.defaults()
            .lease(client.grantLease("leased", LeaseOptions.ttl(Duration.ofHours(1)))));
    Path file =
        Files.writeString(directory.resolve("keys"), runCommand(endpoints, "scan --json").output());
    client.delete("ttl");
    client.delete("leased");

    assertThat(runCommand(endpoints, "import " + file).requireExitCode(0).errorOutput())
        .contains("omitted 1 keys");

    assertThat(client.get("leased")).isEmpty();
    assertThat(
            new ObjectMapper()
                .readTree(runCommand(endpoints, "export").output())
                .path("ttl_ms")
                .asLong())
        .isBetween(3_000_000L, 3_600_000L);
  }

  @Test
  void backsUpAnApplicationsValueOfTheMarkerKey() {
    client.put("tenure/restore-in-progress", "value");

    runCommand(source.getEndpoints(), "backup " + backup).requireExitCode(0);

    assertThat(
            runCommand("", "restore %s --verify-only".formatted(backup))
                .requireExitCode(0)
                .output())
        .startsWith("verified 1 keys");
  }

  @Test
  void replacesChainWithTruncatedCheckpoint() throws Exception {
    client.put("key", "value");
    Process process = startBackup("unlimited");
    awaitBackup();
    process.destroyForcibly().waitFor();
    Files.write(backup.resolve("chain-000000001/checkpoint.json"), new byte[0]);

    startBackup("unlimited");
    awaitBackup();

    assertThat(directory.resolve("log")).content().contains("checkpoint.json is damaged");
    assertThat(
            runCommand("", "restore %s --verify-only".formatted(backup))
                .requireExitCode(0)
                .output())
        .startsWith("verified 1 keys");
  }

  @Test
  void takesSnapshotAfterItsOnlyEndpointHasStopped() throws Exception {
    client.put("key", "value");
    ClusterConnector cluster =
        new ClusterConnector(
            ClientArguments.of(source.getEndpoints().split(",", -1)[0], Duration.ofSeconds(30)));
    cluster.fetchMap();
    source.stopNode(0);

    SnapshotWriter.Snapshot snapshot =
        new SnapshotWriter(cluster, new ClusterClock(client), new PrintWriter(Writer.nullWriter()))
            .writeParts(client, directory);

    assertThat(snapshot.manifest().countChanges()).isEqualTo(1);
  }

  @Test
  void exitsWith3IfTheResultCannotBePrinted() throws Exception {
    Process process =
        JavaProcesses.createBuilder(
                TenureCommand.class,
                "backup",
                backup.toString(),
                "--endpoints=" + source.getEndpoints())
            .redirectOutput(new File("/dev/full"))
            .redirectError(directory.resolve("log").toFile())
            .start();

    assertThat(process.waitFor()).isEqualTo(ExitCodes.UNAVAILABLE);
    assertThat(directory.resolve("log")).content().contains("cannot write to standard output");
  }

  @Test
  void copiesOtherPartitionsWhileOneCursorIsLostAndNoSnapshotSucceeds() throws Exception {
    Process process = startBackup("unlimited");
    awaitBackup();
    process.destroyForcibly().waitFor();
    Chain before = Chain.readChains(backup).getFirst();
    writeJobs("later");
    int lostPartition = client.getPartition("{job-0}/state");
    long version = client.put("key", "later");
    assertThat(client.getPartition("key")).isNotEqualTo(lostPartition);
    SnapshotWriter snapshotWriter =
        new SnapshotWriter(
            new ClusterConnector(ClientArguments.of(source.getEndpoints(), Duration.ofSeconds(30))),
            new ClusterClock(client),
            new PrintWriter(Writer.nullWriter()));
    ContinuousBackup continuous =
        new ContinuousBackup(
            createDegradedClient(lostPartition),
            snapshotWriter,
            backup,
            Duration.ofDays(1),
            Duration.ofDays(1));

    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      try {
        var _ =
            executor.submit(
                () -> {
                  continuous.runBackup(_ -> {});
                  return true;
                });
        waitUntil(
            () ->
                Chain.readChains(backup).getFirst().listEndIndexes()[client.getPartition("key")]
                    >= version);
      } finally {
        executor.shutdownNow();
      }
    }

    Chain after = Chain.readChains(backup).getLast();
    assertThat(after.listEndIndexes()[lostPartition])
        .isEqualTo(before.listEndIndexes()[lostPartition]);
    assertThat(after.getEndTime()).isEqualTo(before.getEndTime());
  }

  /** Its cursors have expired in {@code lostPartition}, and a snapshot fails at its first call. */
  private TenureClient createDegradedClient(int lostPartition) {
    return (TenureClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TenureClient.class},
            (_, method, arguments) -> {
              if (method.getName().equals("get")) {
                throw new UnavailableException("a partition is unavailable");
              }
              if (method.getName().equals("openFeed")
                  && ((FeedOptions) arguments[0])
                      .getCursor()
                      .orElseThrow()
                      .partitions()
                      .contains(lostPartition)) {
                throw Conversions.toException(ErrorCode.CURSOR_EXPIRED, "the history was replaced");
              }
              if (method.getName().equals("measureLag")) {
                return ((List<?>) arguments[0])
                    .stream()
                        .map(
                            cursor ->
                                ((FeedCursor) cursor).partitions().contains(lostPartition) ? 1 : 0)
                        .map(
                            expiredCount ->
                                new FeedLag(0, Duration.ZERO, Duration.ZERO, expiredCount, 0))
                        .toList();
              }
              return method.invoke(client, arguments);
            });
  }

  private void writeJobs(String state) {
    for (int job = 0; job < 40; job++) {
      client
          .transaction()
          .put("{job-%d}/state".formatted(job), state)
          .put("{job-%d}/result".formatted(job), state)
          .commit();
    }
  }

  private static List<String> listEntries(TenureClient client) {
    return client.scan("").stream().map(ContinuousBackupTest::formatEntry).toList();
  }

  private static String formatEntry(KeyValue entry) {
    return entry.key() + "=" + Arrays.hashCode(entry.value());
  }

  private void awaitBackup() {
    Instant now = Instant.now();
    waitUntil(
        () ->
            Files.exists(backup)
                && Chain.readSubdirectories(backup, (_, _) -> {}).stream()
                    .anyMatch(
                        chain ->
                            chain.coversTime(chain.getEndTime())
                                && chain.getEndTime().isAfter(now)));
  }

  /** A write beyond {@code fileSizeLimit} blocks fails as on a full disk. */
  private Process startBackup(String fileSizeLimit, String... options) throws IOException {
    ProcessBuilder builder =
        JavaProcesses.createBuilder(
                TenureCommand.class,
                "backup",
                backup.toString(),
                "--continuous",
                "--endpoints=" + source.getEndpoints())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder.command().addAll(List.of(options));
    builder.command().addAll(0, List.of("sh", "-c", "ulimit -f $0; exec \"$@\"", fileSizeLimit));
    processes.add(builder.start());
    return processes.getLast();
  }

  private static CommandResult runCommand(String endpoints, String commandLine) {
    return CommandResult.executeCommand(
        TenureCommand.createCommandLine(), (commandLine + " --endpoints=" + endpoints).split(" "));
  }
}
