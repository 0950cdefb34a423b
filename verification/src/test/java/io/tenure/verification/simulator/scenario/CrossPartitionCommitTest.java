package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Bounds;
import io.tenure.client.Change;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TransactionResult;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T1 to T5 and T10: all parts take effect once, or none does. */
class CrossPartitionCommitTest extends CrossPartitionScenario {
  private final String counter = prefix + "counter";
  private final String homeCounter = homeKey + "-counter";

  @Test
  void returnsValuesAndCountersInCallersOrder() {
    TransactionResult result =
        awaitSuccess(
            client
                .transaction()
                .increment(homeCounter, 3)
                .increment(counter, -2)
                .get(homeKey)
                .get(prefix + "absent")
                .get(key)
                .get(homeKey)
                .delete(key)
                .commitWithResultAsync());

    assertThat(result.version()).isZero();
    assertThat(result.counters())
        .containsExactly(Map.entry(homeCounter, 3L), Map.entry(counter, -2L));
    assertThat(result.values().keySet()).containsExactly(homeKey, key);
    assertThat(List.of(counter, homeCounter, key))
        .map(this::readValue)
        .containsExactly("-2", "3", "absent");
  }

  @Test
  void namesTransactionInChangesOfAllPartitions() {
    FeedReader reader = awaitSuccess(other.openFeedAsync(FeedOptions.fromLatest()));
    TransactionResult result =
        awaitSuccess(createWrite().ifValue(thirdKey, "old").commitWithResultAsync());

    List<Change> changes = new ArrayList<>();
    while (changes.size() < 2) {
      changes.addAll(awaitSuccess(reader.pollAsync(ofSeconds(5))).orElseThrow().changes());
    }

    assertThat(result.transactionId()).isPresent();
    assertThat(changes).map(Change::key).containsExactlyInAnyOrder(key, homeKey);
    assertThat(changes).map(Change::transactionId).containsOnly(result.transactionId());
    assertThat(changes).map(Change::transactionPartitions).containsOnly(List.of(participant, home));
  }

  @Test
  void namesFailedKeyOfAnyPartitionAndChangesNothing() {
    for (String failedKey : List.of(key, thirdKey, homeKey)) {
      assertThat(
              awaitFailure(
                  createWrite()
                      .ifValue(key, "old")
                      .ifAbsent(failedKey)
                      .increment(counter, 1)
                      .commitWithResultAsync()))
          .isInstanceOfSatisfying(
              ConditionFailedException.class,
              failure -> assertThat(failure.getKey()).isEqualTo(failedKey));
    }
    assertThat(
            awaitFailure(
                createWrite()
                    .ifValue(homeKey, "old")
                    .increment(counter, 1, Bounds.atMost(0))
                    .commitWithResultAsync()))
        .isInstanceOfSatisfying(
            ConditionFailedException.class,
            failure -> assertThat(failure.getKey()).isEqualTo(counter));

    assertThat(List.of(key, homeKey, counter))
        .map(this::readValue)
        .containsExactly("old", "old", "absent");
    awaitQuiescence();
  }

  @Test
  void refusesKeysWithLeaseAndExcessValues() {
    Lease lease = awaitSuccess(client.grantLeaseAsync(key, LeaseOptions.defaults()));
    awaitSuccess(client.putAsync(key, "leased", PutOptions.defaults().lease(lease.id())));
    awaitSuccess(client.putAsync(thirdKey, new byte[Limits.MAX_STORED_READ_BYTES]));

    assertThat(awaitFailure(createWrite().commitWithResultAsync()))
        .hasMessageContaining("attached to a lease");
    assertThat(
            awaitFailure(
                client
                    .transaction()
                    .get(thirdKey)
                    .get(homeKey)
                    .delete(homeKey)
                    .commitWithResultAsync()))
        .hasMessageContaining("65539 bytes");
    assertThat(awaitSuccess(client.getAllAtomicallyAsync(List.of(key, thirdKey, homeKey))))
        .hasSize(3);
    assertThatThrownBy(() -> createWrite().commitAsync()).hasMessageContaining("commitWithResult");
    assertThatThrownBy(() -> createWrite().release(key, 1).commitWithResultAsync())
        .hasMessageContaining("cannot acquire or release");
  }

  @Test
  void votesOnlyAfterCommitOfIntent() {
    FrameRules.Rule appends = holdAnswersOfSecondaries(participant);
    var write = createWrite().commitWithResultAsync();

    cluster.runFor(STEP);
    assertThat(write).isNotDone();
    raceWithRule(write, appends);
  }

  @Test
  void keepsIntentThroughFailoverOfParticipant() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    participantPrimary.losePower();
    cluster.runUntil(
        () ->
            cluster.isServing(participant)
                && !cluster.getPrimary(participant).equals(participantPrimary));

    assertThat(decodeValue(raceWithRule(other.getAsync(key), outcome))).isEqualTo("new");
    awaitQuiescence();
  }

  @Test
  void keepsIntentAndDecisionThroughCheckpointAndRestartOfAllNodes() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(2));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    outcome.remove();
    cluster.awaitHealthy();

    assertThat(List.of(key, homeKey)).map(this::readValue).containsOnly("new");
    awaitQuiescence();
  }

  @Test
  void decidesOnceIfRetryOvertakesOpenAttempt() {
    List<CompletableFuture<TransactionResult>> calls = new ArrayList<>();
    FrameRules.Rule vote =
        runUntilVote(
            () ->
                calls.add(
                    client
                        .transaction()
                        .increment(counter, 1)
                        .increment(homeCounter, 1)
                        .commitWithResultAsync()));
    FrameRules.Rule reset =
        rules.dropFrames(FrameRules.selectFrames(homePrimary, clientHost, FrameTypes.RESPONSE));
    var _ = client.getAsync(homeKey);
    cluster.runUntil(reset::hasMatched);
    reset.remove();
    FrameRules.Rule retry =
        rules.countFrames(selectSteps(TransactionStep.Prepare.class::isInstance));
    cluster.runUntil(retry::hasMatched);

    assertThat(raceWithRule(calls.getFirst(), vote).counters().values()).containsExactly(1L, 1L);
    awaitQuiescence();
    assertThat(List.of(counter, homeCounter)).map(this::readValue).containsOnly("1");
  }

  @Test
  void repeatsRefusalAlthoughConditionHoldsByNow() {
    FrameRules.Rule response =
        rules.dropFrames(FrameRules.selectFrames(homePrimary, clientHost, FrameTypes.RESPONSE));
    var write = createWrite().ifAbsent(key).commitWithResultAsync();
    cluster.runUntil(response::hasMatched);
    FrameRules.Rule retry =
        rules.holdFrames(frame -> frame.source().equals(clientHost.getMachine()));
    awaitSuccess(other.deleteAsync(key));
    response.remove();
    retry.remove();

    assertThat(awaitFailure(write)).isInstanceOf(ConditionFailedException.class);
  }

  @Test
  void keepsIntentWhileAttemptIsOpen() {
    List<CompletableFuture<TransactionResult>> calls = new ArrayList<>();
    FrameRules.Rule queries =
        rules.countFrames(selectSteps(TransactionStep.Query.class::isInstance));
    FrameRules.Rule vote = runUntilVote(() -> calls.add(createWrite().commitWithResultAsync()));
    cluster.runFor(ofMillis(500));

    assertThat(queries.hasMatched()).isTrue();
    raceWithRule(calls.getFirst(), vote);
    assertThat(readValue(key)).isEqualTo("new");
  }

  @Test
  void dropsIntentAfterFailoverOfUndecidedHome() {
    FrameRules.Rule vote =
        runUntilVote(
            () -> {
              var _ = createWrite().commitWithResultAsync();
            });
    clientHost.kill();
    homePrimary.losePower();
    vote.remove();

    awaitQuiescence();
    assertThat(List.of(key, homeKey)).map(this::readValue).containsOnly("old");
  }

  @Test
  void keepsDecisionThroughFailoverUntilParticipantAnswers() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    cluster.runFor(ofSeconds(3));
    homePrimary.losePower();
    cluster.runFor(ofSeconds(3));
    outcome.remove();

    awaitQuiescence();
    assertThat(List.of(key, homeKey)).map(this::readValue).containsOnly("new");
  }

  @Test
  void dropsIntentOfDuplicatePrepare() {
    List<Operation> prepares = new ArrayList<>();
    rules.countFrames(
        selectSteps(step -> step instanceof TransactionStep.Prepare && prepares.add(step)));
    awaitSuccess(
        client.transaction().increment(counter, 1).delete(homeKey).commitWithResultAsync());
    holdResponses(participantPrimary); // The home keeps its decision.
    assertThat(readValue(counter)).isEqualTo("1");

    awaitSuccess(OperationClient.of(other).submitOperation(participant, prepares.getFirst(), null));

    assertThat(readValue(counter)).isEqualTo("1");
  }

  @Test
  void answersQueryAndCommitOnlyAsConfirmedPrimary() {
    AttemptId attempt = new AttemptId(home, 99, 1);
    for (Operation step :
        List.of(
            new TransactionStep.Query(attempt, new RecordId(participant, 1)),
            new TransactionStep.Commit(attempt, 1, 1))) {
      FrameRules.Rule confirmations = holdAnswersOfSecondaries(home);
      var answer = OperationClient.of(other).submitOperation(home, step, null);

      cluster.runFor(STEP);
      assertThat(answer).isNotDone();
      assertThat(raceWithRule(answer, confirmations)).isInstanceOf(Result.Written.class);
    }
  }

  @Test
  void commitsThroughRelayIfPrimariesCannotReachEachOther() {
    cluster.partitionNetwork(List.of(homePrimary), List.of(participantPrimary));

    awaitSuccess(createWrite().commitWithResultAsync());

    assertThat(readValue(key)).isEqualTo("new");
    awaitQuiescence();
  }
}
