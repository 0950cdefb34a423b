package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.PartitionHealth;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One partition on three of four nodes, whose history is too long to be replayed to a learner. */
abstract class HistoryScenario {
  static final Duration SETTLE_TIME = Duration.ofSeconds(10);
  static final long RESERVE_BYTES = 64 << 20;
  static final long AMPLE_BYTES = 1L << 40;
  static final String FIRST_KEY = "order/1";

  final SimulatedCluster cluster;
  final TenureClient client;
  final SimulatedNode primary;
  final List<SimulatedNode> secondaries;
  final SimulatedNode secondary;
  final SimulatedNode spare;

  /** Precedes the put of {@link #FIRST_KEY}. */
  final FeedCursor firstCursor;

  HistoryScenario(int featureLevel) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeCount = 4;
              spec.featureLevel = featureLevel;
              spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
              spec.nodeSettings.journalSegmentBytes = 1 << 20;
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
              spec.managerSettings.rebuildDelay = Duration.ofSeconds(20);
              spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
            });
    client = cluster.connectClient().getApi();
    primary = cluster.getPrimary(0);
    secondaries = cluster.getSecondaries(0);
    secondary = secondaries.getFirst();
    spare =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(primary) && !secondaries.contains(node))
            .findFirst()
            .orElseThrow();
    try (FeedReader reader =
        cluster.awaitResult(client.openFeedAsync(FeedOptions.fromLatest().prefix("order/")))) {
      firstCursor = reader.cursor();
    }
    cluster.awaitResult(client.putAsync(FIRST_KEY, "packed"));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 200; index++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync("key", value));
    }
    cluster.runFor(SETTLE_TIME);
  }

  /** Rebuilds both secondaries without their history, and stops the primary. */
  void stopNodeWithLastCopy() {
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(secondaries);
    primary.losePower();
    rule.remove();
  }

  void replaceNodeWithLastCopy() {
    stopNodeWithLastCopy();
    cluster.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getConfig(0).inSync()).hasSize(3).allMatch(cluster::isRunning);
    assertThat(cluster.getPrimary(0).getFirstRetainedIndex(0)).isGreaterThan(1);
  }

  void wipeNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.kill();
      node.wipeDisk();
    }
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(SETTLE_TIME);
  }

  void assertHistoryIsRestoredAfterStart() {
    primary.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    cluster.runFor(SETTLE_TIME.multipliedBy(3));

    for (int nodeId : cluster.getConfig(0).assigned()) {
      assertThat(cluster.getNode(nodeId).getFirstRetainedIndex(0)).isOne();
    }
    assertThat(readKeys(FeedOptions.from(firstCursor))).startsWith(FIRST_KEY);
    assertThat(getHealth().state()).isEqualTo(HealthState.HEALTHY);
  }

  FrameRules.Rule holdHistoryRequests() {
    return cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.TRANSFER_REQUEST
                    && TransferRequest.decode(frame.body()).content()
                        == TransferRequest.Content.HISTORY);
  }

  PartitionHealth getHealth() {
    return HealthReports.fetchReport(cluster).partitions().getFirst();
  }

  /** Returns the keys of the changes with the prefix of {@link #FIRST_KEY}. */
  List<String> readKeys(FeedOptions options) {
    CompletableFuture<List<String>> keys = startReading(options);
    cluster.runUntil(keys::isDone);
    assertThat(keys).isCompleted();
    return keys.join();
  }

  void assertReadFails(FeedOptions options, TenureException.Code expectedCode) {
    CompletableFuture<List<String>> keys = startReading(options);
    cluster.runUntil(keys::isDone);
    assertThat(keys.isCompletedExceptionally()).as("the read has failed").isTrue();
    assertThat(keys.exceptionNow())
        .isInstanceOfSatisfying(
            TenureException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private CompletableFuture<List<String>> startReading(FeedOptions options) {
    return client
        .openFeedAsync(options.prefix("order/").untilCaughtUp())
        .thenCompose(reader -> drainReader(reader, new ArrayList<>()));
  }

  private static CompletableFuture<List<String>> drainReader(FeedReader reader, List<String> keys) {
    return reader
        .pollAsync(Duration.ofSeconds(2))
        .thenCompose(
            batch -> {
              batch.ifPresent(
                  present -> present.changes().forEach(change -> keys.add(change.key())));
              if (!reader.isFinished()) {
                return drainReader(reader, keys);
              }
              reader.close();
              return CompletableFuture.completedFuture(keys);
            });
  }
}
