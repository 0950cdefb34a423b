package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R23: the deletion of records without changes expires no cursor. */
class IdleCursorTest extends FeedScenario {
  @Test
  void resumesAfterThreeRetentions() {
    FeedCursor cursor = saveCursorAfterPuts();
    cluster.runFor(ofSeconds(200));
    assertNextRecordIsDeleted();

    assertThat(readKeys(cursor)).isEmpty();
    assertResumes(cursor);
  }

  @Test
  void resumesOnRebuiltReplicas() {
    FeedCursor cursor = saveCursorAfterPuts();
    expireHistory();
    for (SimulatedNode node : cluster.getSecondaries(0)) {
      node.kill();
      node.wipeDisk();
      node.start();
      cluster.runFor(ofSeconds(2));
      cluster.awaitHealthy();
    }
    cluster.getPrimary(0).kill();

    assertResumes(cursor);
  }

  @Test
  void resumesAfterRecoveryHasSkippedIndexes() {
    FeedCursor cursor = saveCursorAfterPuts();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(200));
    assertNextRecordIsDeleted();

    assertResumes(cursor);
  }

  @Test
  void resumesWatch() {
    putOrders(3);
    WatchOptions options = WatchOptions.key("job");
    FeedCursor cursor;
    try (FeedReader watch = cluster.awaitResult(client.watchAsync(options))) {
      cluster.awaitResult(watch.pollAsync(POLL_TIMEOUT));
      cursor = FeedCursor.parse(watch.cursor().toString());
    }
    cluster.runFor(ofSeconds(200));
    cluster.awaitResult(client.putAsync("job", "late"));

    try (FeedReader watch = cluster.awaitResult(client.watchAsync(options.resumeAfter(cursor)))) {
      List<Change> changes = List.of();
      while (changes.isEmpty()) {
        changes = cluster.awaitResult(watch.pollAsync(POLL_TIMEOUT)).orElseThrow().changes();
      }
      assertThat(changes).map(Change::valueAsString).containsExactly("late");
    }
  }

  @Test
  void expiresCursorThatHasMissedOneChange() {
    FeedCursor cursor = saveCursorAfterPuts();
    cluster.runFor(ofSeconds(100));
    putOrders(1);
    cluster.runFor(ofSeconds(200));

    assertExpired(FeedOptions.from(cursor));
    assertThat(measureLag(cursor).expiredPartitionCount()).isEqualTo(1);
  }

  private FeedCursor saveCursorAfterPuts() {
    putOrders(3);
    return resolveStart(FeedOptions.fromLatest());
  }

  private void assertNextRecordIsDeleted() {
    long lastIndex = cluster.getCommittedLog(0).getLastIndex();
    assertThat(cluster.getNodes()).allMatch(node -> node.getFirstRetainedIndex(0) > lastIndex);
  }

  private void assertResumes(FeedCursor cursor) {
    cluster.awaitResult(client.putAsync("late", "new"));
    assertThat(readKeys(cursor)).containsExactly("late");
    FeedLag lag = measureLag(cursor);
    assertThat(lag.expiredPartitionCount()).isZero();
    assertThat(lag.unavailablePartitionCount()).isZero();
    assertThat(lag.recordCount()).isPositive();
  }

  private List<String> readKeys(FeedCursor cursor) {
    List<Change> changes = new ArrayList<>();
    CompletableFuture<Boolean> read =
        client
            .openFeedAsync(FeedOptions.from(cursor).untilCaughtUp())
            .thenCompose(
                reader -> drainReader(reader, changes).whenComplete((_, _) -> reader.close()));
    cluster.runUntil(read::isDone);
    assertThat(read).isCompletedWithValue(true);
    return changes.stream().map(Change::key).toList();
  }

  private FeedLag measureLag(FeedCursor cursor) {
    return cluster.awaitResult(client.measureLagAsync(List.of(cursor))).getFirst();
  }
}
