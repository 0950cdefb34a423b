package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.invariant.IntentsFollowDecisions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Three partitions with the value "old" in one key each. The home's primary shares no partition's
 * replicas with the others, so that holding its frames to them stalls no commit.
 */
abstract class CrossPartitionScenario {
  /**
   * Long enough for a few commits, and below the interval of queries and the timeout of a check.
   */
  static final Duration STEP = Duration.ofMillis(25);

  final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 6;
            spec.nodeSettings.recordAges = usesRecordAges();
            spec.partitionCount = 12;
          });
  final FrameRules rules = cluster.getFrameRules();
  final int home = cluster.getSpec().partitionCount - 1;
  final SimulatedNode homePrimary = cluster.getPrimary(home);
  final int participant = findDistantPartition(homePrimary);
  final SimulatedNode participantPrimary = cluster.getPrimary(participant);
  final int thirdPartition = findDistantPartition(participantPrimary);
  final String homeKey = cluster.findHashTag(home) + "/key";
  final String prefix = cluster.findHashTag(participant) + "/";
  final String key = prefix + "key";
  final String thirdKey = cluster.findHashTag(thirdPartition) + "/key";
  final SimulatedClient clientHost = cluster.connectClient();
  final TenureClient client = clientHost.getApi();
  final TenureClient other = cluster.connectClient().getApi();

  /** Also opens the connections, so that no step of a scenario waits for a handshake. */
  CrossPartitionScenario() {
    cluster.awaitResult(
        client
            .transaction()
            .put(key, "old")
            .put(thirdKey, "old")
            .put(homeKey, "old")
            .commitWithResultAsync());
    assertThat(List.of(key, thirdKey, homeKey)).map(this::readValue).containsOnly("old");
    awaitQuiescence();
  }

  private int findDistantPartition(SimulatedNode excludedPrimary) {
    return IntStream.range(0, home)
        .filter(
            partition ->
                !List.of(homePrimary, excludedPrimary).contains(cluster.getPrimary(partition))
                    && !cluster.getSecondaries(home).contains(cluster.getPrimary(partition))
                    && !cluster.getSecondaries(partition).contains(homePrimary))
        .findFirst()
        .orElseThrow();
  }

  boolean usesRecordAges() {
    return true;
  }

  /** Keeps the primary of {@code partition} from committing and from confirming its role. */
  FrameRules.Rule holdAnswersOfSecondaries(int partition) {
    return rules.holdFrames(
        frame ->
            frame.target().equals(cluster.getPrimary(partition).getMachine())
                && cluster.getSecondaries(partition).stream()
                    .anyMatch(node -> frame.source().equals(node.getMachine())));
  }

  Transaction createWrite() {
    return client.transaction().put(key, "new").put(homeKey, "new");
  }

  static Predicate<SimulatedFrame> selectSteps(Predicate<Operation> selector) {
    return frame ->
        frame.type() == FrameTypes.REQUEST
            && selector.test(Request.decode(frame.body()).operation());
  }

  FrameRules.Rule holdResponses(SimulatedNode source) {
    return rules.holdFrames(FrameRules.selectFrames(source, homePrimary, FrameTypes.RESPONSE));
  }

  /** Runs {@code call} up to the participant's vote, which the returned rule holds. */
  FrameRules.Rule runUntilVote(Runnable call) {
    FrameRules.Rule vote = holdResponses(participantPrimary);
    call.run();
    cluster.runUntil(vote::hasMatched);
    return vote;
  }

  /** Commits {@code transaction}. The returned rule keeps the outcome from its participants. */
  FrameRules.Rule commitWithoutResolution(Transaction transaction) {
    FrameRules.Rule outcome =
        rules.holdFrames(
            selectSteps(
                step ->
                    step instanceof TransactionStep.Commit
                        || step instanceof TransactionStep.Query));
    cluster.awaitResult(transaction.commitWithResultAsync());
    return outcome;
  }

  /**
   * Gives {@code call} time to bypass an intent, then removes {@code rule} and returns the result.
   */
  <T> T raceWithRule(CompletableFuture<T> call, FrameRules.Rule rule) {
    cluster.runFor(STEP);
    rule.remove();
    return awaitSuccess(call);
  }

  <T> T awaitSuccess(CompletableFuture<T> call) {
    cluster.runUntil(call::isDone);
    assertThat(call).isCompleted();
    return call.join();
  }

  Throwable awaitFailure(CompletableFuture<?> call) {
    cluster.runUntil(call::isDone);
    assertThat(call).isCompletedExceptionally();
    return call.exceptionNow();
  }

  String readValue(String readKey) {
    return decodeValue(awaitSuccess(other.getAsync(readKey)));
  }

  static String decodeValue(Optional<KeyValue> entry) {
    return entry.map(KeyValue::valueAsString).orElse("absent");
  }

  void awaitQuiescence() {
    for (int round = 0; round < 100 && IntentsFollowDecisions.hasOpenEntries(cluster); round++) {
      cluster.runFor(Duration.ofMillis(200));
    }
    assertThat(IntentsFollowDecisions.hasOpenEntries(cluster))
        .as("an intent or decision remains")
        .isFalse();
  }
}
