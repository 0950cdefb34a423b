package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code verification/mirror} runs this test with a million keys. */
@Timeout(1800)
final class PostgresMirrorTest {
  private static final int KEY_COUNT = Integer.getInteger("tenure.mirror.keys", 20_000);
  private static final int PARTITION_COUNT = Integer.getInteger("tenure.mirror.partitions", 12);
  private static final String LOAD_SCALE = System.getProperty("tenure.mirror.scale", "0.001");
  private static final int PUT_WINDOW = 1000;
  private static final int CHANGES_PER_FAULT = 100;

  @TempDir Path directory;
  @TempDir Path databaseDirectory;

  private final List<Process> processes = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private PostgresServer postgres;
  private LocalCluster cluster;
  private TenureClient client;
  private int removedKeyCount;

  @BeforeEach
  void startServers() throws Exception {
    postgres = new PostgresServer(databaseDirectory);
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            ClusterLayout.createOnFreePorts(3, 1, PARTITION_COUNT),
            Map.of("journal_segment_bytes", "8MiB"),
            List.of());
    cluster.start();
    client = TenureClient.connect(cluster.getEndpoints());
  }

  @AfterEach
  void stopProcesses() throws Exception {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    for (AutoCloseable resource : Arrays.asList(client, cluster, postgres)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void mirrorsSnapshotExactlyOnceThroughKillsAndPause() throws Exception {
    for (int offset = 0; offset < KEY_COUNT; offset += PUT_WINDOW) {
      IntStream.range(offset, Math.min(KEY_COUNT, offset + PUT_WINDOW))
          .mapToObj(index -> client.putAsync("mirrored/" + index, "%0100d".formatted(index)))
          .toList()
          .forEach(CompletableFuture::join);
    }
    Process load = startLoad();
    Process killed = startMirror();
    Process paused = startMirror();
    Process third = startMirror();
    awaitOwners(3);

    removeKeys();
    killProcess(killed);
    LocalProcess node = cluster.getNodes().get(0);
    node.kill();
    startMirror();
    awaitProgress("the kill of an instance and a node");
    node.start();

    sendSignal(paused, "STOP");
    long lastToken = queryNumber("SELECT max(token) FROM mirror_shard");
    removeKeys();
    awaitOwners(2);
    waitUntil(
        "a later claim", () -> queryNumber("SELECT max(token) FROM mirror_shard") > lastToken);
    awaitProgress("the pause");
    sendSignal(paused, "CONT");
    awaitOwners(3);

    postgres.crashAndRestart();
    awaitProgress("the crash of PostgreSQL");
    killProcess(third);
    startMirror();
    awaitProgress("the kill of another instance");
    waitUntil("the snapshot", () -> getStatus().cursor().isSnapshotComplete());

    killProcess(load);
    // The load's leases and TTLs still expire, so a first comparison may differ.
    waitUntil("a mirror that equals a scan", this::isMirrorEqualToScan);
    assertThat(queryNumber("SELECT count(*) - count(DISTINCT id) FROM mirror_log")).isZero();
    assertThat(queryNumber("SELECT count(DISTINCT kind) FROM mirror_log")).isEqualTo(3);
    System.out.printf(
        "%d keys are mirrored, and %d changes were applied once%n",
        queryNumber("SELECT count(*) FROM mirror"), queryNumber("SELECT count(*) FROM mirror_log"));
  }

  @Test
  void mirrorsBesideInstancesThatArePausedAtTheirStart() throws Exception {
    client.put("mirrored", "value");
    try (Connection database = DriverManager.getConnection(postgres.getJdbcUrl());
        Statement statement = database.createStatement()) {
      statement.execute(
          "CREATE TABLE mirror_shard (shard int PRIMARY KEY, token bigint, cursor bytea)");
    }
    pauseMirrorAtLock("SELECT pg_advisory_xact_lock(hashtext('mirror'))");
    pauseMirrorAtLock("LOCK TABLE mirror_shard IN SHARE MODE");

    startMirror();
    waitUntil("the key", () -> queryNumber("SELECT count(*) FROM mirror") == 1);
  }

  /** Starts an instance, and pauses it in the statement that {@code lockStatement} blocks. */
  private void pauseMirrorAtLock(String lockStatement) throws Exception {
    try (Connection database = DriverManager.getConnection(postgres.getJdbcUrl());
        Statement statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute(lockStatement);
      Process mirror = startMirror();
      waitUntil(
          "an instance that stays blocked while it is paused",
          () -> {
            sendSignal(mirror, "STOP");
            boolean blocked = queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0;
            if (!blocked) {
              sendSignal(mirror, "CONT");
            }
            return blocked;
          });
    }
  }

  /** Returns once the workload has finished its preload, and acquires locks. */
  private Process startLoad() throws IOException {
    try (FeedReader grants =
        client.openFeed(FeedOptions.fromLatest().kinds(Change.Kind.LOCK_GRANT))) {
      Process load =
          startProcess(
              TenureCommand.class,
              "bench --workload factory --data-scale 0.00002 --duration 1h --scale %s --endpoints %s"
                  .formatted(LOAD_SCALE, cluster.getEndpoints())
                  .split(" "));
      waitUntil(
          "the load",
          () -> grants.poll(Duration.ZERO).filter(batch -> !batch.changes().isEmpty()).isPresent());
      return load;
    }
  }

  private Process startMirror() throws IOException {
    return startProcess(PostgresMirror.class, cluster.getEndpoints(), postgres.getJdbcUrl());
  }

  private Process startProcess(Class<?> mainClass, String... arguments) throws IOException {
    Process process =
        JavaProcesses.createBuilder(mainClass, arguments)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("processes.log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private void killProcess(Process process) throws InterruptedException {
    processes.remove(process);
    process.destroyForcibly().waitFor();
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
                .start()
                .waitFor())
        .isZero();
  }

  /** Deletes some keys, and lets as many expire. */
  private void removeKeys() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < CHANGES_PER_FAULT; index++) {
      calls.add(client.deleteAsync("mirrored/" + removedKeyCount++));
      calls.add(
          client.putAsync(
              "mirrored/" + removedKeyCount++,
              new byte[1],
              PutOptions.defaults().ttl(Duration.ofSeconds(1))));
    }
    calls.forEach(CompletableFuture::join);
  }

  private void awaitProgress(String fault) throws SQLException {
    String query = "SELECT count(*) FROM mirror_log";
    long changeCount = queryNumber(query);
    removeKeys();
    waitUntil("progress after " + fault, () -> queryNumber(query) > changeCount);
  }

  /** Waits until exactly {@code instanceCount} instances run, and share all partitions. */
  private void awaitOwners(int instanceCount) {
    waitUntil(
        instanceCount + " owners",
        () -> {
          int[] partitionCounts =
              new Consumers(client)
                  .findStatus("mirror").stream()
                      .flatMap(status -> status.instances().stream())
                      .mapToInt(instance -> instance.partitions().size())
                      .toArray();
          return partitionCounts.length == instanceCount
              && IntStream.of(partitionCounts).allMatch(count -> count > 0)
              && IntStream.of(partitionCounts).sum() == PARTITION_COUNT;
        });
    System.out.printf(
        "%d partitions are in the snapshot%n", getStatus().lag().snapshotPartitionCount());
  }

  private ConsumerStatus getStatus() {
    return new Consumers(client).findStatus("mirror").orElseThrow();
  }

  private void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .atMost(Duration.ofMinutes(5))
        .failFast(
            () ->
                assertThat(processes)
                    .as("processes: %s", Files.readString(directory.resolve("processes.log")))
                    .allMatch(Process::isAlive))
        .until(condition);
    System.out.printf("%.1f s: %s%n", (System.nanoTime() - startNanos) / 1e9, description);
  }

  private long queryNumber(String query) throws SQLException {
    try (Connection database = DriverManager.getConnection(postgres.getJdbcUrl());
        Statement statement = database.createStatement();
        ResultSet row = statement.executeQuery(query)) {
      row.next();
      return row.getLong(1);
    }
  }

  private boolean isMirrorEqualToScan() throws SQLException {
    Map<String, KeyValue> expected = new HashMap<>();
    client.scan("").forEach(entry -> expected.put(entry.key(), entry));
    try (Connection database = DriverManager.getConnection(postgres.getJdbcUrl());
        Statement statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.setFetchSize(10_000);
      try (ResultSet rows =
          statement.executeQuery("SELECT convert_from(key, 'UTF8'), version, value FROM mirror")) {
        while (rows.next()) {
          KeyValue entry = expected.remove(rows.getString(1));
          if (entry == null
              || entry.version() != rows.getLong(2)
              || !Arrays.equals(entry.value(), rows.getBytes(3))) {
            return false;
          }
        }
      }
    }
    return expected.isEmpty();
  }
}
