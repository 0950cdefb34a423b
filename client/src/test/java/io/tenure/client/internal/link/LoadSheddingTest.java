package io.tenure.client.internal.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node that answers writes in order at a fixed rate, and never lowers its window. */
class LoadSheddingTest {
  private static final int CAPACITY = 500;
  private static final Duration STEP = ofMillis(10);
  private static final byte[] VALUE = new byte[1000];

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Simulation simulation = cluster.simulation;
  private final String key = cluster.getKey(0);
  private final List<Duration> latencies = new ArrayList<>();

  /** For each refused call, when it had started. */
  private final List<Long> refusedStartNanos = new ArrayList<>();

  private TenureClient client = connectClient(ClientOptions.endpoints("node-0:1"));
  private int capacity = CAPACITY;
  private Duration commitDelay = Duration.ZERO;
  private long busyUntilNanos;
  private int startedCount;

  LoadSheddingTest() {
    cluster.script = this::scheduleAnswer;
  }

  @Test
  void keepsTheNodeBusyAndTheLatencyShortAtFourTimesTheCapacity() {
    warmUp();

    offerLoad(4, ofSeconds(60));

    assertThat(latencies).hasSizeGreaterThan(CAPACITY * 59);
    assertThat(getLatencyQuantile(0.5)).isLessThan(ofMillis(500));
    assertThat(getLatencyQuantile(0.99)).isLessThan(ofSeconds(1));
    offerLoad(0.5, ofSeconds(3));
    clearResults();
    offerLoad(0.5, ofSeconds(2));
    assertThat(refusedStartNanos.size()).isZero();
    assertThat(getLatencyQuantile(1)).isLessThan(ofMillis(20));
  }

  @Test
  void namesOnlySentWritesAsPredecessors() {
    warmUp();

    offerLoad(4, ofSeconds(5));

    assertThat(refusedStartNanos).isNotEmpty();
    assertThat(cluster.attempts.stream().map(attempt -> attempt.request().sequence())).isSorted();
    Set<Long> sentSequences = new HashSet<>(Set.of(0L));
    for (ScriptedCluster.Attempt attempt : cluster.attempts) {
      assertThat(sentSequences.contains(attempt.request().predecessorSequence())).isTrue();
      sentSequences.add(attempt.request().sequence());
    }
    simulation.runFor(ofSeconds(5));
    assertThat(latencies.size() + refusedStartNanos.size()).isEqualTo(startedCount);
  }

  @Test
  void shedsOldCallsOnceTheClientIsAtItsLimitOfCalls() {
    client = connectClient(ClientOptions.endpoints("node-0:1").maxCallsInFlight(2 * CAPACITY));
    offerLoad(4, ofSeconds(5));
    clearResults();

    offerLoad(4, ofSeconds(5));

    assertThat(getLatencyQuantile(1)).isLessThan(ofMillis(700));
  }

  @Test
  void shedsCallsUnderAnOverloadWithRepeatedStalls() {
    for (int stallCount = 0; stallCount < 10; stallCount++) {
      clearResults();
      busyUntilNanos += ofMillis(1_200).toNanos();
      offerLoad(2, ofSeconds(3));
    }

    assertThat(refusedStartNanos).isNotEmpty();
    assertThat(getLatencyQuantile(0.5)).isLessThan(ofSeconds(1));
  }

  @Test
  void stopsSheddingOnceTheNodeNearlyKeepsUp() {
    warmUp();
    offerLoad(4, ofSeconds(5));
    assertThat(refusedStartNanos).isNotEmpty();
    offerLoad(1.03, ofSeconds(4));
    clearResults();

    offerLoad(1.03, ofSeconds(15));
    offerLoad(0.8, ofSeconds(10));

    assertThat(refusedStartNanos.size()).isZero();
    assertThat(getLatencyQuantile(1)).isLessThan(ofMillis(1_200));
  }

  @Test
  void sendsReadsAndRenewalsPastOverloadedWrites() {
    warmUp();
    offerLoad(4, ofSeconds(3));

    CompletableFuture<?> get = client.getAsync(key);
    CompletableFuture<?> renewal = client.renewLeaseAsync(LeaseIds.createLeaseId(0, 5));
    offerLoad(4, STEP);

    assertThat(List.of(get, renewal)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void shedsOnlyTheCallsOfALongOutageAfterIt() {
    warmUp();
    busyUntilNanos = simulation.getNanos() + ofSeconds(20).toNanos();
    offerLoad(0.8, ofSeconds(20));
    long recoveryNanos = simulation.getNanos();

    offerLoad(0.8, ofSeconds(30));

    assertThat(refusedStartNanos).isNotEmpty();
    assertThat(refusedStartNanos.stream().filter(nanos -> nanos > recoveryNanos).count()).isZero();
  }

  @Test
  void refusesNoCallAtTheCapacity() {
    warmUp();
    offerLoad(1.5, ofSeconds(2));
    offerLoad(1, ofSeconds(30));

    assertThat(refusedStartNanos.size()).isZero();
  }

  @Test
  void refusesNoCallOfASingleBurstOrBehindIt() {
    warmUp();
    for (int count = 0; count < 15 * CAPACITY; count++) {
      var unused = startPut();
    }

    offerLoad(0.2, ofSeconds(25));

    assertThat(refusedStartNanos.size()).isZero();
    assertThat(latencies).hasSizeGreaterThan(19 * CAPACITY);
  }

  @Test
  void refusesNoCallOfADeepPipeline() {
    warmUp();
    for (int count = 0; count < 10 * CAPACITY; count++) {
      repeatPut();
    }

    simulation.runFor(ofSeconds(30));

    assertThat(refusedStartNanos.size()).isZero();
    assertThat(latencies).hasSizeGreaterThan(29 * CAPACITY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNoCallWhileTheNodeIsSlowForSomeSeconds(boolean warm) {
    if (warm) {
      warmUp();
    }
    capacity = CAPACITY / 10;
    offerLoad(0.6, ofSeconds(5));
    capacity = CAPACITY;
    offerLoad(0.6, ofSeconds(30));

    assertThat(refusedStartNanos.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void refusesNoCallAfterCommitsHaveBecomeSlow(int delayMillis) {
    warmUp();
    commitDelay = ofMillis(delayMillis);
    offerLoad(0.6, ofSeconds(30));
    latencies.clear();

    offerLoad(0.6, ofSeconds(2));

    assertThat(refusedStartNanos.size()).isZero();
    assertThat(getLatencyQuantile(1)).isLessThan(commitDelay.plusMillis(100));
  }

  @Test
  void recoversAfterCommitsHaveBecomeVerySlow() {
    warmUp();
    commitDelay = ofMillis(1_500);
    offerLoad(0.6, ofSeconds(20));
    clearResults();

    offerLoad(0.6, ofSeconds(5));

    assertThat(refusedStartNanos.size()).isZero();
    assertThat(getLatencyQuantile(1)).isLessThan(commitDelay.plusMillis(100));
  }

  private TenureClient connectClient(ClientOptions options) {
    return cluster.await(cluster.connectAsync(options));
  }

  private Result scheduleAnswer(ScriptedCluster.Attempt attempt) {
    if (!(attempt.getOperation() instanceof Mutation.Put)) {
      return new Result.NotFound(1);
    }
    long nowNanos = simulation.getNanos();
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + ofSeconds(1).toNanos() / capacity;
    cluster
        .nodes
        .get(0)
        .process
        .getEventLoop()
        .schedule(
            busyUntilNanos - nowNanos + commitDelay.toNanos(),
            () -> attempt.sendResult(new Result.Written(1, 0)));
    return null;
  }

  private void warmUp() {
    offerLoad(0.6, ofSeconds(12));
    simulation.runFor(STEP);
    clearResults();
  }

  private void clearResults() {
    latencies.clear();
    refusedStartNanos.clear();
    startedCount = 0;
  }

  /** Starts puts at {@code load} times {@link #CAPACITY}. */
  private void offerLoad(double load, Duration duration) {
    double dueCount = 0;
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      for (dueCount += load * CAPACITY * STEP.toMillis() / 1000; dueCount >= 1; dueCount--) {
        var unused = startPut();
      }
      simulation.runFor(STEP);
    }
  }

  private CompletableFuture<?> startPut() {
    long startNanos = simulation.getNanos();
    startedCount++;
    return client
        .putAsync(key, VALUE)
        .whenComplete(
            (version, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause == null) {
                latencies.add(Duration.ofNanos(simulation.getNanos() - startNanos));
              } else {
                refusedStartNanos.add(
                    cause instanceof OverloadedException ? startNanos : Long.MAX_VALUE);
              }
            });
  }

  private void repeatPut() {
    var unused = startPut().thenRun(this::repeatPut);
  }

  private Duration getLatencyQuantile(double quantile) {
    return latencies.stream().sorted().toList().get((int) (quantile * (latencies.size() - 1)));
  }
}
