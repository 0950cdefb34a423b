package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Consumers whose cursors the application stores. */
class ApplicationCursorsTest extends FeedScenario {
  private final List<Long> assignedTokens = new ArrayList<>();
  private final Map<Integer, FeedCursor> storedCursors = new HashMap<>();

  @Test
  void followsStoredCursorWhenCommitOutcomeIsUnknown() {
    putOrders(3);
    FeedConsumer consumer = openInstance();

    assertThat(pollKeys(consumer)).containsExactly("order/0");
    storeCursors(consumer);
    assertThat(pollKeys(consumer)).as("keys before the assignment").isEmpty();
    assertThat(pollKeys(consumer)).as("after a commit").containsExactly("order/1");
    assertThat(pollKeys(consumer)).as("keys before the assignment").isEmpty();
    assertThat(pollKeys(consumer)).as("after a rollback").containsExactly("order/1");
  }

  @Test
  void fencesDelayedCommitBeforeRepeatingItsChanges() {
    putOrders(1);
    FeedConsumer consumer = openInstance();
    assertThat(pollKeys(consumer)).containsExactly("order/0");

    assertTokenRisesBeforeFirstOrder(consumer);
  }

  @Test
  void fencesDelayedCommitOfIdleCursor() {
    FeedConsumer consumer = openInstance();
    assertThat(pollKeys(consumer)).isEmpty();
    assertThat(consumer.getCursorsToStore()).isNotEmpty();
    putOrders(1);

    assertTokenRisesBeforeFirstOrder(consumer);
  }

  private void assertTokenRisesBeforeFirstOrder(FeedConsumer consumer) {
    long delayedToken = assignedTokens.getLast();
    List<String> keys = pollKeys(consumer);
    assertThat(keys.isEmpty() ? pollKeys(consumer) : keys).containsExactly("order/0");
    assertThat(assignedTokens.getLast()).isGreaterThan(delayedToken);
  }

  @Test
  void prefersOlderStoredCursorAndRaisesToken() {
    putOrders(3);
    FeedConsumer first = openInstance();
    assertThat(pollKeys(first)).containsExactly("order/0");
    storeCursors(first);
    first.acknowledge();
    Map<Integer, FeedCursor> backup = Map.copyOf(storedCursors);
    assertThat(pollKeys(first)).containsExactly("order/1");
    storeCursors(first);
    first.acknowledge();
    cluster.awaitResult(first.closeAsync().thenApply(_ -> true));

    storedCursors.putAll(backup);

    assertThat(pollKeys(openInstance())).containsExactly("order/1");
    assertThat(assignedTokens).hasSize(2).isSorted().doesNotHaveDuplicates();
  }

  private FeedConsumer openInstance() {
    ConsumerOptions options =
        ConsumerOptions.of(FeedOptions.fromEarliest().prefix("order/"))
            .maxBatchChanges(1)
            .applicationCursors(
                shard -> {
                  assignedTokens.add(shard.fencingToken());
                  return Optional.ofNullable(storedCursors.get(shard.index()));
                });
    FeedConsumer consumer =
        cluster.awaitResult(new Consumers(client).openInstanceAsync("mirror", options));
    assertThat(pollKeys(consumer)).as("keys before the assignment").isEmpty();
    return consumer;
  }

  private List<String> pollKeys(FeedConsumer consumer) {
    return cluster.awaitResult(consumer.pollAsync(POLL_TIMEOUT)).stream().map(Change::key).toList();
  }

  private void storeCursors(FeedConsumer consumer) {
    consumer
        .getCursorsToStore()
        .forEach((shard, cursor) -> storedCursors.put(shard.index(), cursor));
  }
}
