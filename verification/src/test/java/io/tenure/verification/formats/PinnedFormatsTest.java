package io.tenure.verification.formats;

import static io.tenure.verification.formats.FixtureGenerator.CURSOR_KEY_COUNT;
import static io.tenure.verification.formats.FixtureGenerator.HOLDER;
import static io.tenure.verification.formats.FixtureGenerator.KEY_COUNT;
import static io.tenure.verification.formats.FixtureGenerator.LOCK_NAME;
import static io.tenure.verification.formats.FixtureGenerator.TTL;
import static io.tenure.verification.formats.FixtureGenerator.TTL_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.backup.RestoreOptions;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.LockInfo;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.FeedConsumer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Opens the committed files of each format version. A failure means that this build cannot read
 * users' data.
 */
@Timeout(300)
class PinnedFormatsTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/version-1");
  private static final Path FIXTURE_2 = Path.of("src/test/fixtures/version-2");

  @TempDir Path directory;

  @Test
  void opensClusterResumesCursorAndContinuesTokens() throws Exception {
    copyFixture();
    try (FixtureCluster cluster = startCluster();
        TenureClient client = cluster.connectClient()) {
      assertKeys(client);
      FeedCursor cursor = FeedCursor.parse(Files.readString(FIXTURE.resolve("cursor.txt")));
      assertThat(
              readChanges(client, FeedOptions.from(cursor).prefix("key/")).stream()
                  .collect(Collectors.toMap(Change::key, Change::valueAsString)))
          .isEqualTo(createExpectedValues(CURSOR_KEY_COUNT));
      client.put("new", "");
      assertThat(
              readChanges(
                  client,
                  FeedOptions.from(FeedCursor.parse(cursor.toString())).kinds(Change.Kind.PUT)))
          .as("a reader of release 0.1.0 gets its records under the ids that it may have stored")
          .allSatisfy(
              change ->
                  assertThat(change.id())
                      .isEqualTo(
                          "%d.%d.%s",
                          change.partition(),
                          change.index(),
                          change.key().equals("new") ? "kbmV3" : change.ordinal()));

      assertThat(readChanges(client, FeedOptions.fromEarliest()))
          .map(Change::id)
          .containsAll(
              readChanges(client, FeedOptions.fromSnapshot()).stream()
                  .filter(Change::isSnapshot)
                  .map(Change::id)
                  .toList());

      LockInfo lock = client.getLockInfo(LOCK_NAME).orElseThrow();
      assertThat(lock.holder()).isEqualTo(HOLDER);
      assertThat(lock.fencingToken()).isEqualTo(readToken());
      client.releaseLock(LOCK_NAME, readToken());
      assertTokenRises(client);
    }
    for (String name : FixtureCluster.NODE_NAMES) {
      assertThat(FIXTURE.resolve("cluster", name, "journal"))
          .isDirectoryContaining("glob:**/archive-*");
      assertThat(FIXTURE.resolve("cluster", name, "state")).isDirectoryContaining("glob:**.sst");
      assertThat(directory.resolve("cluster", name, "damaged")).doesNotExist();
    }
  }

  /** Partition time omits the upgrade's downtime, so it cannot date the records of version 1. */
  @Test
  void startsAtATimeOnlyAfterTheUndatedRecords() throws Exception {
    copyFixture();
    Instant earlierTime = Instant.now().minus(Duration.ofDays(1));
    try (FixtureCluster cluster = startCluster();
        TenureClient client = cluster.connectClient()) {
      assertKeys(client);
      FeedOptions options = FeedOptions.fromTime(Instant.now().plusSeconds(1)).prefix("key/");

      assertThat(readChanges(client, options)).isEmpty();
      assertThatThrownBy(() -> readChanges(client, FeedOptions.fromTime(earlierTime)))
          .hasMessageContaining("does not reach back");
    }
  }

  @Test
  void opensValueLogCursorAndConsumerOfVersion2() throws Exception {
    FixtureCluster.copyTree(FIXTURE_2.resolve("cluster"), directory.resolve("cluster"));
    try (FixtureCluster cluster = startCluster();
        TenureClient client = cluster.connectClient()) {
      assertKeys(client);
      FeedCursor cursor = FeedCursor.parse(Files.readString(FIXTURE_2.resolve("cursor.txt")));
      assertThat(
              readChanges(client, FeedOptions.from(cursor).prefix("key/")).stream()
                  .collect(Collectors.toMap(Change::key, Change::valueAsString)))
          .isEqualTo(createExpectedValues(CURSOR_KEY_COUNT));
      List<Change> consumedChanges = new ArrayList<>();
      try (FeedConsumer consumer = FixtureGenerator.openConsumer(client)) {
        while (!consumer.isFinished()) {
          consumedChanges.addAll(consumer.poll(Duration.ofSeconds(1)));
          consumer.acknowledge();
        }
      }
      assertThat(
              consumedChanges.stream()
                  .collect(Collectors.toMap(Change::key, Change::valueAsString)))
          .isEqualTo(createExpectedValues(CURSOR_KEY_COUNT));
      long token = Long.parseLong(Files.readString(FIXTURE_2.resolve("token.txt")));
      assertThat(client.getLockInfo(LOCK_NAME).orElseThrow().fencingToken()).isEqualTo(token);
      client.releaseLock(LOCK_NAME, token);
      assertThat(client.acquireLock(LOCK_NAME).fencingToken()).isGreaterThan(token);
    }
    for (String name : FixtureCluster.NODE_NAMES) {
      assertThat(FIXTURE_2.resolve("cluster", name, "state/values")).isNotEmptyDirectory();
      assertThat(directory.resolve("cluster", name, "damaged")).doesNotExist();
    }
  }

  @Test
  void restoresBackup() throws Exception {
    String backup = FIXTURE.resolve("backup").toString();
    RestoreOptions options =
        CommandLine.populateCommand(
            new RestoreOptions(), "--for-restore", backup, "--holders-stopped");
    try (FixtureCluster cluster = startCluster()) {
      cluster.bootstrapCluster(options.createSettings(3, FixtureCluster.NODE_NAMES.size(), 0));
      cluster.awaitCommand("restore", backup);
      try (TenureClient client = cluster.connectClient()) {
        assertKeys(client);
        assertTokenRises(client);
      }
    }
  }

  /** Follows "Use a damaged copy" in docs/runbook.md. */
  @Test
  void recoversAllKeysAfterEveryNodeMovedItsStoresAside() throws Exception {
    copyFixture();
    for (String name : FixtureCluster.NODE_NAMES) {
      Files.writeString(directory.resolve("cluster", name, "identity"), "overwritten");
    }
    try (FixtureCluster cluster = startCluster()) {
      cluster.awaitRegistration();
    }
    for (String name : FixtureCluster.NODE_NAMES) {
      Path saved =
          Files.move(directory.resolve("cluster", name), directory.resolve(name + ".saved"));
      FixtureCluster.copyTree(saved.resolve("damaged/1"), directory.resolve("cluster", name));
    }
    try (FixtureCluster cluster = startCluster()) {
      cluster.awaitRegistration();
      for (int partition = 0; partition < FixtureCluster.PARTITION_COUNT; partition++) {
        cluster.awaitCommand(
            "partition",
            "recover",
            Integer.toString(partition),
            "--node",
            "node-" + partition,
            "--accept-data-loss",
            "--holders-stopped");
      }
      try (TenureClient client = cluster.connectClient()) {
        assertKeys(client);
        assertTokenRises(client);
      }
    }
  }

  private void copyFixture() throws IOException {
    FixtureCluster.copyTree(FIXTURE.resolve("cluster"), directory.resolve("cluster"));
  }

  private FixtureCluster startCluster() throws IOException {
    return new FixtureCluster(directory.resolve("cluster"), FixtureCluster.createSettings());
  }

  private static void assertKeys(TenureClient client) {
    assertThat(
            client.scan("key/").stream()
                .collect(Collectors.toMap(KeyValue::key, KeyValue::valueAsString)))
        .isEqualTo(createExpectedValues(0));
    assertThat(readChanges(client, FeedOptions.fromSnapshot().prefix(TTL_KEY)))
        .singleElement()
        .satisfies(
            change -> assertThat(change.ttl().orElseThrow()).isBetween(TTL.dividedBy(2), TTL));
  }

  private static void assertTokenRises(TenureClient client) throws IOException {
    assertThat(client.acquireLock(LOCK_NAME).fencingToken()).isGreaterThan(readToken());
  }

  private static long readToken() throws IOException {
    return Long.parseLong(Files.readString(FIXTURE.resolve("token.txt")));
  }

  private static Map<String, String> createExpectedValues(int fromIndex) {
    return IntStream.range(fromIndex, KEY_COUNT)
        .boxed()
        .collect(Collectors.toMap(FixtureGenerator::formatKey, FixtureGenerator::formatValue));
  }

  private static List<Change> readChanges(TenureClient client, FeedOptions options) {
    List<Change> changes = new ArrayList<>();
    try (FeedReader reader = client.openFeed(options.untilCaughtUp())) {
      reader.forEach(batch -> changes.addAll(batch.changes()));
    }
    return changes;
  }
}
