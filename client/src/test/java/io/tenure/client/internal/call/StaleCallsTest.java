package io.tenure.client.internal.call;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** A client's calls wait through an outage of their node, which then answers after a delay. */
class StaleCallsTest {
  private static final int CALL_COUNT = 300;
  private static final Duration LATE_DELAY = ofMillis(400);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Simulation simulation = cluster.simulation;
  private final ScriptedCluster.Node node = cluster.nodes.get(0);
  private final String key = cluster.getKey(0);
  private final TenureClient client =
      cluster.await(cluster.connectAsync(ClientOptions.endpoints("node-1:1")));
  private final List<CompletableFuture<?>> staleCalls = new ArrayList<>();
  private Duration delay = Duration.ZERO;

  StaleCallsTest() {
    cluster.script = this::scheduleAnswer;
    cluster.await(client.getAsync(key));
    cluster.attempts.clear();
  }

  @Test
  void completesEveryCallAtOnceIfResponsesArePrompt() {
    startCallsInOutage(/* writes= */ true);
    cluster.awaitAttempt(Mutation.Put.class, 0);

    startNewGets(ofMillis(200));

    assertThat(staleCalls).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
    assertWritesWereSentOnceInOrder();
  }

  @Test
  void completesEveryCallOfClientWithoutNewCalls() {
    delay = LATE_DELAY;
    startCallsInOutage(/* writes= */ true);

    staleCalls.forEach(cluster::await);

    assertWritesWereSentOnceInOrder();
  }

  @Test
  void shedsStaleGetsInFavorOfNewCallsIfResponsesAreLate() {
    delay = LATE_DELAY;
    startCallsInOutage(/* writes= */ false);

    List<CompletableFuture<?>> newCalls = startNewGets(ofSeconds(12));

    newCalls.forEach(cluster::await);
    assertThat(countShedCalls()).isGreaterThan(CALL_COUNT / 2);
  }

  @Test
  void sendsNoShedWriteAndKeepsTheOrderOfTheOthers() {
    delay = LATE_DELAY;
    startCallsInOutage(/* writes= */ true);
    cluster.awaitAttempt(Mutation.Put.class, 0);

    CompletableFuture<?> newPut = client.putAsync(key, "new");
    startNewGets(ofSeconds(7));

    assertThat(newPut).isCompleted();
    assertThat(countShedCalls()).isGreaterThan(CALL_COUNT / 2);
    assertThat(cluster.findAttempts(Mutation.Put.class)).hasSize(CALL_COUNT - countShedCalls() + 1);
    assertWritesWereSentOnceInOrder();
  }

  private void startCallsInOutage(boolean writes) {
    node.process.kill();
    simulation.runFor(ofMillis(100));
    for (int index = 0; index < CALL_COUNT; index++) {
      staleCalls.add(writes ? client.putAsync(key, "old") : client.getAsync(key));
    }
    simulation.runFor(ofSeconds(4));
    node.start(new UUID(1, 1));
  }

  private List<CompletableFuture<?>> startNewGets(Duration duration) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (long step = 0; step < duration.dividedBy(ofMillis(100)); step++) {
      calls.add(client.getAsync(key));
      simulation.runFor(ofMillis(100));
    }
    return calls;
  }

  private int countShedCalls() {
    List<Throwable> failures =
        staleCalls.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(
                call ->
                    call.handle(
                            (value, failure) ->
                                failure instanceof CompletionException
                                    ? failure.getCause()
                                    : failure)
                        .join())
            .toList();
    assertThat(staleCalls).allMatch(CompletableFuture::isDone);
    assertThat(failures).allMatch(OverloadedException.class::isInstance);
    return failures.size();
  }

  private void assertWritesWereSentOnceInOrder() {
    List<ScriptedCluster.Attempt> attempts = cluster.findAttempts(Mutation.Put.class);
    assertThat(attempts.stream().map(attempt -> attempt.request().sequence()))
        .isSorted()
        .doesNotHaveDuplicates();
    Set<Long> sentSequences = new HashSet<>(Set.of(0L));
    for (ScriptedCluster.Attempt attempt : attempts) {
      assertThat(sentSequences).contains(attempt.request().predecessorSequence());
      sentSequences.add(attempt.request().sequence());
    }
  }

  private Result scheduleAnswer(ScriptedCluster.Attempt attempt) {
    Result result =
        attempt.getOperation().isWrite() ? new Result.Written(1, 0) : new Result.NotFound(1);
    node.process.getEventLoop().schedule(delay.toNanos(), () -> attempt.sendResult(result));
    return null;
  }
}
