package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.testing.CommandResult;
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
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class ShipmentServiceTest {
  private static final int KILL_COUNT = 20;
  private static final int KILLS_PER_NODE_FAILURE = 2;
  private static final int WRITER_COUNT = 12;

  @TempDir Path directory;
  @TempDir Path databaseDirectory;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final SplittableRandom random = new SplittableRandom();
  private volatile boolean writing = true;
  private Process service;

  private record Shipment(long version, String content) {}

  @AfterEach
  void stopWritersAndService() {
    executor.shutdownNow();
    if (service != null) {
      service.destroyForcibly().onExit().join();
    }
  }

  @Test
  void appliesEveryChangeOnceWhileServiceAndNodesAreKilled() throws Exception {
    try (PostgresServer postgres = new PostgresServer(databaseDirectory);
        Connection database = DriverManager.getConnection(postgres.getJdbcUrl());
        LocalCluster cluster =
            LocalCluster.open(
                directory.resolve("cluster"),
                ClusterLayout.createOnFreePorts(3, 1, 6),
                Map.of("journal_segment_bytes", "8MiB"),
                List.of("-XX:TieredStopAtLevel=1"))) {
      cluster.start();
      try (TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
        Map<String, Future<List<Shipment>>> writersByKey = new TreeMap<>();
        for (int i = 0; i < WRITER_COUNT; i++) {
          String key = "order/" + i;
          writersByKey.put(key, executor.submit(() -> writeOrders(client, key)));
        }

        // Each node failure has one kill during the promotion, and one while the node rejoins.
        for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
          startService(cluster, postgres);
          awaitCaughtUp(client, database);
          if (killIndex % KILLS_PER_NODE_FAILURE == 0) {
            LocalProcess primary = awaitFullyReplicatedPrimary(cluster);
            primary.kill();
            killService();
            primary.start();
          } else {
            killService();
          }
        }

        startService(cluster, postgres);
        writing = false;
        Map<String, List<Shipment>> expectedShipments = new TreeMap<>();
        for (var writer : writersByKey.entrySet()) {
          expectedShipments.put(writer.getKey(), writer.getValue().get());
        }
        awaitCaughtUp(client, database);
        Map<String, List<Shipment>> actualShipments = loadShipments(database);
        assertThat(actualShipments.keySet()).isEqualTo(expectedShipments.keySet());
        expectedShipments.forEach(
            (key, expected) ->
                assertThat(actualShipments.get(key))
                    .as(key)
                    .hasSameSizeAs(expected)
                    .isEqualTo(expected));
        System.out.printf(
            "%d changes were applied exactly once%n",
            expectedShipments.values().stream().mapToInt(List::size).sum());
      }
    }
  }

  /** Returns the acknowledged puts in order. */
  private List<Shipment> writeOrders(TenureClient client, String key) throws InterruptedException {
    List<Shipment> shipments = new ArrayList<>();
    while (writing) {
      String content = "item " + shipments.size();
      shipments.add(new Shipment(client.put(key, content), content));
      Thread.sleep(10);
    }
    return shipments;
  }

  private void startService(LocalCluster cluster, PostgresServer postgres) throws IOException {
    service =
        JavaProcesses.createBuilder(
                ShipmentService.class, cluster.getEndpoints(), postgres.getJdbcUrl())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("service.log").toFile())
            .start();
  }

  private void killService() throws Exception {
    Thread.sleep(random.nextInt(100));
    assertServiceAlive();
    service.destroyForcibly().waitFor();
  }

  private void assertServiceAlive() throws IOException {
    assertThat(service.isAlive())
        .as("service is alive: %s", Files.readString(directory.resolve("service.log")))
        .isTrue();
  }

  /**
   * Waits until the cursor in {@code database} covers every change acknowledged before this call.
   */
  private void awaitCaughtUp(TenureClient client, Connection database) {
    try (FeedReader latest = client.openFeed(FeedOptions.fromLatest())) {
      // The table does not exist until the service has started once.
      await()
          .forever()
          .pollInterval(Duration.ofMillis(20))
          .failFast(this::assertServiceAlive)
          .ignoreExceptionsInstanceOf(SQLException.class)
          .until(
              () -> {
                try (Statement statement = database.createStatement();
                    ResultSet row =
                        statement.executeQuery(
                            "SELECT cursor FROM feed_cursor WHERE cursor <> ''")) {
                  return row.next()
                      && FeedCursor.parse(row.getString(1)).hasReached(latest.cursor());
                }
              });
    }
  }

  /** Waits until every replica is in sync, and returns the primary of a written key. */
  private LocalProcess awaitFullyReplicatedPrimary(LocalCluster cluster) throws IOException {
    await()
        .forever()
        .pollDelay(Duration.ZERO)
        .until(() -> runJsonCommand(cluster, "status").path("health").asText().equals("healthy"));
    String name =
        runJsonCommand(cluster, "partition show order/" + random.nextInt(WRITER_COUNT))
            .get("primary")
            .asText();
    return cluster.getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static JsonNode runJsonCommand(LocalCluster cluster, String commandLine)
      throws IOException {
    CommandResult result =
        CommandResult.executeCommand(
            TenureCommand.createCommandLine(),
            (commandLine + " --json --endpoints " + cluster.getEndpoints()).split(" "));
    return new ObjectMapper().readTree(result.output());
  }

  private static Map<String, List<Shipment>> loadShipments(Connection database)
      throws SQLException {
    Map<String, List<Shipment>> shipmentsByKey = new TreeMap<>();
    try (Statement statement = database.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT convert_from(order_key, 'UTF8'), version, convert_from(content, 'UTF8')"
                    + " FROM shipment ORDER BY id")) {
      while (rows.next()) {
        shipmentsByKey
            .computeIfAbsent(rows.getString(1), key -> new ArrayList<>())
            .add(new Shipment(rows.getLong(2), rows.getString(3)));
      }
    }
    return shipmentsByKey;
  }
}
