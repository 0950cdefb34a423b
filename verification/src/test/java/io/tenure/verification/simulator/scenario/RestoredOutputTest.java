package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.Keys;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idle shards whose application cursors are older than the cursors that the cluster stores. */
class RestoredOutputTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 4);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();

  /** Omits the partition of the consumer's own keys, which every commit advances. */
  private final List<Integer> partitions =
      IntStream.range(0, 4)
          .filter(partition -> partition != client.getPartition("{mirror}"))
          .boxed()
          .toList();

  private final FeedOptions fromEarliest = FeedOptions.fromEarliest().partitions(partitions);
  private final List<String> keys =
      IntStream.range(0, 20)
          .mapToObj(index -> "order/" + index)
          .filter(key -> partitions.contains(client.getPartition(key)))
          .toList();
  private final Map<Integer, FeedCursor> storedCursors = new HashMap<>();
  private final List<String> storedKeys = new ArrayList<>();

  @BeforeEach
  void copyKeysAndRestoreEmptyOutput() {
    keys.forEach(key -> cluster.awaitResult(client.putAsync(key, "new")));
    FeedConsumer consumer = openInstance(fromEarliest);
    copyBatches(consumer);
    cluster.awaitResult(consumer.closeAsync().thenApply(_ -> true));
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
    storedKeys.clear();
    storedCursors.clear();
  }

  @Test
  void repeatsNoChangeAfterRebalance() {
    FeedConsumer first = openInstance(fromEarliest);
    copyBatches(first);
    FeedConsumer second = openInstance(fromEarliest);
    copyBatches(first, second);

    assertThat(second.getPartitions()).hasSize(1);
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void finishesOnlyOnceApplicationCursorsHaveCaughtUp() {
    assertFinishesAfterAllKeys();
  }

  private void assertFinishesAfterAllKeys() {
    FeedConsumer consumer = openInstance(fromEarliest.untilCaughtUp());
    copyBatch(consumer);
    cluster.runFor(Duration.ofSeconds(1)); // The next poll coordinates before it reads.
    copyBatches(consumer);

    assertThat(consumer.isFinished()).isTrue();
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void doesNotFinishAtIdleProgressFromBeforeTheRestore() {
    FeedConsumer idle = openInstance(fromEarliest);
    copyBatches(idle);
    // An internal key advances its partition without a change.
    for (String key : keys) {
      Transaction transaction = client.transaction();
      InternalWrites.addPut(transaction, Keys.INTERNAL_PREFIX + "{" + key + "}", new byte[0]);
      cluster.awaitResult(transaction.commitAsync());
    }
    copyBatches(idle);
    copyBatches(idle);
    cluster.awaitResult(idle.closeAsync().thenApply(_ -> true));
    storedKeys.clear();
    storedCursors.clear();

    assertFinishesAfterAllKeys();
  }

  @Test
  void doesNotFinishAtTheCursorsOfAnInstanceThatHasStopped() {
    copyBatches(openInstance(fromEarliest)); // It keeps its shards until its processing timeout.
    storedKeys.clear();
    storedCursors.clear();
    FeedConsumer consumer = openInstance(fromEarliest.untilCaughtUp());
    for (int round = 0; round < 100 && !consumer.isFinished(); round++) {
      copyBatches(consumer);
    }

    assertThat(consumer.isFinished()).isTrue();
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void finishesBesideAnIdleInstance() {
    FeedConsumer idle = openInstance(fromEarliest);
    copyBatches(idle);
    FeedConsumer consumer = openInstance(fromEarliest.untilCaughtUp());
    copyBatches(idle, consumer);
    assertThat(consumer.isFinished()).isTrue();
  }

  @Test
  void storesNoApplicationCursorThatItsReaderRefuses() {
    String shardKey = Keys.getConsumerKeyPrefix("mirror") + "/shard/0";
    long version = cluster.awaitResult(client.getAsync(shardKey)).orElseThrow().version();
    try (var reader = cluster.awaitResult(client.openFeedAsync(fromEarliest.prefix("other/")))) {
      storedCursors.put(0, reader.cursor().selectPartitions(partitions.subList(0, 1)));
    }
    FeedConsumer consumer = openInstance(fromEarliest);

    assertThatThrownBy(() -> copyBatches(consumer)).hasMessageContaining("would skip changes");
    assertThat(cluster.awaitResult(client.getAsync(shardKey)).orElseThrow().version())
        .isEqualTo(version);
  }

  @Test
  void finishesOnlyOnceTheApplicationHasStoredTheEndOfItsSnapshot() {
    readOneKeyUntilCaughtUp(FeedOptions.fromSnapshot());

    assertThat(storedCursors).hasSize(4);
    assertThat(storedCursors.values()).allMatch(FeedCursor::isSnapshotComplete);
  }

  @Test
  void finishesOnlyOnceTheApplicationHasStoredTheTarget() {
    FeedCursor latest;
    try (var reader = cluster.awaitResult(client.openFeedAsync(FeedOptions.fromLatest()))) {
      latest = reader.cursor();
    }
    readOneKeyUntilCaughtUp(FeedOptions.fromEarliest());

    assertThat(storedCursors).hasSize(4);
    assertThat(FeedCursor.merge(storedCursors.values()).hasReached(latest)).isTrue();
  }

  @Test
  void keepsItsShardsWhileTheirClaimsTogetherExceedTheProcessingTimeout() {
    List<Integer> claimedShards = new ArrayList<>();
    ConsumerOptions options =
        ConsumerOptions.of(fromEarliest)
            .ttl(Duration.ofSeconds(1))
            .processingTimeout(Duration.ofSeconds(3))
            .applicationCursors(
                shard -> {
                  claimedShards.add(shard.index());
                  cluster.runFor(Duration.ofSeconds(2));
                  return Optional.empty();
                });
    copyBatches(cluster.awaitResult(new Consumers(client).openInstanceAsync("mirror", options)));

    assertThat(claimedShards).containsExactly(0, 1, 2);
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void continuesItsSnapshotAfterReleasingShardsToAnotherInstance() {
    ConsumerOptions options =
        ConsumerOptions.of(FeedOptions.fromSnapshot().prefix("order/"))
            .maxBatchChanges(1)
            .applicationCursors(shard -> Optional.ofNullable(storedCursors.get(shard.index())));
    Consumers consumers = new Consumers(client);
    FeedConsumer first = cluster.awaitResult(consumers.openInstanceAsync("snapshot", options));
    while (storedKeys.isEmpty()) {
      copyBatch(first);
    }
    FeedConsumer second = cluster.awaitResult(consumers.openInstanceAsync("snapshot", options));
    copyBatch(second);
    cluster.runFor(Duration.ofSeconds(1));
    copyBatch(first);
    assertThat(first.getPartitions()).hasSize(2);

    copyBatches(first, second);
    copyBatches(first, second);
    assertThat(storedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  /** Reads one key. Another node's partitions advance only after that key's batch. */
  private void readOneKeyUntilCaughtUp(FeedOptions start) {
    SimulatedNode ownPrimary = cluster.getPrimary(client.getPartition("{filtered}"));
    SimulatedNode slowNode =
        IntStream.range(0, 4)
            .mapToObj(cluster::getPrimary)
            .filter(node -> !node.equals(ownPrimary))
            .findFirst()
            .orElseThrow();
    String key =
        keys.reversed().stream()
            .filter(
                candidate -> !cluster.getPrimary(client.getPartition(candidate)).equals(slowNode))
            .findFirst()
            .orElseThrow();
    FeedConsumer consumer = openInstance("filtered", start.prefix(key).untilCaughtUp());
    FrameRules.Rule delay =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.source().equals(slowNode.getMachine())
                        && frame.target().equals(host.getMachine()));
    while (storedKeys.isEmpty()) {
      copyBatch(consumer);
    }
    delay.remove();
    for (int round = 0; round < 1_000 && !consumer.isFinished(); round++) {
      copyBatch(consumer);
    }
    assertThat(consumer.isFinished()).isTrue();
    assertThat(storedKeys).containsExactly(key);
  }

  private FeedConsumer openInstance(FeedOptions feed) {
    return openInstance("mirror", feed);
  }

  private FeedConsumer openInstance(String name, FeedOptions feed) {
    ConsumerOptions options =
        ConsumerOptions.of(feed)
            .applicationCursors(shard -> Optional.ofNullable(storedCursors.get(shard.index())));
    return cluster.awaitResult(new Consumers(client).openInstanceAsync(name, options));
  }

  private void copyBatches(FeedConsumer... consumers) {
    for (int round = 0; round < 12; round++) {
      List.of(consumers).forEach(this::copyBatch);
    }
  }

  private void copyBatch(FeedConsumer consumer) {
    List<Change> changes = cluster.awaitResult(consumer.pollAsync(Duration.ofMillis(300)));
    changes.forEach(change -> storedKeys.add(change.key()));
    consumer
        .getCursorsToStore()
        .forEach((shard, cursor) -> storedCursors.put(shard.index(), cursor));
    consumer.acknowledge();
  }
}
