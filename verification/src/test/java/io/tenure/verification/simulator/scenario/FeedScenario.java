package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One partition with a short retention, and a client. */
abstract class FeedScenario {
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  final SimulatedCluster cluster;
  final TenureClient client;

  FeedScenario() {
    this(ClusterMode.MAX_FEATURE_LEVEL);
  }

  FeedScenario(int featureLevel) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.featureLevel = featureLevel;
              spec.nodeSettings.retention = Duration.ofSeconds(60);
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
              spec.nodeSettings.diskReserveBytes = 2 << 20;
              spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
            });
    client = cluster.connectClient().getApi();
  }

  /** Puts {@code order/0} and the following keys, one record each, and returns them. */
  List<String> putOrders(int keyCount) {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> "order/" + index).toList();
    keys.stream().map(key -> client.putAsync(key, "new")).toList().forEach(cluster::awaitResult);
    return keys;
  }

  FeedCursor resolveStart(FeedOptions options) {
    try (FeedReader reader = cluster.awaitResult(client.openFeedAsync(options))) {
      return FeedCursor.parse(reader.cursor().toString());
    }
  }

  List<Change> readChanges(FeedOptions options) {
    List<Change> changes = new ArrayList<>();
    try (FeedReader reader = cluster.awaitResult(client.openFeedAsync(options.untilCaughtUp()))) {
      cluster.awaitResult(drainReader(reader, changes));
    }
    return changes;
  }

  void assertExpired(FeedOptions options) {
    List<Change> changes = new ArrayList<>();
    assertCode(
        client
            .openFeedAsync(options.untilCaughtUp())
            .thenCompose(reader -> drainReader(reader, changes)),
        TenureException.Code.CURSOR_EXPIRED);
    assertThat(changes).isEmpty();
  }

  Throwable awaitFailure(CompletableFuture<?> call) {
    cluster.runUntil(call::isDone);
    // An assertion on the future would print its value, and iterating a reader blocks.
    assertThat(call.isCompletedExceptionally()).as("the call failed").isTrue();
    return call.exceptionNow();
  }

  void assertCode(CompletableFuture<?> call, TenureException.Code expectedCode) {
    assertThat(awaitFailure(call))
        .isInstanceOfSatisfying(
            TenureException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  /** Lets every replica delete the records that are committed by now, and its floor pass them. */
  void expireHistory() {
    long lastIndex = cluster.getCommittedLog(0).getLastIndex();
    cluster.runUntil(
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node ->
                        node.getFirstRetainedIndex(0) > lastIndex
                            && (!node.hasLevel3()
                                || node.getState(0).getHistoryFloor() > lastIndex)),
        Duration.ofMinutes(5));
  }

  static CompletableFuture<Boolean> drainReader(FeedReader reader, List<Change> changes) {
    return reader
        .pollAsync(POLL_TIMEOUT)
        .thenCompose(
            batch -> {
              batch.ifPresent(present -> changes.addAll(present.changes()));
              return reader.isFinished()
                  ? CompletableFuture.completedFuture(true)
                  : drainReader(reader, changes);
            });
  }
}
