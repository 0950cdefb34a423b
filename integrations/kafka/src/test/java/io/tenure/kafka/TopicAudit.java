package io.tenure.kafka;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.util.clusters.EmbeddedKafkaCluster;

/** Consumes the topic's committed records, and compares them with an independent feed reader's. */
final class TopicAudit implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<Integer, List<Long>> hashesByPartition = new TreeMap<>();
  private final AtomicLong changeCount = new AtomicLong();
  private final Recorder lagMillis = new Recorder(2);
  private final EmbeddedKafkaCluster kafka;
  private final CompletableFuture<?> consumption;
  private volatile boolean closed;

  TopicAudit(EmbeddedKafkaCluster kafka) {
    this.kafka = kafka;
    consumption =
        CompletableFuture.runAsync(this::consumeTopic, Thread.ofPlatform().daemon()::start);
  }

  long getChangeCount() {
    return changeCount.get();
  }

  /** Returns the times from a change's acceptance to its consumption, since the last call. */
  Histogram takeLagMillis() {
    return lagMillis.getIntervalHistogram();
  }

  /**
   * Asserts that the topic has each partition's changes once and in order, and returns their count.
   * The cluster must have no further changes.
   */
  long assertExactlyOnce(TenureClient client) {
    Map<Integer, List<Long>> expectedHashes = new TreeMap<>();
    try (FeedReader reader = client.openFeed(FeedOptions.fromEarliest().untilCaughtUp())) {
      for (FeedBatch batch : reader) {
        for (Change change : batch.changes()) {
          addHash(expectedHashes, change.partition(), change.id(), change.key(), change.value());
        }
      }
    }
    long expectedCount = expectedHashes.values().stream().mapToLong(List::size).sum();
    waitUntil(() -> consumption.isDone() || getChangeCount() >= expectedCount);
    close();
    assertThat(getChangeCount()).isEqualTo(expectedCount);
    assertThat(expectedHashes.keySet())
        .allMatch(
            partition -> expectedHashes.get(partition).equals(hashesByPartition.get(partition)));
    return expectedCount;
  }

  /** Counts the records of aborted transactions too. */
  long countUncommittedRecords() {
    try (KafkaConsumer<byte[], byte[]> consumer = openConsumer("read_uncommitted")) {
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
      long count = 0;
      while (!hasReached(consumer, endOffsets)) {
        count += consumer.poll(Duration.ofMillis(100)).count();
      }
      return count;
    }
  }

  private void consumeTopic() {
    try (KafkaConsumer<byte[], byte[]> consumer = openConsumer("read_committed")) {
      while (!closed) {
        consumer.poll(Duration.ofMillis(100)).forEach(this::addRecord);
      }
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
      while (!hasReached(consumer, endOffsets)) {
        consumer.poll(Duration.ofMillis(100)).forEach(this::addRecord);
      }
    }
  }

  private static boolean hasReached(
      KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  private KafkaConsumer<byte[], byte[]> openConsumer(String isolationLevel) {
    KafkaConsumer<byte[], byte[]> consumer =
        kafka.createConsumer(Map.of("isolation.level", isolationLevel, "max.poll.records", 10_000));
    consumer.assign(
        IntStream.range(0, ConnectFixture.TOPIC_PARTITION_COUNT)
            .mapToObj(partition -> new TopicPartition(ConnectFixture.TOPIC, partition))
            .toList());
    return consumer;
  }

  private void addRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      JsonNode change = JSON.readTree(record.value());
      addHash(
          hashesByPartition,
          change.get("partition").intValue(),
          change.get("id").textValue(),
          change.get("key").textValue(),
          change.get("value").isNull() ? new byte[0] : change.get("value").binaryValue());
      lagMillis.recordValue(
          Math.max(0, System.currentTimeMillis() - change.get("time").longValue()));
      changeCount.incrementAndGet();
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private static void addHash(
      Map<Integer, List<Long>> hashes, int partition, String id, String key, byte[] value) {
    hashes
        .computeIfAbsent(partition, _ -> new ArrayList<>())
        .add(((long) (id + key).hashCode() << 32) + Arrays.hashCode(value));
  }

  @Override
  public void close() {
    closed = true;
    consumption.join();
  }
}
