package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Cursors, ids and named consumers across restarts, retention and forced recoveries. */
class FeedRecoveryTest extends FeedScenario {
  private final FeedOptions snapshot = FeedOptions.fromSnapshot().prefix("order/");

  @Test
  void resumesIdleCursorAcrossRestartsAfterItsLastRecordExpired() {
    putOrders(3);
    FeedCursor cursor = resolveStart(FeedOptions.fromLatest());
    expireHistory();
    // The deletion becomes durable, so the restart does not undo it.
    cluster.runFor(Duration.ofSeconds(10));
    restartNodes();
    cluster.awaitResult(client.putAsync("first", ""));
    restartNodes();
    cluster.awaitResult(client.putAsync("second", ""));

    assertThat(readChanges(FeedOptions.from(cursor)))
        .map(Change::key)
        .containsExactly("first", "second");
    assertThat(readChanges(FeedOptions.fromEarliest()))
        .map(Change::key)
        .containsExactly("first", "second");
  }

  @Test
  void resumesSnapshotAcrossRestartWithNarrowerPrefix() {
    putOrders(30);
    FeedCursor cursor;
    try (FeedReader reader = cluster.awaitResult(client.openFeedAsync(snapshot))) {
      FeedBatch batch = cluster.awaitResult(reader.pollAsync(POLL_TIMEOUT)).orElseThrow();
      assertThat(batch.changes().get(2).key()).isEqualTo("order/10");
      cursor = batch.cursorAfter(3);
    }
    cluster.awaitResult(client.deleteAsync("order/20"));
    restartNodes();
    cluster.awaitResult(client.putAsync("order/0", "paid"));

    assertThat(readChanges(FeedOptions.from(cursor).prefix("order/0")))
        .map(Change::valueAsString)
        .containsExactly("paid");
    assertThat(readChanges(FeedOptions.from(cursor).prefix("order/2")))
        .filteredOn(change -> !change.isSnapshot())
        .map(Change::key)
        .containsExactly("order/20");
  }

  @Test
  void keepsIdsOfSurvivingRowsAndReusesNoLostIdInForcedRecovery() {
    putOrders(3);
    List<String> survivingIds = readIds(FeedOptions.fromEarliest());
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode survivor = evictPrimary();
    putOrders(3);
    List<String> shippedIds = readIds(FeedOptions.fromEarliest());
    FeedCursor cursor = resolveStart(FeedOptions.fromLatest());
    recoverFrom(survivor);

    assertExpired(FeedOptions.from(cursor));
    assertThat(readIds(snapshot)).isEqualTo(survivingIds);
    putOrders(3);
    assertThat(readIds(snapshot)).hasSize(3).doesNotContainAnyElementsOf(shippedIds);
  }

  @Test
  void repeatsRowsAfterForcedRecoveryOnlyForCursorWhoseRecordWasLost() {
    putOrders(3);
    FeedCursor keptCursor = resolveStart(FeedOptions.fromLatest());
    restartNodes();
    cluster.awaitResult(client.putAsync("order/1", "paid"));
    FeedCursor lastKeptCursor = resolveStart(FeedOptions.fromLatest());
    cluster.awaitHealthy();
    SimulatedNode survivor = evictPrimary();
    cluster.awaitResult(client.putAsync("order/2", "lost"));
    FeedCursor lostCursor = resolveStart(FeedOptions.fromLatest());
    recoverFrom(survivor);
    cluster.awaitResult(client.putAsync("order/3", "new"));

    assertExpired(FeedOptions.from(keptCursor));
    assertThat(readKeysAfterExpiry(keptCursor)).containsExactly("", "order/1", "order/3");
    assertThat(readKeysAfterExpiry(lastKeptCursor)).containsExactly("", "order/3");
    assertThat(readKeysAfterExpiry(lostCursor))
        .containsExactly("", "order/0", "order/1", "order/2", "order/3");

    // The second recovery keeps a later position than the record that the first one lost.
    cluster.awaitHealthy();
    recoverFrom(evictPrimary());
    assertThat(readKeysAfterExpiry(lastKeptCursor)).containsExactly("", "order/3");
    assertThat(readKeysAfterExpiry(lostCursor)).hasSize(5);
  }

  /** The repair of docs/feed.md. */
  @Test
  void repairsCopyThatAppliedLostChangesAfterItsSavedCursor() {
    putOrders(3);
    FeedCursor savedCursor = resolveStart(FeedOptions.fromLatest());
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode survivor = evictPrimary();
    cluster.awaitResult(client.putAsync("order/0", "lost"));
    cluster.awaitResult(client.deleteAsync("order/1"));
    Map<String, String> copy = new HashMap<>();
    applyChanges(copy, FeedOptions.fromSnapshot());
    recoverFrom(survivor);
    cluster.awaitResult(client.deleteAsync("order/2"));
    cluster.awaitResult(client.putAsync("order/3", "paid"));

    applyChanges(copy, FeedOptions.from(savedCursor).snapshotIfExpired());

    assertThat(copy).isEqualTo(Map.of("order/0", "new", "order/1", "new", "order/3", "paid"));
  }

  private void applyChanges(Map<String, String> copy, FeedOptions options) {
    for (Change change : readChanges(options)) {
      if (change.kind() == Change.Kind.HISTORY_GAP) {
        copy.clear();
        applyChanges(copy, FeedOptions.fromSnapshot().partitions(List.of(change.partition())));
      } else if (change.kind() == Change.Kind.PUT) {
        copy.put(change.key(), change.valueAsString());
      } else {
        copy.remove(change.key());
      }
    }
  }

  @Test
  void runsConsumerWhileOtherLocksWaitForLostLeases() {
    ConsumerOptions options =
        ConsumerOptions.of(snapshot.snapshotIfExpired()).ttl(Duration.ofHours(1));
    putOrders(2);
    FeedConsumer earlier =
        cluster.awaitResult(new Consumers(client).openInstanceAsync("billing", options));
    assertThat(cluster.awaitResult(earlier.pollAsync(POLL_TIMEOUT))).hasSize(2);
    cluster.runFor(Duration.ofSeconds(2));
    recoverFrom(evictPrimary(), /* holdersStopped= */ false);
    cluster.awaitHealthy();

    FeedConsumer later =
        cluster.awaitResult(
            new Consumers(cluster.connectClient().getApi()).openInstanceAsync("billing", options));
    assertThat(cluster.awaitResult(later.pollAsync(POLL_TIMEOUT))).isNotEmpty();

    assertCode(client.acquireLockAsync("lock"), TenureException.Code.UNAVAILABLE);
    earlier.acknowledge();
    assertCode(earlier.commitAsync(), TenureException.Code.STALE_TOKEN);
    assertThat(cluster.awaitResult(earlier.pollAsync(POLL_TIMEOUT))).isEmpty();
    assertThat(earlier.getPartitions()).isEmpty();
  }

  @Test
  void refusesLostConsumerForClientWhoseMapPredatesTheRecovery() {
    TenureClient idleClient = cluster.connectClient().getApi();
    SimulatedNode survivor = evictPrimary();
    ConsumerOptions options = ConsumerOptions.of(FeedOptions.fromLatest());
    cluster.awaitResult(new Consumers(client).openInstanceAsync("billing", options));
    recoverFrom(survivor);
    putOrders(1);
    assertThat(cluster.getPrimary(0)).isEqualTo(survivor);

    assertCode(
        new Consumers(idleClient).openInstanceAsync("billing", options),
        TenureException.Code.CURSOR_EXPIRED);
  }

  /** The empty key is that of the gap. */
  private List<String> readKeysAfterExpiry(FeedCursor cursor) {
    return readChanges(FeedOptions.from(cursor).snapshotIfExpired()).stream()
        .map(Change::key)
        .toList();
  }

  private List<String> readIds(FeedOptions options) {
    return readChanges(options).stream().map(Change::id).toList();
  }

  private void restartNodes() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private SimulatedNode evictPrimary() {
    SimulatedNode primary = cluster.getPrimary(0);
    primary.kill();
    cluster.runUntil(() -> cluster.getConfig(0).inSync().size() == 2);
    return primary;
  }

  private void recoverFrom(SimulatedNode survivor) {
    recoverFrom(survivor, /* holdersStopped= */ true);
  }

  private void recoverFrom(SimulatedNode survivor, boolean holdersStopped) {
    List<SimulatedNode> lostNodes =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    lostNodes.forEach(SimulatedNode::kill);
    lostNodes.forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.awaitResult(cluster.getOperator().recoverPartition(0, holdersStopped));
  }
}
