package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.client.UnavailableException;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Request;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** R18: when the answer of the lock's primary counts, and what happens without one. */
class GrantCheckTest extends RemoteFence {
  private final Predicate<SimulatedFrame> checks = selectChecks(keyPrimary, lockPrimary);

  @Test
  void refusesWriteOfEndedGrant() {
    moveLock();

    assertStale(holder.putAsync(key, "late", fenced));
    assertThat(readValue(key)).isEqualTo("old");
  }

  @Test
  void requiresEveryFenceOfTransaction() {
    int partition = findPartition(candidate -> candidate != keyPartition);
    Lock otherLock = cluster.awaitResult(holder.acquireLockAsync(cluster.findHashTag(partition)));
    Lock localLock = cluster.awaitResult(holder.acquireLockAsync(prefix + "lock"));
    awaitSuccess(commitPut("first", lock, otherLock, localLock));

    cluster.awaitResult(otherLock.releaseAsync());
    assertStale(commitPut("second", lock, otherLock, localLock));
    cluster.awaitResult(localLock.releaseAsync());
    assertStale(commitPut("third", lock, localLock));

    assertThat(readValue(key)).isEqualTo("first");
  }

  @Test
  void checksLockOfSameNodeWithoutConnection() {
    int partition = findPartition(candidate -> cluster.getPrimary(candidate).equals(lockPrimary));
    String localKey = cluster.findHashTag(partition);
    FrameRules.Rule nodeRequests =
        rules.countFrames(
            frame ->
                (frame.type() == FrameTypes.REQUEST || frame.type() == FrameTypes.GRANT_QUERY)
                    && frame.source().equals(lockPrimary.getMachine()));

    awaitSuccess(holder.putAsync(localKey, "first", fenced));
    moveLock();
    assertStale(holder.putAsync(localKey, "late", fenced));

    assertThat(readValue(localKey)).isEqualTo("first");
    assertThat(nodeRequests.hasMatched()).isFalse();
  }

  @Test
  void usesNoAnswerForWriteThatWasQueuedAfterItsCheck() {
    FrameRules.Rule answer = queuePutAndMoveLock();
    assertThat(readValue(otherKey)).isEqualTo("absent");

    assertStale(raceWithWrite(holder.putAsync(otherKey, "late", fenced), answer));
  }

  @Test
  void takesNoAnswerFromFrozenLockPrimaryThatWasDeposed() {
    cluster.getManagers().forEach(manager -> cluster.blockLink(manager, keyPrimary));
    cluster.awaitResult(successor.getLockInfoAsync(lockName));
    cluster.runFor(ofMillis(5));
    lockPrimary.freeze();
    cluster.partitionNetwork(List.of(lockPrimary), cluster.getManagers());
    cluster.partitionNetwork(
        List.of(lockPrimary),
        cluster.getNodes().stream()
            .filter(node -> !node.equals(lockPrimary) && !node.equals(keyPrimary))
            .toList());
    // A late release would stay uncommitted, and delay the answer even under a read lease.
    rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.REQUEST
                && frame.target().equals(lockPrimary.getMachine())
                && !checks.test(frame));
    moveLock();
    FrameRules.Rule sentChecks = rules.countFrames(checks);

    lockPrimary.unfreeze();
    CompletableFuture<Long> put = holder.putAsync(key, "late", fenced);
    cluster.runFor(STEP);
    if (!sentChecks.hasMatched() || !lockPrimary.isServing(LOCK_PARTITION)) {
      throw new IllegalStateException("the deposed primary was not asked");
    }
    if (lockPrimary.getLog(LOCK_PARTITION).getLastIndex()
        > lockPrimary.findReplicas().getAppliedIndex(LOCK_PARTITION)) {
      throw new IllegalStateException("the deposed primary has an uncommitted record");
    }
    cluster.healNetwork();

    assertStale(put);
  }

  @Test
  void answersCheckWhileLockPartitionHasQueuedWrites() {
    Lock otherLock = cluster.awaitResult(holder.acquireLockAsync(prefix + "lock"));
    awaitSuccess(holder.putAsync(lockName, "a", PutOptions.defaults().fencedBy(otherLock)));
    FrameRules.Rule heldChecks = rules.holdFrames(checks.or(selectChecks(lockPrimary, keyPrimary)));
    var first = holder.transaction().fencedBy(lock).release(otherLock).commitAsync();
    var second = holder.transaction().fencedBy(otherLock).release(lock).commitAsync();
    cluster.runFor(STEP);

    heldChecks.remove();
    cluster.runFor(STEP);

    assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void returnsOriginalResultAfterGrantHasEnded() {
    FrameRules.Rule response = holdResponses();
    CompletableFuture<Long> put = holder.putAsync(key, "new", fenced);
    cluster.runUntil(response::hasMatched);
    moveLock();

    loseResponse(response);

    assertThat(awaitSuccess(put))
        .isEqualTo(cluster.awaitResult(successor.getAsync(key)).orElseThrow().version());
  }

  @Test
  void returnsOriginalResultWhileLockPartitionIsSilent() {
    FrameRules.Rule response = holdResponses();
    CompletableFuture<Long> put = holder.putAsync(key, "new", fenced);
    cluster.runUntil(response::hasMatched);
    holdAnswersToAllNodes();

    loseResponse(response);

    assertThat(awaitSuccess(put))
        .isEqualTo(cluster.awaitResult(successor.getAsync(key)).orElseThrow().version());
  }

  /** Attempt 1 arrives behind attempt 2, but only its check precedes the end of the grant. */
  @Test
  void refusesEarlierAttemptBehindRefusedOne() {
    FrameRules.Rule firstAttempt =
        rules.holdFrames(
            FrameRules.selectFrames(holderHost, keyPrimary, FrameTypes.REQUEST)
                .and(frame -> Request.decode(frame.body()).attempt() == 1));
    FrameRules.Rule lostCheck = rules.dropFrames(checks);
    CompletableFuture<Long> put = holder.putAsync(key, "late", fenced);
    cluster.runUntil(lostCheck::hasMatched);
    lostCheck.remove();
    cluster.runFor(ofMillis(5));
    FrameRules.Rule answers = rules.countFrames(selectAnswers(keyPrimary));
    firstAttempt.remove();
    cluster.runUntil(answers::hasMatched);
    moveLock();

    assertStale(put);
    assertThat(readValue(key)).isEqualTo("old");
  }

  @Test
  void voidsAnswerThatArrivesAfterTimeout() {
    FrameRules.Rule answer = holdAnswers();
    CompletableFuture<Long> put = holder.putAsync(key, "late", fenced);
    cluster.runUntil(answer::hasMatched);
    moveLock();

    assertThat(measureLatency(successor.getAsync(key))).isLessThan(ofMillis(150));
    assertThat(readValue(key)).isEqualTo("old");
    answer.remove();

    assertStale(put);
    assertThat(readValue(key)).isEqualTo("old");
  }

  @Test
  void voidsAnswerThatArrivesAfterHandover() {
    FrameRules.Rule answer = holdAnswers();
    CompletableFuture<Long> put = holder.putAsync(key, "late", fenced);
    cluster.runUntil(answer::hasMatched);
    moveLock();

    keyPrimary.getProcess().getEventLoop().execute(() -> keyPrimary.findReplicas().beginShutdown());
    cluster.runUntil(() -> !keyPrimary.isServing(keyPartition) && cluster.isServing(keyPartition));
    long lastIndex = keyPrimary.getLog(keyPartition).getLastIndex();
    answer.remove();
    cluster.runUntil(
        () -> put.isDone() || keyPrimary.getLog(keyPartition).getLastIndex() > lastIndex);

    assertThat(keyPrimary.getLog(keyPartition).getLastIndex())
        .isLessThanOrEqualTo(cluster.getPrimary(keyPartition).getLog(keyPartition).getLastIndex());

    assertStale(put);
    assertThat(readValue(key)).isEqualTo("old");
  }

  @Test
  void queuesNoWriteUntilLockPartitionAnswersAgain() {
    FrameRules.Rule answers = holdAnswersToAllNodes();
    CompletableFuture<Long> put = holder.putAsync(key, "new", fenced);
    cluster.runUntil(() -> cluster.getCount(Counters.Event.GRANT_CHECK_FAILURES) > 0);

    for (int count = 0; count < 100; count++) {
      assertThat(measureLatency(successor.getAsync(key))).isLessThan(STEP);
      cluster.runFor(STEP);
    }
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FAILURES)).isGreaterThan(1);
    answers.remove();

    awaitSuccess(put);
    assertThat(readValue(key)).isEqualTo("new");
  }

  @Test
  void failsDefinitelyWhileLockPartitionIsSilent() {
    holdAnswersToAllNodes();

    assertThat(awaitFailure(holder.putAsync(key, "new", fenced)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("lock's partition " + LOCK_PARTITION);
  }

  @Test
  void checksThroughAnotherNodeWhileLinkToLockPrimaryIsCut() {
    cluster.partitionNetwork(List.of(keyPrimary), List.of(lockPrimary));

    assertThat(measureLatency(holder.putAsync(key, "new", fenced))).isLessThan(ofSeconds(4));
    for (int count = 0; count < 50; count++) {
      assertThat(measureLatency(holder.putAsync(key, "new", fenced))).isLessThan(STEP);
      cluster.runFor(ofMillis(200));
    }
    moveLock();
    assertStale(holder.putAsync(key, "late", fenced));

    cluster.healNetwork();
    cluster.runFor(ofSeconds(5));
    assertStale(holder.putAsync(key, "late", fenced));
    cluster.runFor(STEP);
    FrameRules.Rule relayed = rules.countFrames(frame -> frame.type() == FrameTypes.RELAYED_GET);
    assertStale(holder.putAsync(key, "late", fenced));
    assertThat(relayed.hasMatched()).isFalse();
    assertThat(readValue(key)).isEqualTo("new");
  }

  @Test
  void skipsUnreachableRelay() {
    holdAnswers();
    rules.holdFrames(
        FrameRules.selectFrames(
            keyPrimary, cluster.getSecondaries(LOCK_PARTITION).getFirst(), FrameTypes.RELAYED_GET));

    assertThat(measureLatency(holder.putAsync(key, "new", fenced))).isLessThan(ofSeconds(7));
  }

  @Test
  void usesNoRelayedAnswerForLaterCheck() {
    cluster.partitionNetwork(List.of(keyPrimary), List.of(lockPrimary));
    awaitSuccess(holder.putAsync(key, "old", fenced));
    FrameRules.Rule answer = holdAnswersToAllNodes();
    var _ = holder.putAsync(key, "first", fenced);
    cluster.runUntil(answer::hasMatched);
    moveLock();
    CompletableFuture<Long> put = holder.putAsync(otherKey, "late", fenced);
    cluster.runFor(STEP);

    answer.remove();

    assertStale(put);
  }

  @Test
  void followsFailoverOfLockPartition() {
    lockPrimary.losePower();

    assertThat(measureLatency(holder.putAsync(key, "new", fenced))).isLessThan(ofSeconds(2));
  }

  @Test
  void extendsTimeoutForDistantLockPrimary() {
    for (SimulatedNode source : List.of(keyPrimary, lockPrimary)) {
      SimulatedNode target = source.equals(keyPrimary) ? lockPrimary : keyPrimary;
      cluster.getNetwork().setExtraDelay(source.getMachine(), target.getMachine(), ofMillis(80));
    }
    awaitSuccess(holder.putAsync(key, "first", fenced));

    assertThat(measureLatency(holder.putAsync(key, "second", fenced))).isLessThan(ofMillis(200));
  }

  @Test
  void countsChecksTowardsLimitOfPendingRequests() {
    keyPrimary.takeBufferMemory(128 << 10);
    FrameRules.Rule answers = holdAnswers();
    FrameRules.Rule sentChecks = rules.countFrames(checks);

    for (int index = 0; index < 50; index++) {
      var transaction = holder.transaction().put(key, "new");
      for (int token = 1; token <= 100; token++) {
        transaction.fencedBy(lockName, token);
      }
      var _ = transaction.commitAsync();
    }
    cluster.runFor(STEP);

    // A check takes over 256 bytes, and the share is 128 KiB.
    assertThat(sentChecks.getMatchCount()).isBetween(100, 512 + 100);
    answers.remove();
  }

  private CompletableFuture<Long> commitPut(String value, Lock... locks) {
    var transaction = holder.transaction().put(key, value);
    List.of(locks).forEach(transaction::fencedBy);
    return transaction.commitAsync();
  }

  private FrameRules.Rule holdResponses() {
    return rules.holdFrames(FrameRules.selectFrames(keyPrimary, holderHost, FrameTypes.RESPONSE));
  }

  final FrameRules.Rule holdAnswersToAllNodes() {
    return rules.holdFrames(
        cluster.getNodes().stream().map(this::selectAnswers).reduce(Predicate::or).orElseThrow());
  }

  private void loseResponse(FrameRules.Rule heldResponse) {
    FrameRules.Rule loss =
        rules.dropFrames(FrameRules.selectFrames(keyPrimary, holderHost, FrameTypes.RESPONSE));
    heldResponse.remove();
    cluster.runUntil(loss::hasMatched);
    loss.remove();
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
