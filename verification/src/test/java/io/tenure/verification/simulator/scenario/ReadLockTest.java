package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.PutOptions;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** T9: a read with a key that has a lease keeps its keys locked between its two rounds. */
class ReadLockTest extends CrossPartitionScenario {
  private final Lease lease = awaitSuccess(other.grantLeaseAsync(key, LeaseOptions.defaults()));
  private final PutOptions leased = PutOptions.defaults().lease(lease.id());

  ReadLockTest() {
    awaitSuccess(other.putAsync(key, "old", leased));
  }

  @Test
  void completesWhileEveryKeyChangesAndOthersAreDeleted() {
    var read = client.getAllAtomicallyAsync(List.of(key, prefix + "absent", thirdKey, homeKey));
    for (int round = 0; round < 1_000 && !read.isDone(); round++) {
      var _ = other.putAsync(key, "leased " + round, leased);
      var _ = other.putAsync(thirdKey, "third " + round);
      var _ = other.putAsync(homeKey, "home " + round);
      var _ = other.putAsync(prefix + "job", "job " + round);
      var _ = other.deleteAsync(prefix + "job");
      cluster.runFor(Duration.ofNanos(100_000));
    }

    assertThat(read).isCompleted();
    assertThat(read.join()).containsOnlyKeys(key, thirdKey, homeKey);
  }

  @Test
  void ignoresRemovalOfAnotherKeyBesideAbsentOne() {
    awaitSuccess(other.putAsync(prefix + "job", "done"));
    FrameRules.Rule firstRead = holdReads(step -> step.lockOwner() == null);
    FrameRules.Rule secondRound = holdLockedReads(step -> !step.returnsValues());
    var read = client.getAllAtomicallyAsync(List.of(key, prefix + "absent", homeKey));
    changeHomeKeyBetweenRounds(firstRead, secondRound);
    awaitSuccess(other.deleteAsync(prefix + "job"));
    FrameRules.Rule repetition = holdLockedReads(TransactionStep.Read::returnsValues);
    secondRound.remove();
    cluster.runFor(STEP);

    assertThat(repetition.hasMatched()).isFalse();
    assertThat(awaitSuccess(read)).containsOnlyKeys(key, homeKey);
  }

  @Test
  void delaysPutUntilSecondRound() {
    FrameRules.Rule secondRound = holdLockedReads(step -> !step.returnsValues());
    var read = startLockedRead(secondRound);
    CompletableFuture<Long> put = other.putAsync(key, "new", leased);
    cluster.runFor(STEP);
    assertThat(put).isNotDone();

    secondRound.remove();
    cluster.runFor(STEP);
    assertThat(put).isCompleted();
    assertThat(awaitSuccess(read).get(key).valueAsString()).isEqualTo("old");
  }

  @Test
  void delaysNoEndOfLeaseAndNoticesIt() {
    FrameRules.Rule secondRound = holdLockedReads(step -> !step.returnsValues());
    var read = startLockedRead(secondRound);
    CompletableFuture<Void> release = lease.releaseAsync();
    cluster.runFor(STEP);
    assertThat(release).isCompleted();

    assertThat(raceWithRule(read, secondRound)).containsOnlyKeys(homeKey);
  }

  @Test
  void freesKeysIfSecondRoundNeverArrives() {
    FrameRules.Rule secondRound = holdLockedReads(step -> !step.returnsValues());
    var read = startLockedRead(secondRound);
    cluster.runFor(ofMillis(500));
    CompletableFuture<Long> put = other.putAsync(key, "new", leased);
    cluster.runFor(ofMillis(600));
    assertThat(put).isCompleted();

    assertThat(raceWithRule(read, secondRound).get(key).valueAsString()).isEqualTo("new");
  }

  @Test
  void freesKeysAtFailedConditionOfLaterPartition() {
    FrameRules.Rule firstRead = holdReads(step -> step.lockOwner() == null);
    FrameRules.Rule lockedRead = holdLockedReads(TransactionStep.Read::returnsValues);
    var read = client.transaction().get(key).ifValue(homeKey, "old").commitWithResultAsync();
    changeHomeKeyBetweenRounds(firstRead, lockedRead);
    awaitSuccess(other.putAsync(homeKey, "new"));
    lockedRead.remove();
    assertThat(awaitFailure(read)).hasMessageContaining(homeKey);

    CompletableFuture<Long> put = other.putAsync(key, "new", leased);
    cluster.runFor(STEP);
    assertThat(put).isCompleted();
  }

  /** Runs a read until {@code lockedRule} holds one of its steps. */
  private CompletableFuture<Map<String, KeyValue>> startLockedRead(FrameRules.Rule lockedRule) {
    FrameRules.Rule firstRead = holdReads(step -> step.lockOwner() == null);
    var read = client.getAllAtomicallyAsync(List.of(key, homeKey));
    changeHomeKeyBetweenRounds(firstRead, lockedRule);
    return read;
  }

  private void changeHomeKeyBetweenRounds(FrameRules.Rule firstRead, FrameRules.Rule lockedRule) {
    cluster.runFor(STEP);
    awaitSuccess(other.putAsync(homeKey, "old"));
    firstRead.remove();
    cluster.runUntil(lockedRule::hasMatched);
  }

  private FrameRules.Rule holdLockedReads(Predicate<TransactionStep.Read> selector) {
    return holdReads(step -> step.lockOwner() != null && selector.test(step));
  }

  private FrameRules.Rule holdReads(Predicate<TransactionStep.Read> selector) {
    return rules.holdFrames(
        selectSteps(step -> step instanceof TransactionStep.Read read && selector.test(read)));
  }
}
