package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gets of a hot key, which clients send through another node. */
class GetRelayTest {
  private static final String KEY = "hot";

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 5;
            spec.nodeSettings.hotKeyGetsPerSecond = 50;
          });
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final List<SimulatedClient> clients =
      new ArrayList<>(Stream.generate(cluster::connectClient).limit(40).toList());

  @Test
  void takesMostGetsOffPrimaryWhileKeyIsHot() {
    heatKey();
    long requestCount = primary.getCounters().getCount(Counters.Event.REQUESTS);
    readWithEveryClient("old");
    assertThat(primary.getCounters().getCount(Counters.Event.REQUESTS) - requestCount)
        .isLessThan(clients.size() / 2);

    cluster.runFor(ofSeconds(60));
    long relayedCount = cluster.getCount(Counters.Event.GETS_RELAYED);
    readWithEveryClient("old");
    assertThat(cluster.getCount(Counters.Event.GETS_RELAYED)).isEqualTo(relayedCount);
  }

  @Test
  void relaysNoGetOfBusyConnection() {
    writeKey("old");
    for (int count = 0; count < 500; count++) {
      cluster.awaitResult(clients.getFirst().getApi().getAsync(KEY));
    }
    assertThat(cluster.getCount(Counters.Event.GETS_RELAYED)).isZero();
  }

  @Test
  void answersNoGetWithResponseThatWasReadBeforeIt() {
    SimulatedNode relay = heatKey();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(FrameRules.selectFrames(primary, relay, FrameTypes.RESPONSE));
    var _ = startGets();
    cluster.runUntil(rule::hasMatched);
    writeKey("new");
    var laterGets = startGets();
    cluster.runFor(ofMillis(50));
    rule.remove();
    assertValues(laterGets, "new");
  }

  @Test
  void keepsRelaysThroughFailover() {
    heatKey();
    primary.losePower();
    assertThat(readWithEveryClient("old")).isLessThan(ofSeconds(1));
    long relayedCount = cluster.getCount(Counters.Event.GETS_RELAYED);
    readWithEveryClient("old");
    assertThat(cluster.getCount(Counters.Event.GETS_RELAYED) - relayedCount)
        .isGreaterThan(clients.size() / 2);
  }

  @Test
  void bypassesSilentRelay() {
    heatKey().pause();
    assertThat(readWithEveryClient("old")).isLessThan(ofSeconds(1));
  }

  @Test
  void bypassesRelayThatCannotReachPrimary() {
    cluster.blockLink(heatKey(), primary);
    assertThat(readWithEveryClient("old")).isLessThan(ofSeconds(3));
  }

  @ParameterizedTest(name = "callTimeoutMillis={0}")
  @CsvSource({"100,true", "400,false"})
  void dropsRelayWhoseTimeoutIsLongerThanCallTimeout(
      int callTimeoutMillis, boolean firstGetMayFail) {
    SimulatedClient client =
        cluster.startClient(cluster.createClientOptions().callTimeout(ofMillis(callTimeoutMillis)));
    cluster.awaitResult(client.getConnection());
    clients.add(client);
    heatKey();
    cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.REQUEST
                    && cluster.getNodes().stream()
                        .anyMatch(node -> node.getMachine().equals(frame.source())));
    var firstGet = client.getApi().getAsync(KEY);
    cluster.runUntil(firstGet::isDone);
    assertThat(firstGetMayFail || !firstGet.isCompletedExceptionally()).isTrue();
    assertValues(List.of(client.getApi().getAsync(KEY)), "old");
  }

  /** Reads until most clients have a relay, and returns the busiest relay. */
  private SimulatedNode heatKey() {
    writeKey("old");
    for (int round = 0; round < 10; round++) {
      cluster.runFor(ofMillis(50));
      readWithEveryClient("old");
    }
    return cluster.getNodes().stream()
        .max(
            Comparator.comparingLong(
                node -> node.getCounters().getCount(Counters.Event.GETS_RELAYED)))
        .orElseThrow();
  }

  private void writeKey(String value) {
    cluster.awaitResult(clients.getFirst().getApi().putAsync(KEY, value));
  }

  /** Returns the time until the last response. */
  private Duration readWithEveryClient(String expectedValue) {
    long startNanos = cluster.getNanos();
    assertValues(startGets(), expectedValue);
    return Duration.ofNanos(cluster.getNanos() - startNanos);
  }

  private List<CompletableFuture<Optional<KeyValue>>> startGets() {
    return clients.stream().map(client -> client.getApi().getAsync(KEY)).toList();
  }

  private void assertValues(List<CompletableFuture<Optional<KeyValue>>> gets, String expected) {
    gets.forEach(
        get ->
            assertThat(cluster.awaitResult(get).orElseThrow().value())
                .asString()
                .isEqualTo(expected));
  }
}
