package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Request;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R10: a call whose request id may have been discarded is not evaluated again, and others are. */
class DiscardFloorTest {
  private static final String KEY = "key";

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, this::configureCluster);
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final TenureClient other = cluster.connectClient().getApi();

  @Test
  void reportsUnknownOutcomeToClientThatWasFrozenBeyondItsRequestId() {
    retryAfterFreeze(() -> {});
  }

  @Test
  void keepsDiscardFloorThroughRestartOfAllNodes() {
    retryAfterFreeze(
        () -> {
          // A checkpoint covers these records, so that replay cannot rebuild the floor.
          for (int index = 0; index < 200; index++) {
            cluster.awaitResult(other.putAsync("filler", new byte[4096]));
          }
          cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(3));
          cluster.getNodes().forEach(SimulatedHost::kill);
          cluster.getNodes().forEach(SimulatedNode::start);
          cluster.awaitHealthy();
        });
  }

  @Test
  void dropsDelayedAttemptAtPrimaryThatWasFrozenBeyondItsRequestId() {
    deliverDelayedAttemptAfterFreezeOfPrimary();
  }

  final void deliverDelayedAttemptAfterFreezeOfPrimary() {
    cluster.getManagers().forEach(SimulatedHost::kill);
    FrameRules.Rule firstAttempt =
        cluster
            .getFrameRules()
            .holdFrames(
                selectFrames(host, primary, FrameTypes.REQUEST)
                    .and(frame -> Request.decode(frame.body()).attempt() == 1));
    cluster.awaitResult(client.putAsync(KEY, "old"));
    primary.freeze();
    cluster.runFor(ofSeconds(110));
    primary.unfreeze();
    cluster.awaitResult(other.putAsync(KEY, "newer"));
    cluster.awaitResult(other.putAsync(KEY, "new"));

    FrameRules.Rule arrivals =
        cluster.getFrameRules().countFrames(selectFrames(host, primary, FrameTypes.REQUEST));
    firstAttempt.remove();
    cluster.runFor(ofMillis(200));

    assertThat(arrivals.hasMatched()).isTrue();
    assertThat(getValue()).contains("new");
  }

  @Test
  void retriesFirstWriteAfterLongIdleTimeWhoseConnectionFails() {
    cluster.awaitResult(client.putAsync(KEY, "old"));
    raiseDiscardFloor();
    FrameRules.Rule lostAttempt =
        cluster.getFrameRules().dropFrames(selectFrames(host, primary, FrameTypes.REQUEST));
    CompletableFuture<Long> put = client.putAsync(KEY, "latest");
    cluster.runUntil(lostAttempt::hasMatched);
    lostAttempt.remove();

    assertSucceeds(put);
  }

  @Test
  void acceptsPipelinedWritesOfClientThatMissedAFailoverLongAgo() {
    cluster.awaitResult(client.putAsync(KEY, "old"));
    primary.pause();
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(primary) && cluster.isServing(0));
    primary.resume();
    host.freeze(); // A client whose clock runs confirms its map before the writes.
    raiseDiscardFloor();
    host.unfreeze();

    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      puts.add(client.putAsync(KEY, "latest"));
    }

    puts.forEach(this::assertSucceeds);
    assertThat(puts.stream().map(CompletableFuture::join).toList()).as("versions").isSorted();
    assertThat(client.getStatistics().redirects()).isPositive();
  }

  @Test
  void acceptsNewWriteOfClientThatWasFrozen() {
    cluster.awaitResult(client.putAsync(KEY, "old"));
    host.freeze();
    raiseDiscardFloor();
    host.unfreeze();

    assertSucceeds(client.putAsync(KEY, "latest"));
  }

  @Test
  void acceptsNewWritesAtPrimaryThatWasFrozen() {
    cluster.awaitResult(client.putAsync(KEY, "old"));
    for (int round = 0; round < 4; round++) {
      cluster.getServers().forEach(SimulatedHost::freeze);
      cluster.runFor(ofSeconds(25));
      cluster.getServers().forEach(SimulatedHost::unfreeze);
      assertSucceeds(client.putAsync(KEY, "latest"));
    }
  }

  void configureCluster(ClusterSpec spec) {}

  private void retryAfterFreeze(Runnable fault) {
    FrameRules.Rule response =
        cluster.getFrameRules().dropFrames(selectFrames(primary, host, FrameTypes.RESPONSE));
    CompletableFuture<Long> put = client.putAsync(KEY, "old");
    cluster.runUntil(response::hasMatched);
    response.remove();
    host.freeze();
    raiseDiscardFloor();
    fault.run();
    host.unfreeze();

    cluster.runUntil(put::isDone);
    assertThat(getValue()).contains("new");
    assertThat(put.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
  }

  /** Runs until every request id so far, and one that is a second younger, is discarded. */
  private void raiseDiscardFloor() {
    cluster.runFor(ofSeconds(1));
    cluster.awaitResult(other.putAsync(KEY, "newer"));
    cluster.runFor(ofSeconds(101));
    cluster.awaitResult(other.putAsync(KEY, "new"));
  }

  private void assertSucceeds(CompletableFuture<Long> put) {
    cluster.runUntil(put::isDone);
    assertThat(put).isCompleted();
  }

  private Optional<String> getValue() {
    return cluster.awaitResult(other.getAsync(KEY)).map(KeyValue::valueAsString);
  }
}
