package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.WatchOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.FrameRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shared locks and permits (P3, R12). */
class SharedLockTest extends ScriptedPartition {
  private static final String NAME = "furnace";
  private static final LockOptions.Builder EXCLUSIVE = LockOptions.ttl(ofSeconds(10));
  private static final LockOptions SHARED = EXCLUSIVE.shared();

  @Test
  void grantsNoMoreWeightThanThePermits() {
    Lock heavy = acquireLock(EXCLUSIVE.mode(LockMode.ofPermits(4, 3)));
    assertRefused(EXCLUSIVE.mode(LockMode.ofPermits(4, 2)), LockHeldException.class);
    Lock light = acquireLock(EXCLUSIVE.permits(4));
    assertRefused(EXCLUSIVE.permits(4), LockHeldException.class);
    assertRefused(EXCLUSIVE, LockHeldException.class);
    assertThat(listTokens()).containsExactly(heavy.fencingToken(), light.fencingToken());

    CompletableFuture<Lock> waiter = enqueueWaiter(EXCLUSIVE.mode(LockMode.ofPermits(4, 2)));
    cluster.awaitResult(light.releaseAsync());
    deliverMessages();
    assertThat(waiter).isNotDone();
    cluster.awaitResult(heavy.releaseAsync());
    assertThat(cluster.awaitResult(waiter).fencingToken()).isGreaterThan(light.fencingToken());
  }

  @Test
  void refusesAnotherCapacityWhileAHolderOrWaiterHasOne() {
    Lock exclusive = acquireLock(EXCLUSIVE);
    CompletableFuture<Lock> waiter = enqueueWaiter(EXCLUSIVE.permits(8));
    assertRefused(EXCLUSIVE.permits(4).waitUpTo(ofHours(1)), ConditionFailedException.class);
    cluster.awaitResult(exclusive.releaseAsync());
    Lock permit = cluster.awaitResult(waiter);
    assertRefused(SHARED, ConditionFailedException.class);
    cluster.awaitResult(permit.releaseAsync());
    assertThat(acquireLock(EXCLUSIVE.permits(4)).isHeld()).isTrue();
  }

  @Test
  void refusesAnUpgradeUnderOneLease() {
    Lease lease = cluster.awaitResult(client.grantLeaseAsync(NAME, LeaseOptions.defaults()));
    Lock shared = acquireLock(LockOptions.lease(lease).shared());
    Operation upgrade = new Mutation.Acquire(encodeName(), lease.id(), 0, "", /* queue= */ true);
    assertThat(runOperation(upgrade)).isInstanceOf(Result.Conflict.class);
    assertThat(listTokens()).containsExactly(shared.fencingToken());
  }

  @Test
  void letsNoSharedRequestOvertakeAnExclusiveWaiter() {
    Lock reader = acquireLock(SHARED);
    CompletableFuture<Lock> writer = enqueueWaiter(EXCLUSIVE);
    assertRefused(SHARED, LockHeldException.class);
    CompletableFuture<Lock> laterReader = enqueueWaiter(SHARED);
    cluster.awaitResult(reader.releaseAsync());
    Lock written = cluster.awaitResult(writer);
    assertThat(laterReader).isNotDone();
    cluster.awaitResult(written.releaseAsync());
    assertThat(cluster.awaitResult(laterReader).isHeld()).isTrue();
  }

  @Test
  void grantsEveryWaiterThatFitsInOrder() {
    Lock writer = acquireLock(EXCLUSIVE);
    List<CompletableFuture<Lock>> readers = enqueueReaders(300);
    cluster.awaitResult(writer.releaseAsync());
    assertThat(awaitTokens(readers)).isSorted().doesNotHaveDuplicates().isEqualTo(listTokens());
  }

  @Test
  void grantsTheWaitersBehindOneThatLeavesTheQueue() {
    acquireLock(SHARED);
    CompletableFuture<Lock> writer = enqueueWaiter(EXCLUSIVE);
    CompletableFuture<Lock> reader = enqueueWaiter(SHARED);
    writer.cancel(false);
    cluster.runUntil(reader::isDone, ofSeconds(1));
    assertThat(listTokens()).hasSize(2);
  }

  @Test
  void continuesTheGrantsAfterAFailoverBetweenTheirRecords() {
    Lock writer = acquireLock(EXCLUSIVE.ttl(ofHours(1)));
    // The primary appends the records beyond its first turn only after a commit.
    List<CompletableFuture<Lock>> readers = enqueueReaders(200);
    FrameRules.Rule acknowledgements = rules.holdFrames(selectAcknowledgements(nodeB, 0));
    var _ = writer.releaseAsync();
    deliverMessages();
    promoteNode(nodeB);
    awaitEpoch(nodeA, getConfig().epoch()); // Or it would still commit, and continue by itself.
    acknowledgements.remove();
    assertThat(awaitTokens(readers)).doesNotHaveDuplicates();
    assertThat(listTokens()).hasSize(200);
  }

  @Test
  void fencesByTheGrantAndNotByTheHighestToken() {
    Lock older = acquireLock(SHARED);
    Lock middle = acquireLock(SHARED);
    Lock newer = acquireLock(SHARED);
    cluster.awaitResult(middle.releaseAsync());
    assertThat(putFenced(older)).isPositive();
    assertThat(putFenced(newer)).isPositive();
    assertThatThrownBy(() -> putFenced(middle)).isInstanceOf(StaleTokenException.class);
  }

  @Test
  void expiresOnlyTheGrantThatIsNotRenewed() {
    Lock renewed = acquireLock(EXCLUSIVE.ttl(ofSeconds(1)).permits(2));
    acquireLock(EXCLUSIVE.ttl(ofSeconds(2)).permits(2).withoutRenewal());
    CompletableFuture<Lock> waiter = enqueueWaiter(EXCLUSIVE.permits(2));
    cluster.runUntil(waiter::isDone, ofSeconds(3));
    assertThat(listTokens()).containsExactly(renewed.fencingToken(), waiter.join().fencingToken());
  }

  @Test
  void keepsGrantsAndWaitersThroughARestartOfEveryNode() {
    LockOptions permit = EXCLUSIVE.ttl(ofHours(1)).permits(2);
    Lock first = acquireLock(permit);
    Lock second = acquireLock(permit);
    CompletableFuture<Lock> waiter = enqueueWaiter(permit);
    cluster.runFor(ofSeconds(30));
    stopNodes(nodeA, nodeB, nodeC);
    assertRecovery();
    assertThat(listTokens()).containsExactly(first.fencingToken(), second.fencingToken());
    assertThat(waiter).isNotDone();
    cluster.awaitResult(first.releaseAsync());
    assertThat(cluster.awaitResult(waiter).fencingToken()).isGreaterThan(second.fencingToken());
  }

  @Test
  void resumesASnapshotBetweenTheGrantsOfOneLock() {
    acquireLock(SHARED);
    acquireLock(SHARED);
    acquireLock(SHARED);
    cluster.awaitResult(client.acquireLockAsync("furnacd", EXCLUSIVE));
    FeedBatch batch =
        pollBatch(cluster.awaitResult(client.openFeedAsync(FeedOptions.fromSnapshot())));
    assertThat(batch.changes()).hasSize(4);
    for (int count = 1; count < 4; count++) {
      FeedCursor cursor = FeedCursor.parse(batch.cursorAfter(count).toString());
      FeedReader resumed = cluster.awaitResult(client.openFeedAsync(FeedOptions.from(cursor)));
      assertThat(pollBatch(resumed).changes().stream().map(Change::id))
          .containsExactlyElementsOf(batch.changes().stream().skip(count).map(Change::id).toList());
      resumed.close();
    }
  }

  @Test
  void watchesEachGrantWithItsMode() {
    Lock first = acquireLock(EXCLUSIVE.permits(3));
    Lock second = acquireLock(EXCLUSIVE.mode(LockMode.ofPermits(3, 2)));
    FeedReader watch = cluster.awaitResult(client.watchAsync(WatchOptions.lock(NAME)));
    List<Change> changes = new ArrayList<>(pollBatch(watch).changes());
    cluster.awaitResult(second.releaseAsync());
    changes.addAll(pollBatch(watch).changes());
    assertThat(changes)
        .map(
            change ->
                List.of(
                    change.kind(),
                    change.token(),
                    change.lockMode().weight(),
                    change.valueAsString()))
        .containsExactly(
            List.of(Change.Kind.SHARED_LOCK_GRANT, first.fencingToken(), 1, ""),
            List.of(Change.Kind.SHARED_LOCK_GRANT, second.fencingToken(), 2, ""),
            List.of(Change.Kind.SHARED_LOCK_RELEASE, second.fencingToken(), 2, ""));
  }

  @Test
  void omitsSharedLocksFromTheListingsOfAnEarlierRelease() {
    acquireLock(SHARED);
    Lock exclusive = cluster.awaitResult(client.acquireLockAsync("press", EXCLUSIVE));
    assertThat(runLockRead(new Operation.ShowLock(encodeName(), /* includesShared= */ false)))
        .isEmpty();
    assertThat(
            runLockRead(
                new Operation.ListLocks(encodeName(), new byte[0], 9, /* includesShared= */ false)))
        .isEmpty();
    assertThat(
            runLockRead(
                new Operation.ListLocks(
                    new byte[] {'p'}, new byte[0], 9, /* includesShared= */ false)))
        .map(LockStatus::token)
        .containsExactly(exclusive.fencingToken());
  }

  private static byte[] encodeName() {
    return NAME.getBytes(StandardCharsets.UTF_8);
  }

  private Result runOperation(Operation operation) {
    return cluster.awaitResult(OperationClient.of(client).submitOperation(0, operation, null));
  }

  private List<LockStatus> runLockRead(Operation operation) {
    return ((Result.LockPage) runOperation(operation)).locks();
  }

  private FeedBatch pollBatch(FeedReader reader) {
    return cluster.awaitResult(reader.pollAsync(ofSeconds(5))).orElseThrow();
  }

  private long putFenced(Lock lock) {
    return cluster.awaitResult(
        client.putAsync("key", new byte[0], PutOptions.defaults().fencedBy(lock)));
  }

  private Lock acquireLock(LockOptions options) {
    return cluster.awaitResult(client.acquireLockAsync(NAME, options));
  }

  private void assertRefused(LockOptions options, Class<? extends Throwable> expectedType) {
    assertThatThrownBy(() -> acquireLock(options)).isInstanceOf(expectedType);
  }

  private CompletableFuture<Lock> enqueueWaiter(LockOptions options) {
    CompletableFuture<Lock> waiter = client.acquireLockAsync(NAME, options.waitUpTo(ofHours(1)));
    deliverMessages();
    assertThat(waiter).isNotDone();
    return waiter;
  }

  private List<CompletableFuture<Lock>> enqueueReaders(int count) {
    LockOptions options = SHARED.waitUpTo(ofHours(1));
    List<CompletableFuture<Lock>> readers =
        IntStream.range(0, count).mapToObj(_ -> client.acquireLockAsync(NAME, options)).toList();
    cluster.runFor(ofSeconds(1));
    assertThat(getLockInfo().waiterCount()).isEqualTo(count);
    return readers;
  }

  private List<Long> awaitTokens(List<CompletableFuture<Lock>> acquisitions) {
    cluster.runUntil(() -> acquisitions.stream().allMatch(CompletableFuture::isDone), ofSeconds(8));
    return acquisitions.stream().map(lock -> lock.join().fencingToken()).toList();
  }

  private LockInfo getLockInfo() {
    return cluster.awaitResult(client.getLockInfoAsync(NAME)).orElseThrow();
  }

  private List<Long> listTokens() {
    return getLockInfo().grants().stream().map(LockInfo.Grant::fencingToken).toList();
  }
}
