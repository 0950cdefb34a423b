package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.core.Counters;
import io.tenure.core.manager.health.HealthState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that lacks history keeps trying to copy it. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class HistoryRepairTest extends HistoryScenario {
  HistoryRepairTest(int featureLevel) {
    super(featureLevel);
  }

  @Test
  void copiesHistoryThatWasDeletedAboveReserve() {
    setFreeBytes(RESERVE_BYTES * 3 / 2);
    assertThat(secondary.getFirstRetainedIndex(0)).isGreaterThan(150);

    setFreeBytes(1L << 40);

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
  }

  @Test
  void continuesCopyWhenSpaceReturnsInSteps() {
    setFreeBytes(RESERVE_BYTES / 2);
    setFreeBytes(2 * RESERVE_BYTES + (8 << 20));
    assertThat(secondary.getFirstRetainedIndex(0)).isBetween(100L, 190L);
    long chunkCount = cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getCount(Counters.Event.HISTORY_CHUNKS_COPIED)).isEqualTo(chunkCount);
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);

    setFreeBytes(1L << 40);

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
  }

  @Test
  void reportsMissingHistoryUntilItIsCopied() {
    setFreeBytes(RESERVE_BYTES * 3 / 2);
    FrameRules.Rule rule = holdHistoryRequests();
    setFreeBytes(1L << 40);
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(getHealth().cause()).isEqualTo("feed history is missing on " + secondary.getName());

    rule.remove();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));

    assertThat(secondary.getFirstRetainedIndex(0)).isOne();
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void delaysEarliestStartUntilNodeWithLastCopyReturns() {
    stopNodeWithLastCopy();
    cluster.runFor(Duration.ofSeconds(2));
    CompletableFuture<FeedReader> opening =
        cluster.connectClient().getApi().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(opening.isDone()).isFalse();

    primary.start();

    cluster.awaitResult(opening).close();
  }

  @Test
  void startsFromEarliestBesideStoppedNodeIfHistoryWasDeleted() {
    cluster.getSpec().nodeSettings.retention = Duration.ofSeconds(60);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMinutes(5));
    assertThat(primary.getFirstRetainedIndex(0)).isGreaterThan(1);
    secondary.kill();
    cluster.runFor(Duration.ofSeconds(2));

    CompletableFuture<FeedReader> opening =
        cluster.connectClient().getApi().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(opening.isDone()).isTrue();
    cluster.awaitResult(opening).close();
  }

  private void setFreeBytes(long freeBytes) {
    secondary.setFreeBytes(freeBytes);
    cluster.runFor(SETTLE_TIME);
  }
}
