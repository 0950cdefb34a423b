package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A watch advances on a quiet partition, and beside watches that nobody reads. */
class WatchProgressTest extends GatewayScenario {
  @Test
  void advancesItsCursorPastASingleOtherWriteWithinAboutAMinute() {
    FeedReader watch = openWatch("job");
    FeedCursor start = watch.cursor();
    putValue("other", "value");

    FeedBatch batch = cluster.awaitResult(watch.pollAsync(ofSeconds(65))).orElseThrow();
    assertThat(start.hasReached(batch.cursor())).isFalse();
  }

  @Test
  void deliversToPollsWithoutATimeoutWhileUnreadWatchesFillTheSharedLimit() {
    FeedReader watch = openWatch("job");
    for (int index = 0; index < 40; index++) {
      openWatch("large");
    }
    for (int index = 0; index < 3; index++) {
      cluster.awaitResult(directClient.putAsync("large", new byte[900_000]));
      cluster.runFor(ofSeconds(1));
    }
    putValue("job", "value");

    Optional<FeedBatch> batch = Optional.empty();
    for (int round = 0; round < 500 && batch.isEmpty(); round++) {
      cluster.runFor(ofMillis(10));
      batch = cluster.awaitResult(watch.pollAsync(Duration.ZERO));
    }
    assertThat(batch.orElseThrow().changes()).hasSize(1);
  }

  /** Returns a watch whose first batch has been taken. */
  private FeedReader openWatch(String key) {
    FeedReader watch = cluster.awaitResult(directClient.watchAsync(WatchOptions.key(key)));
    assertThat(cluster.awaitResult(watch.pollAsync(ofSeconds(2)))).isPresent();
    return watch;
  }
}
