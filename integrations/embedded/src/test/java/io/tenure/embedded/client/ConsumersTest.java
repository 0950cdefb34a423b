package io.tenure.embedded.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockHeldException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.embedded.TenureExtension;
import io.tenure.protocol.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
final class ConsumersTest {
  private static final int PARTITION_COUNT = 100;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  @RegisterExtension
  static final TenureExtension TENURE = new TenureExtension(PARTITION_COUNT, Map.of());

  private final TenureClient client = TENURE.getClient();
  private final Consumers consumers = new Consumers(client);
  private final String name = UUID.randomUUID().toString();
  private final FeedOptions feed = FeedOptions.fromLatest().prefix(name);
  private final List<String> writtenKeys = new ArrayList<>();
  private final List<String> deliveredKeys = new ArrayList<>();

  @Test
  void rebalancesWithoutGapOrDuplicate() {
    try (FeedConsumer second = openInstance(feed);
        FeedConsumer third = openInstance(feed)) {
      try (FeedConsumer first = openInstance(feed)) {
        writeUntilBalanced(first);
        writeUntilBalanced(first, second, third);
        assertThat(consumers.findStatus(name).orElseThrow().instances())
            .map(ConsumerStatus.Instance::partitions)
            .containsExactly(first.getPartitions(), second.getPartitions(), third.getPartitions());
      }
      writeUntilBalanced(second, third);
    }
    consumeUntilCaughtUp();
    assertThat(deliveredKeys).containsExactlyInAnyOrderElementsOf(writtenKeys);
  }

  @Test
  void namesTheOwnerOfEachShard() {
    try (FeedConsumer instance =
        consumers.openInstance(name, ConsumerOptions.of(feed).label("billing-1"))) {
      writeUntilBalanced(instance);
      assertThat(consumers.listShards(name))
          .isNotEmpty()
          .allSatisfy(shard -> assertThat(shard.owner()).contains("billing-1"));
    }
  }

  @Test
  void stalledInstanceLosesItsPartitionsAndCannotMoveTheCursorBack() {
    ConsumerOptions options =
        ConsumerOptions.of(feed)
            .ttl(Duration.ofSeconds(2))
            .processingTimeout(Duration.ofSeconds(1));
    try (FeedConsumer stalled = consumers.openInstance(name, options)) {
      writeKeys(200);
      while (stalled.poll(POLL_TIMEOUT).isEmpty()) {}
      writeKeys(1000);
      consumeUntilCaughtUp();
      FeedCursor committedCursor = consumers.findStatus(name).orElseThrow().cursor();

      assertThat(stalled.getPartitions()).isEmpty();
      stalled.acknowledge();
      assertThatThrownBy(stalled::commit).isInstanceOf(StaleTokenException.class);
      assertThat(consumers.findStatus(name).orElseThrow().cursor()).isEqualTo(committedCursor);
      writeUntilBalanced(stalled);
    }
    consumeUntilCaughtUp();
    assertThat(deliveredKeys).containsExactlyInAnyOrderElementsOf(writtenKeys);
  }

  @Test
  void redeliversUnacknowledgedChanges() {
    String key = name + "{tag}";
    try (FeedConsumer consumer = openInstance(feed)) {
      client.transaction().put(key + 0, "").put(key + 1, "").put(key + 2, "").commit();
      assertThat(consumer.poll(Duration.ofMinutes(1))).hasSize(3);
      consumer.acknowledge(1);
      assertThat(consumer.poll(Duration.ofMinutes(1)))
          .map(Change::key)
          .containsExactly(key + 1, key + 2);
    }
    consumeUntilCaughtUp();
    assertThat(deliveredKeys).containsExactly(key + 1, key + 2);
  }

  @Test
  void skipsNoChangeAfterInterrupts() {
    openInstance(feed).close();
    writeKeys(200);
    try (FeedConsumer consumer = openInstance(feed.untilCaughtUp())) {
      while (!consumer.isFinished()) {
        consumer.poll(POLL_TIMEOUT);
        Thread.currentThread().interrupt();
        assertThat(consumer.poll(POLL_TIMEOUT)).isEmpty();
        consumer.acknowledge();
        assertThat(Thread.interrupted()).isTrue();
        consumeBatch(consumer);
      }
    }
    assertThat(deliveredKeys).containsExactlyInAnyOrderElementsOf(writtenKeys);
  }

  @Test
  void startsIterationWithEmptyBatchUnlessItResumes() {
    writeKeys(3);
    FeedCursor start;
    try (FeedReader reader = client.openFeed(FeedOptions.fromSnapshot().prefix(name))) {
      start = reader.cursor();
      FeedBatch first = reader.iterator().next();
      assertThat(first.changes()).isEmpty();
      assertThat(first.cursor()).isEqualTo(start);
    }
    try (FeedReader reader = client.openFeed(FeedOptions.from(start).prefix(name))) {
      assertThat(reader.iterator().next().cursor()).isNotEqualTo(start);
    }
  }

  @Test
  void resumesSnapshotInAnotherInstance() {
    writeKeys(300);
    try (FeedConsumer consumer = openInstance(FeedOptions.fromSnapshot().prefix(name))) {
      deliveredKeys.add(consumer.poll(Duration.ofMinutes(1)).getFirst().key());
      consumer.acknowledge(1);
    }
    consumeUntilCaughtUp();
    assertThat(deliveredKeys).containsExactlyInAnyOrderElementsOf(writtenKeys);
  }

  @Test
  void measuresRecordCountAndAge() throws InterruptedException {
    FeedCursor cursor;
    try (FeedReader reader = client.openFeed(feed)) {
      cursor = reader.cursor();
    }
    long startNanos = System.nanoTime();
    for (int i = 0; i < 25; i++) {
      client.put(name + i, "");
    }
    Thread.sleep(300);

    FeedLag lag = client.measureLag(List.of(cursor)).getFirst();
    assertThat(lag).isEqualTo(new FeedLag(25, lag.age(), Duration.ofHours(24), 0, 0));
    assertThat(lag.age())
        .isBetween(Duration.ofMillis(290), Duration.ofNanos(System.nanoTime() - startNanos));
    assertThat(lag.isAtRisk()).isFalse();
  }

  @Test
  void deletesOnlyStoppedConsumerAndKeepsItsKeysOutOfTheFeed() {
    try (FeedConsumer consumer = openInstance(feed)) {
      writeUntilBalanced(consumer);
      assertThatThrownBy(() -> consumers.deleteConsumer(name))
          .isInstanceOf(LockHeldException.class);
    }
    assertThat(consumers.listStatuses()).map(ConsumerStatus::name).contains(name);
    assertThat(consumers.deleteConsumer(name)).isTrue();
    assertThat(client.scan(Keys.getConsumerPrefix(name))).isEmpty();
    try (FeedReader reader = client.openFeed(FeedOptions.fromEarliest().untilCaughtUp())) {
      reader.forEach(batch -> batch.changes().forEach(change -> deliveredKeys.add(change.key())));
    }
    assertThat(deliveredKeys)
        .containsAll(writtenKeys)
        .noneMatch(key -> key.startsWith(Keys.INTERNAL_PREFIX));
  }

  @Test
  void rejectsAnotherFilterAndInvalidName() {
    openInstance(feed).close();
    assertThatThrownBy(() -> openInstance(feed.prefix("other/")))
        .hasMessageContainingAll("prefix", "other/");
    assertThatThrownBy(() -> openInstance(feed.kinds(Change.Kind.PUT)))
        .hasMessageContaining("kinds");
    assertThatThrownBy(() -> openInstance(feed.partitions(List.of(1))))
        .hasMessageContaining("partition count");
    assertThatThrownBy(() -> consumers.findStatus("a/b")).hasMessageContainingAll("a/b", "128");
  }

  private FeedConsumer openInstance(FeedOptions options) {
    return consumers.openInstance(name, ConsumerOptions.of(options));
  }

  private void writeKeys(int keyCount) {
    Map<String, byte[]> values = new HashMap<>();
    IntStream.range(0, keyCount)
        .forEach(i -> values.put(name + (writtenKeys.size() + i), new byte[1]));
    writtenKeys.addAll(client.putAll(values).keySet());
  }

  private void consumeBatch(FeedConsumer instance) {
    instance.poll(POLL_TIMEOUT).forEach(change -> deliveredKeys.add(change.key()));
    instance.acknowledge();
  }

  private void consumeUntilCaughtUp() {
    try (FeedConsumer instance = openInstance(feed.untilCaughtUp())) {
      while (!instance.isFinished()) {
        consumeBatch(instance);
      }
    }
  }

  private void writeUntilBalanced(FeedConsumer... instances) {
    List<Integer> ownedPartitions;
    do {
      writeKeys(10);
      Stream.of(instances).forEach(this::consumeBatch);
      ownedPartitions =
          Stream.of(instances).flatMap(instance -> instance.getPartitions().stream()).toList();
      assertThat(ownedPartitions).doesNotHaveDuplicates();
    } while (ownedPartitions.size() < PARTITION_COUNT
        || Stream.of(instances)
            .anyMatch(instance -> instance.getPartitions().size() < 64 / instances.length));
  }
}
