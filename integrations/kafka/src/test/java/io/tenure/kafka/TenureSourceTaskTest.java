package io.tenure.kafka;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.embedded.EmbeddedCluster;
import io.tenure.server.process.PortReservation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs tasks without a worker, so that a test chooses the record at which offsets are committed.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TenureSourceTaskTest {
  private static final int PARTITION_COUNT = 70;

  private static EmbeddedCluster cluster;
  private static TenureClient client;

  private final Map<Map<String, ?>, Map<String, Object>> offsets = new HashMap<>();
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(SourceConfig.ENDPOINTS, cluster.getEndpoints(), SourceConfig.TOPIC, "changes"));

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = EmbeddedCluster.start(PARTITION_COUNT, Map.of());
    client = cluster.connectClient();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "snapshot"})
  void resumesAfterAnyRecordEvenInsideATransaction(String start) {
    String prefix = "resume-" + start + "/";
    settings.putAll(Map.of(SourceConfig.START, start, SourceConfig.PREFIXES, prefix));
    List<String> expectedKeys = new ArrayList<>();
    for (int tag = 0; tag < 4; tag++) {
      List<String> keys =
          List.of(prefix + "{" + tag + "}a", prefix + "{" + tag + "}b", prefix + "{" + tag + "}c");
      client
          .transaction()
          .put(keys.get(0), "1")
          .put(keys.get(1), "2")
          .put(keys.get(2), "3")
          .commit();
      expectedKeys.addAll(keys);
    }

    List<Object> keys = new ArrayList<>();
    for (int run = 0; run < expectedKeys.size(); run++) {
      keys.add(runTask(1).getFirst().key());
    }
    client.put(prefix + "last", "");
    expectedKeys.add(prefix + "last");
    keys.add(runTask(1).getFirst().key());

    assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest/", "{latest}/"})
  void savesItsStartBeforeAnyChange(String prefix) {
    settings.putAll(Map.of(SourceConfig.START, "latest", SourceConfig.PREFIXES, prefix));
    client.put(prefix + "before", "");
    waitUntil(() -> runTask(0).isEmpty() && offsets.size() == Shard.MAX_COUNT);

    client.put(prefix + "while-stopped", "");

    assertThat(runTask(1)).extracting(SourceRecord::key).containsExactly(prefix + "while-stopped");
  }

  @Test
  void savesCursorsThatPassedOnlyFilteredChanges() {
    settings.putAll(
        Map.of(SourceConfig.PREFIXES, "absent/", SourceConfig.HEARTBEAT_INTERVAL, "100"));
    TenureSourceTask task = startTask(1, 0);
    try {
      task.poll().forEach(this::commitOffset);
      IntStream.range(0, 20).forEach(index -> client.put("filtered/" + index, ""));
      FeedCursor end = fetchLatestCursor();

      waitUntil(
          () -> {
            task.poll().forEach(this::commitOffset);
            return FeedCursor.merge(offsets.values().stream().map(Shard::parseCursor).toList())
                .hasReached(end);
          });
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    } finally {
      task.stop();
    }
  }

  @Test
  void pollsWithoutErrorInATaskThatLacksTheTaggedPartition() throws Exception {
    settings.put(SourceConfig.PREFIXES, "{tagged}/");
    client.put("{tagged}/key", "");
    TenureSourceTask task = startTask(2, 1 - client.getPartition("{tagged}") % 2);
    try {
      assertThat(task.poll()).hasSize(Shard.MAX_COUNT / 2);
      assertThat(task.poll()).isEmpty();
    } finally {
      task.stop();
    }
  }

  @Test
  void formatsChangesAsStructsOrAsValuesWithTombstones() {
    settings.putAll(
        Map.of(
            SourceConfig.START,
            "earliest",
            SourceConfig.PREFIXES,
            "{format}",
            SourceConfig.TOPIC_PARTITIONS,
            "7"));
    long token;
    try (Lock lock = client.acquireLock("{format}/lock", LockOptions.ttl(Duration.ofMinutes(1)))) {
      token = lock.fencingToken();
      client.put("{format}/key", "value");
      client.delete("{format}/key");
    }
    byte[] value = "value".getBytes(StandardCharsets.UTF_8);

    List<SourceRecord> records = runTask(4);
    assertThat(records)
        .extracting(SourceRecord::kafkaPartition)
        .containsOnly(client.getPartition("{format}") % 7);
    List<Struct> changes = records.stream().map(record -> (Struct) record.value()).toList();
    changes.forEach(Struct::validate);
    assertThat(changes)
        .extracting(change -> change.get("kind"))
        .containsExactly("lock_grant", "put", "delete", "lock_release");
    assertThat(changes.get(0).get("token")).isEqualTo(token);
    assertThat(changes.get(1).get("value")).isEqualTo(value);

    offsets.clear();
    settings.put(SourceConfig.FORMAT, "value");
    assertThat(runTask(2)).extracting(SourceRecord::value).containsExactly(value, null);
  }

  @Test
  void computesNoOffsetToHashARecord() {
    client.put("hashed/key", "");
    try (FeedReader reader = client.openFeed(FeedOptions.fromSnapshot().prefix("hashed/"))) {
      Change change =
          StreamSupport.stream(reader.spliterator(), false)
              .flatMap(batch -> batch.changes().stream())
              .iterator()
              .next();
      Shard shard = Shard.create(0, PARTITION_COUNT);
      AtomicInteger computationCount = new AtomicInteger();
      Map<String, String> offset =
          shard.createOffset(
              () -> {
                computationCount.incrementAndGet();
                return reader.cursor();
              });
      SourceRecord record =
          new RecordFormat(new SourceConfig(settings)).createRecord(change, shard, offset);

      assertThat(new HashSet<>(List.of(record))).hasSize(1);
      assertThat(computationCount).hasValue(0);
    }
  }

  @Test
  void failsIfATransformationDropsAHeartbeatButNotIfItDropsAChange() throws Exception {
    settings.put(SourceConfig.PREFIXES, "dropped/");
    client.put("dropped/key", "");
    SourceRecord change = runTask(1).getFirst();
    offsets.clear();
    TenureSourceTask task = startTask(1, 0);
    try {
      task.commitRecord(change, null);
      task.commitRecord(task.poll().getFirst(), null);

      assertThatThrownBy(task::poll).hasMessageContaining("changes-heartbeat");
    } finally {
      task.stop();
    }
  }

  @Test
  void waitsForAClusterThatIsDown() throws Exception {
    try (PortReservation ports = PortReservation.reservePorts(0)) {
      settings.put(SourceConfig.ENDPOINTS, ports.getAddress(0).toString());
      TenureSourceTask task = startTask(1, 0);

      assertThat(task.poll()).isEmpty();
      task.stop();
    }
  }

  @Test
  void failsInsteadOfSkippingChangesAfterItsFilterWasWidened() {
    settings.put(SourceConfig.PREFIXES, "wide/narrow/");
    waitUntil(() -> runTask(0).isEmpty() && !offsets.isEmpty());
    settings.put(SourceConfig.PREFIXES, "wide/");

    assertThatThrownBy(() -> runTask(0)).hasMessageContaining("wide/narrow/");
  }

  @Test
  void continuesFromAnAlteredOffsetAndRefusesAnInvalidOne() {
    settings.put(SourceConfig.PREFIXES, "{altered}");
    client.put("{altered}/skipped", "");
    Map<String, Object> offset = Map.of("cursor", fetchLatestCursor().toString());
    Map<String, Integer> shard = Map.of("shard", Shard.getIndex(client.getPartition("{altered}")));
    TenureSourceConnector connector = new TenureSourceConnector();

    assertThat(connector.alterOffsets(settings, Map.of(shard, offset))).isTrue();
    assertThat(connector.alterOffsets(settings, Collections.singletonMap(shard, null))).isTrue();
    assertThatThrownBy(
            () -> connector.alterOffsets(settings, Map.of(shard, Map.of("cursor", "AAAA"))))
        .isInstanceOf(ConnectException.class);
    assertThatThrownBy(() -> connector.alterOffsets(settings, Map.of(Map.of("shard", 64), offset)))
        .hasMessageContaining("0 to 63");

    offsets.put(shard, offset);
    client.put("{altered}/next", "");
    assertThat(runTask(1)).extracting(SourceRecord::key).containsExactly("{altered}/next");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "tenure.endpoints|localhost|is not HOST:PORT",
        "tenure.start|soon|expected earliest, latest, snapshot",
        "tenure.kinds|put,update|expected kinds among",
        "tenure.ca.file|ca.pem|must be set together",
        "topic|a b|expected a topic name",
        "heartbeat.topic|changes|must differ"
      })
  void reportsAnInvalidSetting(String key, String value, String expectedMessage) {
    settings.put(key, value);

    assertThat(new TenureSourceConnector().validate(settings).configValues())
        .filteredOn(setting -> !setting.errorMessages().isEmpty())
        .singleElement()
        .satisfies(
            setting -> {
              assertThat(setting.name()).isEqualTo(key);
              assertThat(setting.errorMessages().toString()).contains(expectedMessage);
            });
  }

  private static FeedCursor fetchLatestCursor() {
    try (FeedReader reader = client.openFeed(FeedOptions.fromLatest())) {
      return reader.cursor();
    }
  }

  /** Commits records up to the {@code changeCount}th change, and drops the rest of that poll. */
  private List<SourceRecord> runTask(int changeCount) {
    TenureSourceTask task = startTask(1, 0);
    List<SourceRecord> changes = new ArrayList<>();
    try {
      waitUntil(
          () -> {
            for (SourceRecord record : task.poll()) {
              commitOffset(record);
              if (record.topic().equals("changes")
                  && changes.add(record)
                  && changes.size() == changeCount) {
                break;
              }
            }
            return changes.size() == changeCount;
          });
    } finally {
      task.stop();
    }
    return changes;
  }

  private void commitOffset(SourceRecord record) {
    offsets.put(record.sourcePartition(), Map.copyOf(record.sourceOffset()));
  }

  private TenureSourceTask startTask(int taskCount, int taskIndex) {
    TenureSourceConnector connector = new TenureSourceConnector();
    connector.start(settings);
    TenureSourceTask task = new TenureSourceTask();
    task.initialize(new StoredOffsets());
    task.start(connector.taskConfigs(taskCount).get(taskIndex));
    return task;
  }

  private final class StoredOffsets implements SourceTaskContext, OffsetStorageReader {
    @Override
    public Map<String, String> configs() {
      return settings;
    }

    @Override
    public OffsetStorageReader offsetStorageReader() {
      return this;
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> Map<String, Object> offset(Map<String, T> partition) {
      return offsets.get(partition);
    }

    @Override
    public <T> Map<Map<String, T>, Map<String, Object>> offsets(
        Collection<Map<String, T>> partitions) {
      Map<Map<String, T>, Map<String, Object>> result = new HashMap<>();
      partitions.forEach(partition -> result.put(partition, offset(partition)));
      return result;
    }
  }
}
