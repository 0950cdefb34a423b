package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How a client chooses among gateways. */
class GatewayClientTest extends GatewayScenario {
  private final SimulatedGateway first = cluster.getGateways().get(0);
  private final SimulatedGateway second = cluster.getGateways().get(1);
  private final SimulatedClient host = connectWorker(cluster.getGateways());
  private final TenureClient worker = host.getApi();

  @Test
  void usesTheFirstGatewayAndMovesWithoutAHandshake() {
    runPuts(6);
    assertThat(findUsedGateway()).isSameAs(first);
    long attemptCount = worker.getStatistics().connectionAttempts();
    assertThat(attemptCount).isEqualTo(2);

    first.pause();
    cluster.runUntil(worker.putAsync("key", "value")::isDone, ofMillis(550));

    assertThat(worker.getStatistics().connectionAttempts()).isEqualTo(attemptCount);
  }

  @Test
  void opensAStandbyConnectionWithoutACallAtAnyTick() {
    cluster.runFor(ofSeconds(5));
    cluster.awaitResult(worker.getAsync("key"));

    assertThat(worker.getStatistics().connectionAttempts()).isEqualTo(2);
  }

  @Test
  void probesRarelyForAnIdleWatchAndStillMovesWithinASecond() {
    runPuts(6);
    cluster.awaitResult(worker.watchAsync(WatchOptions.key("idle")));
    FrameRules.Rule probes = rules.countFrames(selectFrames(host, first, FrameTypes.CLOCK_PROBE));
    cluster.runFor(ofSeconds(20));
    assertThat(probes.getMatchCount()).as("one per 600 ms").isLessThanOrEqualTo(34);

    FrameRules.Rule moves = countNewChannels(second);
    first.pause();
    cluster.runUntil(moves::hasMatched, ofMillis(900));
  }

  @Test
  void staysWithItsGatewayWhileOnlyAPartitionStalls() {
    runPuts(6);
    cluster.getSecondaries(0).forEach(SimulatedHost::pause);
    FrameRules.Rule moves = countNewChannels(second);

    CompletableFuture<Long> put = worker.putAsync("key", "value");
    cluster.runFor(ofSeconds(5));

    assertThat(put).isNotDone();
    assertThat(moves.hasMatched()).isFalse();
  }

  @Test
  void returnsToTheFirstGatewayOnlyOnceThatReachesTheNodes() {
    runPuts(1);
    cluster.partitionNetwork(List.of(first), cluster.getNodes());
    cluster.awaitResult(worker.putAsync("key", "value"));
    assertThat(runPuts(45)).isLessThan(ofMillis(100));
    assertThat(findUsedGateway()).isSameAs(second);

    cluster.healNetwork();

    assertThat(runPuts(45)).isLessThan(ofMillis(100));
    assertThat(findUsedGateway()).isSameAs(first);
  }

  @Test
  void reachesThroughAnotherGatewayAPrimaryThatItsOwnDoesNot() {
    Lock lock = cluster.awaitResult(worker.acquireLockAsync("lock"));
    cluster.partitionNetwork(List.of(first), List.of(cluster.getPrimary(0)));

    cluster.runUntil(worker.putAsync("key", "value")::isDone, ofSeconds(3));

    assertThat(runPuts(60)).isLessThan(ofSeconds(3));
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void movesTheFeedOfAClientWithoutCalls() {
    FeedReader reader = cluster.awaitResult(worker.openFeedAsync(FeedOptions.fromLatest()));
    cluster.awaitResult(reader.pollAsync(ofSeconds(1)));
    cluster.runFor(ofSeconds(5));

    first.losePower();
    long startNanos = cluster.getNanos();
    putValue("key", "value");

    while (cluster.awaitResult(reader.pollAsync(ofSeconds(5))).orElseThrow().changes().isEmpty()) {
      assertThat(cluster.getNanos() - startNanos).isLessThan(ofSeconds(1).toNanos());
    }
    assertThat(cluster.getNanos() - startNanos).isLessThan(ofSeconds(1).toNanos());
  }

  @Test
  void renewsWhileBulkDataBlocksTheFirstConnection() {
    Lock lock = cluster.awaitResult(worker.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(1))));
    FrameRules.Rule bulkData =
        rules.holdFrames(
            selectEnvelopes(host, FrameTypes.REQUEST)
                .and(frame -> frame.body().getRemaining() > 1 << 20));

    CompletableFuture<Long> put = worker.putAsync("key", new byte[1 << 20]);
    cluster.runFor(ofSeconds(1));
    bulkData.remove();

    cluster.awaitResult(put);
    assertThat(lock.isHeld()).isTrue();
    assertThat(worker.getStatistics().connectionsOpened())
        .containsEntry(first.getAddress().toString(), 2L);
    assertThat(worker.getStatistics().retries()).isZero();
  }

  @Test
  void continuesWhenItsOnlyGatewayRestarts() {
    TenureClient client = connectWorker(List.of(first)).getApi();
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock"));
    first.kill();
    CompletableFuture<Long> put = client.putAsync("key", "value");
    cluster.runFor(ofSeconds(3));

    first.start();

    cluster.runUntil(put::isDone, ofSeconds(2));
    assertThat(put).isCompleted();
    cluster.runFor(ofSeconds(10));
    assertThat(lock.isHeld()).isTrue();
  }

  /** Puts ten times a second, and returns the highest latency. */
  private Duration runPuts(int seconds) {
    long maxLatencyNanos = 0;
    for (int count = 0; count < 10 * seconds; count++) {
      long startNanos = cluster.getNanos();
      CompletableFuture<Long> put = worker.putAsync("key", "value");
      cluster.runFor(ofMillis(1));
      cluster.awaitResult(put);
      maxLatencyNanos = Math.max(maxLatencyNanos, cluster.getNanos() - startNanos);
      cluster.runFor(ofMillis(97));
    }
    return Duration.ofNanos(maxLatencyNanos);
  }

  private SimulatedGateway findUsedGateway() {
    FrameRules.Rule requests =
        rules.countFrames(
            selectEnvelopes(host, FrameTypes.REQUEST)
                .and(frame -> frame.target().equals(first.getMachine())));
    cluster.awaitResult(worker.getAsync("key"));
    return requests.hasMatched() ? first : second;
  }

  private FrameRules.Rule countNewChannels(SimulatedGateway gateway) {
    return rules.countFrames(
        selectFrames(host, gateway, FrameTypes.CHANNEL_OPEN)
            .or(selectFrames(host, gateway, FrameTypes.CHANNEL_START)));
  }
}
