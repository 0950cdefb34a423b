package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.invariant.MirrorEqualsScan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R15's clauses on starts, filters, snapshots and ids, and the lag of a cursor. */
class FeedRulesTest extends FeedScenario {
  private static final String GAP_KEY = "";

  private final FeedOptions snapshot = FeedOptions.fromSnapshot().prefix("order/");

  @Test
  void deliversRemovalsOfRowsThatWereAppliedButNotSaved() {
    putOrders(10);
    Lock lock = cluster.awaitResult(client.acquireLockAsync("order/lock"));
    MirrorEqualsScan mirror =
        new MirrorEqualsScan(cluster, snapshot, MirrorEqualsScan.Policy.APPLY_ALL);
    FeedOptions resumed = FeedOptions.from(resolveStart(snapshot)).prefix("order/");
    List<Change> rows = readChanges(resumed);
    assertThat(rows).hasSize(11);
    rows.forEach(mirror::applyChange);

    cluster.awaitResult(client.deleteAsync("order/3"));
    cluster.awaitResult(lock.releaseAsync());

    Runnable comparison = mirror.beginCatchUp();
    readChanges(resumed).forEach(mirror::applyChange);
    comparison.run();
    cluster.throwReportedFailure();
  }

  @Test
  void givesSnapshotRowTheIdOfTheChangeThatWroteIt() {
    cluster.awaitResult(
        client.transaction().put("order/{1}b", "").put("order/{1}a", "").commitAsync());
    cluster.awaitResult(client.acquireLockAsync("order/{1}a"));
    List<String> changeIds =
        readChanges(FeedOptions.fromEarliest().prefix("order/")).stream().map(Change::id).toList();

    assertThat(changeIds).hasSize(3).doesNotHaveDuplicates();
    assertThat(readChanges(snapshot))
        .map(Change::id)
        .containsExactlyInAnyOrderElementsOf(changeIds);
  }

  @Test
  void expiresStartThatWasSavedBeforeAnyChange() {
    FeedCursor earliestStart = resolveStart(FeedOptions.fromEarliest());
    FeedCursor snapshotStart = resolveStart(FeedOptions.fromSnapshot());
    putOrders(10);
    expireHistory();

    assertExpired(FeedOptions.from(earliestStart));
    assertExpired(FeedOptions.from(snapshotStart));
    assertThat(readChanges(snapshot)).hasSize(10);
  }

  @Test
  void resumesOnlyWithTheSameOrNarrowerFilter() {
    FeedOptions resumed =
        FeedOptions.from(
            resolveStart(
                FeedOptions.fromLatest()
                    .prefix("order/")
                    .kinds(Change.Kind.PUT, Change.Kind.DELETE)));
    putOrders(3);
    FeedOptions puts = resumed.kinds(Change.Kind.PUT);

    for (FeedOptions wider :
        List.of(puts, puts.prefix("order"), puts.prefix("parcel/"), resumed.prefix("order/"))) {
      assertThat(awaitFailure(client.openFeedAsync(wider)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll(
              "prefix 'order/' and kinds put,delete", "'%s'".formatted(wider.getPrefix()));
    }
    assertThat(readChanges(puts.prefix("order/1"))).map(Change::key).containsExactly("order/1");
    FeedOptions narrowed =
        FeedOptions.from(resolveStart(puts.prefix("order/1"))).kinds(Change.Kind.PUT);
    assertThat(awaitFailure(client.openFeedAsync(narrowed.prefix("order/"))))
        .isInstanceOf(IllegalArgumentException.class);
    expireHistory();
    assertExpired(resumed);
  }

  @Test
  void resumesCursorAfterRestartOfEveryReplica() {
    FeedCursor earlier = resolveStart(FeedOptions.fromLatest());
    putOrders(2);
    FeedCursor later = resolveStart(FeedOptions.fromLatest());
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    long version = cluster.awaitResult(client.putAsync("last", ""));
    assertThat(version).isGreaterThan(1L << 31);

    assertThat(readChanges(FeedOptions.from(earlier)))
        .map(Change::key)
        .containsExactly("order/0", "order/1", "last");
    assertThat(readChanges(FeedOptions.from(later))).map(Change::key).containsExactly("last");
    assertThat(measureLag(later))
        .extracting(FeedLag::recordCount, FeedLag::expiredPartitionCount)
        .containsExactly(2L, 0);
  }

  @Test
  void reportsExpiryOnlyWhenNoReplicaHasTheHistory() {
    FeedCursor cursor = resolveStart(FeedOptions.fromLatest());
    for (int i = 0; i < 200; i++) {
      cluster.awaitResult(client.putAsync("order/" + i, new byte[2_000]));
    }
    SimulatedNode primary = cluster.getPrimary(0);
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    cluster.runFor(Duration.ofSeconds(3));
    // Without managers, the full node cannot hand over.
    cluster.getManagers().forEach(manager -> manager.pause());
    primary.setFreeBytes(1 << 20);
    cluster.runUntil(() -> primary.getFirstRetainedIndex(0) > 100);
    assertThat(cluster.getPrimary(0)).isEqualTo(primary);

    FeedLag lag = measureLag(cursor);
    assertThat(lag).isEqualTo(new FeedLag(200, lag.age(), Duration.ofSeconds(60), 0, 0));
    assertThat(lag.isAtRisk()).isFalse();

    secondaries.forEach(cluster::isolateHost);
    assertThat(measureLag(cursor))
        .extracting(FeedLag::expiredPartitionCount, FeedLag::unavailablePartitionCount)
        .containsExactly(0, 1);

    cluster.healNetwork();
    expireHistory();
    assertThat(measureLag(cursor).expiredPartitionCount()).isOne();
  }

  @Test
  void warnsAtHalfOfARetentionOfFiveSeconds() {
    cluster.getSpec().nodeSettings.retention = Duration.ofSeconds(5);
    FeedCursor cursor = resolveStart(FeedOptions.fromLatest());
    long startNanos = cluster.getNanos();
    FeedLag lag;
    do {
      putOrders(1);
      cluster.runFor(Duration.ofMillis(50));
      lag = measureLag(cursor);
    } while (new ConsumerStatus("billing", "", snapshot.getKinds(), List.of(), cursor, lag)
        .findWarning()
        .isEmpty());

    assertThat(lag.expiredPartitionCount()).isZero();
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos))
        .isBetween(Duration.ofMillis(2_450), Duration.ofMillis(2_700));
  }

  @Test
  void countsUnfinishedSnapshotAsLag() {
    putOrders(10);
    FeedReader reader = cluster.awaitResult(client.openFeedAsync(snapshot.untilCaughtUp()));
    assertThat(measureLag(reader.cursor()))
        .extracting(FeedLag::recordCount, FeedLag::snapshotPartitionCount)
        .containsExactly(1L, 1);

    while (!reader.isFinished()) {
      cluster.awaitResult(reader.pollAsync(POLL_TIMEOUT));
    }
    assertThat(measureLag(reader.cursor()))
        .extracting(FeedLag::recordCount, FeedLag::snapshotPartitionCount)
        .containsExactly(0L, 0);
  }

  private FeedLag measureLag(FeedCursor cursor) {
    return cluster.awaitResult(client.measureLagAsync(List.of(cursor))).getFirst();
  }

  @Test
  void repeatsNoRowWhenASnapshotExpiresTwice() {
    putOrders(10);
    FeedOptions options = resumeAfter(snapshot, 6);
    cluster.awaitResult(client.putAsync("order/1", "paid"));
    cluster.awaitResult(client.putAsync("order/3", "paid"));
    expireHistory();
    options = resumeAfter(options, 2);
    cluster.awaitResult(client.putAsync("order/0", "paid"));
    expireHistory();

    assertThat(readChanges(options))
        .map(Change::key)
        .containsExactly(GAP_KEY, "order/0", "order/3", "order/6", "order/7", "order/8", "order/9");
  }

  @Test
  void repeatsNoRowWhenACursorInsideATransactionExpires() {
    FeedCursor start = resolveStart(FeedOptions.fromLatest().prefix("order/"));
    Transaction transaction = client.transaction();
    List.of("d", "a", "e", "b", "c").forEach(name -> transaction.put("order/{1}" + name, ""));
    cluster.awaitResult(transaction.commitAsync());
    FeedOptions options = resumeAfter(resumeAfter(FeedOptions.from(start).prefix("order/"), 2), 1);
    cluster.awaitResult(client.putAsync("order/{1}d", "paid"));
    expireHistory();

    assertThat(readChanges(options))
        .map(Change::key)
        .containsExactly(GAP_KEY, "order/{1}b", "order/{1}c", "order/{1}d");
    assertThat(readChanges(resumeAfter(options, 2)))
        .map(Change::key)
        .containsExactly("order/{1}c", "order/{1}d");
  }

  @Test
  void reportsGapUntilACursorHasPassedIt() {
    putOrders(2);
    FeedOptions options =
        FeedOptions.from(resolveStart(FeedOptions.fromLatest().prefix("order/")))
            .prefix("order/")
            .snapshotIfExpired();
    cluster.awaitResult(client.deleteAsync("order/0"));
    expireHistory();

    assertThat(readChanges(resumeAfter(options, 0)))
        .extracting(Change::kind, Change::partition, Change::isSnapshot)
        .containsExactly(tuple(Change.Kind.HISTORY_GAP, 0, false));
    assertThat(readChanges(options.kinds(Change.Kind.PUT))).isEmpty();
    assertThatThrownBy(() -> options.kinds(Change.Kind.PUT, Change.Kind.HISTORY_GAP))
        .hasMessageContaining("add delete");
    assertThat(readChanges(options.kinds(Change.Kind.DELETE))).hasSize(1);

    FeedOptions afterGap = resumeAfter(options, 1);
    cluster.awaitResult(client.deleteAsync("order/1"));
    assertThat(readChanges(afterGap))
        .extracting(Change::kind, Change::key)
        .containsExactly(tuple(Change.Kind.DELETE, "order/1"));
  }

  /** Returns the options that continue after {@code changeCount} changes. */
  private FeedOptions resumeAfter(FeedOptions options, int changeCount) {
    try (FeedReader reader = cluster.awaitResult(client.openFeedAsync(options))) {
      FeedBatch batch = null;
      int remainingCount = changeCount;
      while (batch == null || batch.changes().size() < Math.max(1, remainingCount)) {
        remainingCount -= batch == null ? 0 : batch.changes().size();
        batch = cluster.awaitResult(reader.pollAsync(POLL_TIMEOUT)).orElseThrow();
      }
      return FeedOptions.from(FeedCursor.parse(batch.cursorAfter(remainingCount).toString()))
          .prefix("order/")
          .snapshotIfExpired();
    }
  }

  @Test
  void replacesExpiredHistoryByRowsAfterTheCursor() {
    putOrders(3);
    FeedCursor cursor = resolveStart(FeedOptions.fromLatest().prefix("order/"));
    List.of("order/1", "order/3", "order/4")
        .forEach(key -> cluster.awaitResult(client.putAsync(key, "paid")));
    expireHistory();
    FeedOptions options = FeedOptions.from(cursor).prefix("order/");
    assertExpired(options);

    assertThat(readChanges(options.snapshotIfExpired()))
        .map(Change::key)
        .containsExactly(GAP_KEY, "order/1", "order/3", "order/4");
    FeedCursor saved = resumeAfter(options.snapshotIfExpired(), 2).getCursor().orElseThrow();
    assertThat(readChanges(FeedOptions.from(saved).prefix("order/")))
        .map(Change::key)
        .containsExactly("order/3", "order/4");
  }
}
