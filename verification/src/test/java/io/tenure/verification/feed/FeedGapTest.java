package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureException;
import io.tenure.client.internal.feed.PositionCursor;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R7: cursors cross the indexes that a recovery skips, unless it lost their last record. */
class FeedGapTest {
  private static final long GAP_INDEX_COUNT = 1L << 32;

  private final FakeCluster cluster = new FakeCluster(1, 1);

  @Test
  void resumesEveryCursorAcrossGapsAndCountsOnlyRecords() {
    FeedConsumer live = cluster.startConsumer(FeedOptions.fromEarliest());
    for (int epoch = 2; epoch <= 3; epoch++) {
      commitTransactions(2);
      cluster.startEpoch(0, epoch, GAP_INDEX_COUNT);
      cluster.runForMillis(200);
    }
    commitTransactions(1);
    FeedConsumer backlogged = resumeReader(FeedOptions.fromEarliest());
    List<String> positions = cluster.getChangePositions(_ -> true);
    assertThat(live.getChangePositions()).hasSize(10).isEqualTo(positions);

    int earlierCount = 0;
    for (FeedBatch batch : backlogged.batches) {
      for (int count = 0; count <= batch.changes().size(); count++) {
        FeedConsumer resumed = resumeReader(FeedOptions.from(batch.cursorAfter(count)));
        assertThat(resumed.failure).isNull();
        assertThat(resumed.getChangePositions())
            .isEqualTo(positions.subList(earlierCount + count, positions.size()));
      }
      earlierCount += batch.changes().size();
    }
    assertThat(earlierCount).isEqualTo(positions.size());
    assertThat(measureLag(backlogged.batches.getFirst().cursorAfter(0)).recordCount()).isEqualTo(7);
  }

  @Test
  void refusesCursorWhoseIndexLiesInGap() {
    commitTransactions(5);
    FeedCursor cursor = getLatestCursor();
    cluster.rollBackLog(0, 3);
    cluster.startEpoch(0, 2, GAP_INDEX_COUNT);
    commitTransactions(1);

    assertExpired(resumeReader(FeedOptions.from(cursor)));
    assertThat(measureLag(cursor).expiredPartitionCount()).isOne();
  }

  @Test
  void refusesCursorWhoseIndexHasRecordOfAnotherEpoch() {
    commitTransactions(2);
    cluster.startEpoch(0, 2, 0);
    commitTransactions(1);
    FeedCursor latest = getLatestCursor();
    FeedCursor insideLostRecord =
        resumeReader(FeedOptions.fromEarliest()).batches.getFirst().cursorAfter(5);
    cluster.rollBackLog(0, 2);
    commitTransactions(3);
    cluster.startEpoch(0, 3, GAP_INDEX_COUNT);

    assertExpired(resumeReader(FeedOptions.from(latest)));
    assertExpired(resumeReader(FeedOptions.from(insideLostRecord)));
    assertThat(measureLag(latest).expiredPartitionCount()).isOne();
    assertThat(measureLag(insideLostRecord).expiredPartitionCount()).isOne();
  }

  @Test
  void expiresLowerBoundOfCursorsIfOneMayBeLost() {
    FeedCursor oldest = getLatestCursor();
    commitTransactions(2);
    FeedCursor kept = getLatestCursor();
    commitTransactions(3);
    FeedCursor lost = getLatestCursor();
    assertThat(countExpiredInLowerBound(oldest, kept, lost)).isZero();
    cluster.rollBackLog(0, 3);
    cluster.startEpoch(0, 2, GAP_INDEX_COUNT);

    assertThat(measureLag(kept).expiredPartitionCount()).isZero();
    assertThat(countExpiredInLowerBound(kept, lost)).isOne();
    assertThat(countExpiredInLowerBound(oldest, lost)).isOne();
    assertThat(countExpiredInLowerBound(getLatestCursor())).isZero();
  }

  @Test
  void refusesReaderThatWaitsAheadOfReplicaWhenGapCommits() {
    commitTransactions(5);
    FeedCursor cursor = getLatestCursor();
    cluster.rollBackLog(0, 3);
    FeedConsumer waiting = resumeReader(FeedOptions.from(cursor));
    assertThat(waiting.failure).isNull();
    cluster.startEpoch(0, 2, GAP_INDEX_COUNT);
    commitTransactions(1);
    cluster.runForMillis(500);

    assertExpired(waiting);
  }

  private void commitTransactions(int count) {
    IntStream.range(0, count)
        .forEach(
            _ ->
                cluster.commitRecord(
                    0, List.of(cluster.createPut("a", 1), cluster.createPut("b", 1))));
  }

  private FeedCursor getLatestCursor() {
    try (FeedReader reader = cluster.startConsumer(FeedOptions.fromLatest()).reader) {
      return FeedCursor.parse(reader.cursor().toString());
    }
  }

  private FeedConsumer resumeReader(FeedOptions options) {
    FeedConsumer consumer = cluster.startConsumer(options);
    cluster.runForMillis(200);
    return consumer;
  }

  private FeedLag measureLag(FeedCursor cursor) {
    return cluster.await(cluster.connectClient().measureLagAsync(List.of(cursor))).getFirst();
  }

  private int countExpiredInLowerBound(FeedCursor... cursors) {
    return measureLag(PositionCursor.computeLowerBound(List.of(cursors))).expiredPartitionCount();
  }

  private static void assertExpired(FeedConsumer consumer) {
    assertThat(consumer.changes).isEmpty();
    assertThat(consumer.failure)
        .isInstanceOfSatisfying(
            TenureException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(TenureException.Code.CURSOR_EXPIRED));
  }
}
