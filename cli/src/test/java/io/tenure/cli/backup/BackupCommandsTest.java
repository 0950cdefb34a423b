package io.tenure.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.WatchOptions;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.Backups;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.Origins;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.server.security.AccessFile;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backs up and restores clusters of real processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupCommandsTest {
  private static final int GROUP_COUNT = 20;
  private static final ConsumerOptions CONSUMER_OPTIONS =
      ConsumerOptions.of(FeedOptions.fromLatest());
  private static final byte[] VALUE = {0, (byte) 0xFF, '\n'};

  @TempDir Path directory;

  @Test
  void restoresBackupTakenUnderLoadIntoClusterOfAnotherSize() throws Exception {
    Path backup = directory.resolve("backup");
    Map<String, byte[]> values =
        new HashMap<>(Map.of("large", new byte[1 << 20], "ключ", VALUE, "empty", new byte[0]));
    // Each group's keys take several pages, which lie between the two keys of its transactions.
    IntStream.range(0, 60_000)
        .forEach(
            i ->
                values.put(
                    "{g%d}/m%d".formatted(i % GROUP_COUNT, i),
                    ("value-" + i).repeat(40).getBytes(UTF_8)));
    AtomicInteger round = new AtomicInteger();
    int roundBeforeBackup;
    long lastToken;
    FeedCursor cursor;
    try (LocalCluster source = startCluster("source", 3, 16, new RestoreOptions());
        TenureClient client = TenureClient.connect(source.getEndpoints())) {
      client.putAll(values);
      new Consumers(client).openInstance("billing", CONSUMER_OPTIONS).close();
      client.put("special/ttl", VALUE, PutOptions.defaults().ttl(Duration.ofHours(1)));
      client.put(
          "special/leased",
          VALUE,
          PutOptions.defaults()
              .lease(client.grantLease("special/leased", LeaseOptions.ttl(Duration.ofHours(1)))));
      // The files of an interrupted backup.
      Files.createDirectory(backup);
      for (String name : List.of("tenure.lock", "pid", "part-0.lz4")) {
        Files.write(backup.resolve(name), VALUE);
      }
      writeRound(client, round);
      roundBeforeBackup = round.get();
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                while (!stopped.get()) {
                  writeRound(client, round);
                }
              });
      CompletableFuture<Void> fault =
          CompletableFuture.runAsync(
              source.getNodes().get(2)::kill,
              CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
      assertOutput(source, ExitCodes.SUCCESS, "backed up", "backup", backup);
      fault.join();
      stopped.set(true);
      writer.join();
      lastToken =
          client.acquireLock("lock", LockOptions.ttl(Duration.ofSeconds(10))).fencingToken();
      try (FeedReader reader = client.openFeed(FeedOptions.fromLatest())) {
        cursor = reader.cursor();
      }
      assertOutput(source, ExitCodes.INVALID_INPUT, "is not empty", "backup", backup);
      assertOutput(source, ExitCodes.INVALID_INPUT, "--for-restore", "restore", backup);
    }

    try (LocalCluster target = startCluster("target", 4, 37, createOptions(backup, true));
        TenureClient client = TenureClient.connect(target.getEndpoints())) {
      assertOutput(target, ExitCodes.SUCCESS, "restored", "restore", backup);

      Map<String, byte[]> restored =
          new HashMap<>(
              client.scan("").stream().collect(Collectors.toMap(KeyValue::key, KeyValue::value)));
      for (int group = 0; group < GROUP_COUNT; group++) {
        byte[] first = restored.remove("{g%d}/a".formatted(group));
        assertThat(restored.remove("{g%d}/z".formatted(group))).isEqualTo(first);
        assertThat(Integer.parseInt(new String(first, UTF_8)))
            .isBetween(roundBeforeBackup, round.get());
      }
      // An import would omit a key with a lease.
      assertThat(
              CommandResult.executeCommand(
                      TenureCommand.createCommandLine(),
                      "scan",
                      "special/",
                      "--json",
                      "--endpoints",
                      target.getEndpoints())
                  .output())
          .contains("\"ttl_ms\"")
          .doesNotContain("\"lease\"");
      values.put("special/ttl", VALUE);
      assertThat(restored.keySet()).isEqualTo(values.keySet());
      values.forEach((key, value) -> assertThat(restored.get(key)).isEqualTo(value));
      try (FeedReader reader =
          client.openFeed(FeedOptions.fromEarliest().prefix("special/").untilCaughtUp())) {
        List<Duration> ttls = new ArrayList<>();
        reader.forEach(
            batch -> batch.changes().forEach(change -> ttls.add(change.ttl().orElseThrow())));
        assertThat(ttls)
            .singleElement()
            .satisfies(
                ttl -> assertThat(ttl).isBetween(Duration.ofMinutes(50), Duration.ofHours(1)));
      }
      assertThat(client.acquireLock("lock", LockOptions.ttl(Duration.ofSeconds(10))).fencingToken())
          .isGreaterThan(lastToken);
      assertThatThrownBy(() -> client.openFeed(FeedOptions.from(cursor)))
          .isInstanceOfSatisfying(
              TenureException.class,
              exception ->
                  assertThat(exception.getCode()).isEqualTo(TenureException.Code.WRONG_CLUSTER));
      Consumers consumers = new Consumers(client);
      assertThatThrownBy(() -> consumers.openInstance("billing", CONSUMER_OPTIONS))
          .hasFieldOrPropertyWithValue("code", TenureException.Code.WRONG_CLUSTER)
          .hasMessageContaining("delete it and start from a snapshot");
      assertThat(consumers.listStatuses().getFirst().findWarning()).isPresent();
      assertThat(consumers.deleteConsumer("billing")).isTrue();
      consumers.openInstance("billing", CONSUMER_OPTIONS).close();
      assertOutput(target, ExitCodes.CONDITION_FAILED, "already serves", "restore", backup);
    }

    try (LocalCluster target = startCluster("unconfirmed", 3, 2, createOptions(backup, false));
        TenureClient client =
            TenureClient.connect(
                ClientOptions.endpoints(target.getEndpoints())
                    .callTimeout(Duration.ofSeconds(3)))) {

      Path intactBackup = Files.createDirectory(directory.resolve("intact"));
      try (Stream<Path> files = Files.list(backup)) {
        for (Path file : files.toList()) {
          Files.copy(file, intactBackup.resolve(file.getFileName()));
        }
      }
      flipBit(backup.resolve("part-3.lz4"));
      assertOutput(target, ExitCodes.INVALID_INPUT, "part-3.lz4 is damaged", "restore", backup);
      flipBit(backup.resolve(Manifest.FILE_NAME));
      assertOutput(target, ExitCodes.INVALID_INPUT, "manifest.json is damaged", "restore", backup);
      assertOutput(target, ExitCodes.INVALID_INPUT, "not a complete backup", "restore", directory);
      assertThat(fetchRestoreId(target)).as("restore id, which rises before a write").isEqualTo(1);
      assertOutput(target, ExitCodes.SUCCESS, "restored", "restore", intactBackup);
      client.put("key", VALUE);
      assertThatThrownBy(() -> client.acquireLock("lock", LockOptions.ttl(Duration.ofSeconds(10))))
          .isInstanceOf(TenureException.class);
    }
  }

  @Test
  void refusesApplicationsAndBackupsUntilRestoreCompletes() throws Exception {
    Path backup = directory.resolve("backup");
    Path otherBackup = directory.resolve("other");
    try (LocalCluster source = startCluster("source", 3, 2, new RestoreOptions());
        TenureClient client = TenureClient.connect(source.getEndpoints())) {
      assertOutput(source, ExitCodes.SUCCESS, "backed up", "backup", otherBackup);
      client.put("key", "restored");
      assertOutput(source, ExitCodes.SUCCESS, "backed up", "backup", backup);
      client.put(
          RestoreMarker.KEY,
          ChecksummedJson.toBytes(
              new Manifest(
                  1, client.getClusterId(), Instant.EPOCH.toString(), 0, List.of(), Map.of())));
      assertOutput(
          source, ExitCodes.CONDITION_FAILED, "incomplete", "backup", directory.resolve("a"));
    }

    try (LocalCluster target = startCluster("target", 3, 2, createOptions(backup, true));
        TenureClient client =
            TenureClient.connect(
                ClientOptions.endpoints(target.getEndpoints()).callTimeout(Duration.ofSeconds(2)));
        TenureClient pausedRun = startRestore(target, backup)) {
      pausedRun.put("key", "partial");
      assertThatThrownBy(() -> client.put("key", "new")).hasMessageContaining("tenure restore");
      assertThatThrownBy(() -> client.get("key")).hasMessageContaining("tenure restore");
      assertThatThrownBy(() -> client.openFeed(FeedOptions.fromLatest()))
          .isInstanceOf(TenureException.class);
      assertOutput(
          target, ExitCodes.CONDITION_FAILED, "incomplete", "backup", directory.resolve("b"));
      assertOutput(target, ExitCodes.CONDITION_FAILED, "another backup", "restore", otherBackup);

      assertOutput(target, ExitCodes.SUCCESS, "restored", "restore", backup);
      try (TenureClient application = TenureClient.connect(target.getEndpoints())) {
        assertThat(application.get("key").orElseThrow().valueAsString()).isEqualTo("restored");
        application.put("key", "new");
        assertThatThrownBy(() -> pausedRun.put("key", "late")).hasMessageContaining("replaced");
        assertOutput(target, ExitCodes.CONDITION_FAILED, "already serves", "restore", backup);
        assertThat(application.get("key").orElseThrow().valueAsString()).isEqualTo("new");
      }
    }
  }

  /** A restart moves a restored cluster's indexes up by 17 s of the clock index, at once. */
  @Test
  void recordsIndexesThatRestartHasSkipped() throws Exception {
    Path backup = directory.resolve("backup");
    try (LocalCluster source = startCluster("source", 3, 1, new RestoreOptions());
        TenureClient client = TenureClient.connect(source.getEndpoints())) {
      client.put("key", VALUE);
      source.getNodes().forEach(LocalProcess::kill);
      for (LocalProcess node : source.getNodes()) {
        node.restart();
      }
      long token = client.acquireLock("lock", LockOptions.defaults()).fencingToken();
      assertOutput(source, ExitCodes.SUCCESS, "backed up", "backup", backup);

      assertThat(token).isGreaterThan(IndexWindow.getMinSize(0));
      assertThat(Manifest.readManifest(backup).highestIndex()).isCloseTo(token, within(100L));
    }
  }

  @Test
  void acceptsRestoreIdOnlyFromAdmin() throws Exception {
    try (LocalCluster target =
        LocalCluster.open(
            directory,
            ClusterLayout.createOnFreePorts(3, 1, 1),
            Map.of(),
            List.of(),
            /* secure= */ true)) {
      SecurityDirectory security = Objects.requireNonNull(target.findSecurityDirectory());
      security.updateAccess(
          access ->
              access
                  .roles
                  .computeIfAbsent("writer", _ -> new AccessFile.RoleEntry())
                  .write
                  .add(""));
      String token =
          security.createToken("shop", List.of("writer"), Instant.now().plusSeconds(3600));
      target.start(
          new ClusterSettings(
              1, 3, ClusterSettings.DEFAULT_SCATTER_WIDTH, 1L << 44, /* holdersStopped= */ true));
      ClientOptions applicationOptions =
          ClientOptions.endpoints(target.getEndpoints())
              .credentials(Credentials.token(security.getCaFile(), token))
              .callTimeout(Duration.ofSeconds(5));
      try (TenureClient admin = Backups.connectForRestore(target.createClientOptions(), 1);
          TenureClient application = Backups.connectForRestore(applicationOptions, 1)) {
        admin.put("key", "restored");
        assertThatThrownBy(() -> application.put("key", "new"))
            .hasMessageContaining("tenure restore");
      }
    }
  }

  private static ClientArguments createArguments(LocalCluster cluster) {
    return ClientArguments.of(cluster.getEndpoints(), Duration.ofSeconds(30));
  }

  private static long fetchRestoreId(LocalCluster cluster) throws InterruptedException {
    try (AdminClient admin = AdminClient.connect(createArguments(cluster))) {
      return admin.fetchMap().getMode().restoreId();
    }
  }

  /** Returns the client of a run that has started. */
  private static TenureClient startRestore(LocalCluster cluster, Path backup) throws Exception {
    ClientArguments arguments = createArguments(cluster);
    RestoreCommand.changeRestoreId(
        new ClusterConnector(arguments),
        RestorePoint.selectLatest(Chain.readChains(backup)).computeHash(),
        1,
        2);
    return Backups.connectForRestore(arguments.createOptions(), 2);
  }

  private static void writeRound(TenureClient client, AtomicInteger round) {
    byte[] value = String.valueOf(round.incrementAndGet()).getBytes(UTF_8);
    IntStream.range(0, GROUP_COUNT)
        .mapToObj(
            group ->
                client
                    .transaction()
                    .put("{g%d}/a".formatted(group), value)
                    .put("{g%d}/z".formatted(group), value)
                    .commitAsync())
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static RestoreOptions createOptions(Path backup, boolean holdersStopped) {
    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = backup;
    options.holdersStopped = holdersStopped;
    return options;
  }

  private LocalCluster startCluster(
      String name, int nodeCount, int partitionCount, RestoreOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.open(
            directory.resolve(name),
            ClusterLayout.createOnFreePorts(nodeCount, 1, partitionCount),
            Map.of(),
            List.of());
    cluster.start(
        options.createSettings(partitionCount, nodeCount, ClusterSettings.DEFAULT_SCATTER_WIDTH));
    return cluster;
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static void assertOutput(
      LocalCluster cluster,
      int expectedExitCode,
      String expectedText,
      String command,
      Path backup) {
    CommandResult result =
        CommandResult.executeCommand(
            TenureCommand.createCommandLine(),
            command,
            backup.toString(),
            "--endpoints",
            cluster.getEndpoints());
    assertThat(result.requireExitCode(expectedExitCode).getAllOutput()).contains(expectedText);
  }

  @Test
  void keepsChangeIdsThroughRestoresAndRefusesConsumerCreatedAfterBackup() throws Exception {
    Path backup = directory.resolve("backup");
    Path secondBackup = directory.resolve("second-backup");
    List<String> ids;
    try (LocalCluster source = startCluster("source", 3, 4, new RestoreOptions());
        TenureClient client = TenureClient.connect(source.getEndpoints())) {
      IntStream.range(0, 20).forEach(index -> client.put("order/" + index, VALUE));
      client.transaction().put("order/{1}a", VALUE).put("order/{1}b", VALUE).commit();
      client.put("order/ttl", VALUE, PutOptions.defaults().ttl(Duration.ofHours(1)));
      ids = readIds(client, FeedOptions.fromEarliest());
      assertOutput(source, ExitCodes.SUCCESS, "backed up", "backup", backup);
    }
    try (LocalCluster target = startCluster("target", 3, 7, createOptions(backup, true));
        TenureClient client = TenureClient.connect(target.getEndpoints())) {
      assertOutput(target, ExitCodes.SUCCESS, "restored", "restore", backup);
      assertThat(readIds(client, FeedOptions.fromSnapshot())).hasSize(23).isEqualTo(ids);
      assertThat(readIds(client, FeedOptions.fromEarliest())).isEqualTo(ids);
      try (FeedReader watch = client.watch(WatchOptions.key("order/1"))) {
        assertThat(watch.poll(Duration.ofSeconds(30)).orElseThrow().changes())
            .singleElement()
            .extracting(Change::id)
            .isIn(ids);
      }
      client.put("order/0", VALUE);
      assertThat(readIds(client, FeedOptions.fromSnapshot())).filteredOn(ids::contains).hasSize(22);
      ids = readIds(client, FeedOptions.fromSnapshot());
      assertThatThrownBy(
              () ->
                  Backups.putRestoredKey(client, "order/0", VALUE, 0, Origins.createOrigin(0, 1))
                      .join())
          .hasMessageContaining("must be positive");
      assertOutput(target, ExitCodes.SUCCESS, "backed up", "backup", secondBackup);

      Consumers consumers = new Consumers(client);
      assertThatThrownBy(() -> consumers.openInstance("late", CONSUMER_OPTIONS))
          .hasFieldOrPropertyWithValue("code", TenureException.Code.CURSOR_EXPIRED);
      assertThatThrownBy(
              () ->
                  consumers.openInstance(
                      "late", ConsumerOptions.of(FeedOptions.fromTime(Instant.now()))))
          .hasMessageContaining("allow-new");
      consumers.openInstance("late", ConsumerOptions.of(FeedOptions.fromSnapshot())).close();
      consumers.openInstance("skipping", ConsumerOptions.of(FeedOptions.fromSnapshot())).close();
      try (FeedReader reader = client.openFeed(FeedOptions.fromSnapshot().untilCaughtUp())) {
        for (FeedBatch batch : reader) {
          batch.changes().forEach(change -> consumers.skipChange("skipping", change.id()));
        }
      }
      assertOutput(target, ExitCodes.SUCCESS, "", "consumer", Path.of("allow-new"));
      consumers.openInstance("new", CONSUMER_OPTIONS).close();
    }
    try (LocalCluster target = startCluster("third", 3, 1, createOptions(secondBackup, true));
        TenureClient client = TenureClient.connect(target.getEndpoints())) {
      assertOutput(target, ExitCodes.SUCCESS, "restored", "restore", secondBackup);
      assertThat(readIds(client, FeedOptions.fromSnapshot())).isEqualTo(ids);
    }
  }

  private static List<String> readIds(TenureClient client, FeedOptions options) {
    List<Change> changes = new ArrayList<>();
    try (FeedReader reader = client.openFeed(options.prefix("order/").untilCaughtUp())) {
      reader.forEach(batch -> changes.addAll(batch.changes()));
    }
    assertThat(changes).map(Change::lease).containsOnly(0L);
    return changes.stream().map(Change::id).sorted().toList();
  }
}
