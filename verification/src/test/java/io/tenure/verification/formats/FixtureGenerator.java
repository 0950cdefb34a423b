package io.tenure.verification.formats;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.runtime.ByteReader;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.log.DiskLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Writes the files that {@link PinnedFormatsTest} opens. docs/formats/README.md has the command.
 */
class FixtureGenerator {
  static final int KEY_COUNT = 60;

  /** The saved cursor follows this many keys. */
  static final int CURSOR_KEY_COUNT = 10;

  /** The keys after this many are only in the log, and not in flushed state. */
  static final int FLUSHED_KEY_COUNT = 56;

  static final String TTL_KEY = "expiring";
  static final String LOCK_NAME = "job/lock";
  static final String HOLDER = "worker-1";
  static final Duration TTL = Duration.ofHours(1);

  static String formatKey(int index) {
    return "key/" + index;
  }

  static String formatValue(int index) {
    return ("välue-" + index).repeat(index);
  }

  /** The stored consumer has acknowledged the same keys as the saved cursor. */
  static FeedConsumer openConsumer(TenureClient client) {
    return new Consumers(client)
        .openInstance(
            "billing",
            ConsumerOptions.of(FeedOptions.fromEarliest().prefix("key/").untilCaughtUp()));
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.directory", matches = ".+")
  void writeFixture() throws Exception {
    Path directory = Files.createDirectory(Path.of(System.getProperty("fixture.directory")));
    Path clusterDirectory = directory.resolve("cluster");
    NodeSettings settings = FixtureCluster.createSettings();
    settings.checkpointInterval = Duration.ofMillis(500);
    try (FixtureCluster cluster = new FixtureCluster(clusterDirectory, settings)) {
      cluster.bootstrapCluster(
          new ClusterSettings(FixtureCluster.PARTITION_COUNT, FixtureCluster.NODE_NAMES.size()));
      try (TenureClient client = cluster.connectClient()) {
        putKeys(client, 0, CURSOR_KEY_COUNT);
        try (FeedReader reader = client.openFeed(FeedOptions.fromLatest())) {
          Files.writeString(directory.resolve("cursor.txt"), reader.cursor().toString());
        }
        try (FeedConsumer consumer = openConsumer(client)) {
          while (!consumer.isFinished()) {
            consumer.poll(Duration.ofSeconds(1));
            consumer.acknowledge();
          }
        }
        client.put(TTL_KEY, "temporary", PutOptions.defaults().ttl(TTL));
        long token =
            client
                .acquireLock(
                    LOCK_NAME,
                    LockOptions.ttl(TTL).holder(HOLDER).withoutRenewal().releaseSecret("none"))
                .fencingToken();
        Files.writeString(directory.resolve("token.txt"), Long.toString(token));
        putKeys(client, CURSOR_KEY_COUNT, FLUSHED_KEY_COUNT);
        Thread.sleep(settings.checkpointInterval.multipliedBy(10));
      }
    }
    try (FixtureCluster cluster =
            new FixtureCluster(clusterDirectory, FixtureCluster.createSettings());
        TenureClient client = cluster.connectClient()) {
      putKeys(client, FLUSHED_KEY_COUNT, KEY_COUNT);
      cluster.awaitCommand("backup", directory.resolve("backup").toString());
      cluster.awaitCommand("status");
    }
    for (String name : FixtureCluster.NODE_NAMES) {
      replaceBootId(clusterDirectory.resolve(name));
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        if (path.getFileName().toString().matches("LOG.*|LOCK|tenure\\.lock")) {
          Files.delete(path);
        }
      }
    }
  }

  /**
   * Otherwise the lock and the history would keep aging on this machine until its next boot (R11).
   */
  private static void replaceBootId(Path nodeDirectory) throws IOException {
    ByteReader identity = new ByteReader(Files.readAllBytes(nodeDirectory.resolve("identity")));
    identity.skip(2 * Integer.BYTES);
    Simulation simulation = new Simulation(1);
    SimulatedProcess process = simulation.addMachine("host").startProcess("node");
    NodeContext context =
        new NodeContext(
            identity.readUuid(),
            FixtureCluster.createSettings(),
            process.getEventLoop(),
            process.getNetwork(),
            process,
            new Counters());
    try (var _ =
        DiskLogStore.open(
            context, FileSystemDirectory.open(nodeDirectory.resolve("journal")), new UUID(1, 1))) {
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private static void putKeys(TenureClient client, int fromIndex, int toIndex) {
    IntStream.range(fromIndex, toIndex)
        .forEach(index -> client.put(formatKey(index), formatValue(index)));
  }
}
