package io.tenure.client.internal.hold;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.LossExecutor;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests R13. */
class HoldTest {
  private static final long TOKEN = 5;
  private static final long LEASE_ID = LeaseIds.createLeaseId(0, TOKEN);
  private static final Result GRANTED = new Result.LockGranted(TOKEN, LEASE_ID, 10_000);
  private static final Result QUEUED = new Result.Queued(LEASE_ID, TOKEN, 10_000);
  private static final Result RENEWED = new Result.LeaseGranted(LEASE_ID, 10_000, 10_000);
  private static final Result LEASE_ENDED = new Result.Failure(ErrorCode.LEASE_NOT_FOUND, "ended");
  private static final LockOptions WAITING = LockOptions.defaults().waitUpTo(Duration.ofMinutes(1));

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Simulation simulation = cluster.simulation;
  private final EventLoop loop = cluster.clientProcess.getEventLoop();
  private final TenureClient client =
      cluster.await(cluster.connectAsync(ClientOptions.endpoints("node-0:1")));
  private final String name = cluster.getKey(0);
  private final Map<Class<?>, Result> results = new HashMap<>();
  private final List<Long> lossTimes = new ArrayList<>();

  @BeforeEach
  void scriptResults() {
    results.put(Mutation.Acquire.class, GRANTED);
    results.put(Operation.CheckToken.class, GRANTED);
    results.put(Operation.GrantLease.class, RENEWED);
    results.put(Operation.RenewLease.class, RENEWED);
    List.of(Mutation.Release.class, Operation.CancelWait.class, Operation.RevokeLease.class)
        .forEach(type -> results.put(type, new Result.Written(9, 0)));
    cluster.script = attempt -> results.get(attempt.getOperation().getClass());
  }

  @Test
  void renewsEveryQuarterOfThePeriodThroughFailover() {
    Lock lock = acquireLock(LockOptions.defaults());
    List<Long> deadlines = new ArrayList<>();
    lock.onRenewed(deadlines::add);
    cluster.nodes.get(0).machine.losePower();
    simulation.schedule(ofMillis(7_800), () -> cluster.promoteNode(0, 1));
    simulation.runFor(ofSeconds(100));

    assertThat(lock.isHeld()).isTrue();
    assertThat(deadlines).hasSizeBetween(36, 43).isSorted().endsWith(lock.deadlineNanos());
    assertThat(lossTimes).isEmpty();
  }

  @Test
  void keepsALeaseWhoseRenewalsEachTakeOverHalfOfItsPeriod() {
    Lock lock = acquireLock(LockOptions.defaults());
    EventLoop nodeLoop = cluster.nodes.get(0).process.getEventLoop();
    cluster.script =
        attempt -> {
          nodeLoop.schedule(ofMillis(5_500).toNanos(), () -> attempt.sendResult(RENEWED));
          return null;
        };

    simulation.runFor(ofSeconds(100));

    assertThat(lock.isHeld()).isTrue();
    assertThat(cluster.findAttempts(Operation.RenewLease.class)).hasSizeBetween(38, 46);
  }

  @Test
  void countsAnOverlappedRenewalFromItsOwnSend() {
    results.remove(Operation.RenewLease.class);
    Lock lock = acquireLock(LockOptions.defaults());
    var first = cluster.awaitAttempt(Operation.RenewLease.class, 0);
    long firstSendNanos = loop.getNanos();
    cluster.awaitAttempt(Operation.RenewLease.class, 1);

    first.sendResult(RENEWED);
    simulation.runFor(ofMillis(10));

    assertThat(Duration.ofNanos(lock.deadlineNanos() - firstSendNanos))
        .isBetween(ofMillis(8_790), ofMillis(8_800));
  }

  @Test
  void retriesOneRenewalAtATimeAndNoneAfterTheLoss() {
    results.put(Operation.RenewLease.class, new Result.Failure(ErrorCode.UNAVAILABLE, "blocked"));
    acquireLock(LockOptions.defaults());
    simulation.runUntil(() -> !lossTimes.isEmpty(), ofSeconds(11));
    simulation.runFor(ofMillis(10));
    int attemptCount = cluster.findAttempts(Operation.RenewLease.class).size();

    simulation.runFor(ofSeconds(10));

    assertThat(attemptCount).isBetween(55, 72);
    assertThat(cluster.findAttempts(Operation.RenewLease.class)).hasSize(attemptCount);
  }

  @Test
  void countsTheTimeLeftFromTheFirstSend() {
    results.remove(Mutation.Acquire.class);
    long startNanos = loop.getNanos();
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name);
    cluster.awaitAttempt(Mutation.Acquire.class, 0);
    simulation.runFor(ofSeconds(2));
    cluster.promoteNode(0, 1);
    cluster
        .awaitAttempt(Mutation.Acquire.class, 1)
        .sendResult(new Result.LockGranted(TOKEN, LEASE_ID, 9_000));
    assertThat(Duration.ofNanos(cluster.await(acquisition).deadlineNanos() - startNanos))
        .isBetween(ofMillis(7_920), ofMillis(7_921));
  }

  @Test
  void reportsLossBeforeTheDeadlineWhileARenewalHangs() {
    results.remove(Operation.RenewLease.class);
    Lock lock = acquireLock(LockOptions.defaults());
    long deadlineNanos = lock.deadlineNanos();
    simulation.runUntil(() -> !lossTimes.isEmpty(), ofSeconds(11));
    cluster.awaitAttempt(Operation.RenewLease.class, 0).sendResult(RENEWED);
    simulation.runFor(ofMillis(5));

    assertThat(lock.isHeld()).isFalse();
    assertThat(lossTimes)
        .singleElement()
        .matches(nanos -> nanos < deadlineNanos && nanos > deadlineNanos - 50_000_000);
  }

  @Test
  void staysLostWhenARenewalIsReceivedAfterAPause() {
    Lock lock = acquireLock(LockOptions.defaults());
    cluster.awaitAttempt(Operation.RenewLease.class, 0);
    cluster.clientProcess.pause();
    simulation.runFor(ofSeconds(8));
    assertThat(lock.isHeld()).isFalse();
    cluster.clientProcess.resume();
    simulation.runFor(ofMillis(10));
    assertThat(lock.isHeld()).isFalse();
    assertThat(lossTimes).hasSize(1);
  }

  @Test
  void reportsLossWhenARenewalIsRefused() {
    results.put(Operation.RenewLease.class, LEASE_ENDED);
    Lock lock = acquireLock(LockOptions.defaults());
    simulation.runFor(ofSeconds(4));
    lock.onLost(() -> lossTimes.add(0L));
    simulation.runFor(ofMillis(1));
    assertThat(lossTimes).hasSize(2);
  }

  @Test
  void renewsALateGrantBeforeReturningIt() {
    results.remove(Mutation.Acquire.class);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name);
    simulation.runFor(ofSeconds(12));
    cluster.awaitAttempt(Mutation.Acquire.class, 0).sendResult(GRANTED);
    assertThat(cluster.await(acquisition).timeLeft()).isGreaterThan(ofMillis(8_700));
  }

  @Test
  void acquiresOnlyOnceIfTheGrantExpiredBeforeItsReply() {
    results.remove(Mutation.Acquire.class);
    results.put(Operation.RenewLease.class, LEASE_ENDED);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name);
    simulation.runFor(ofSeconds(12));
    cluster.awaitAttempt(Mutation.Acquire.class, 0).sendResult(GRANTED);
    assertThat(cluster.awaitFailure(acquisition)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.findAttempts(Mutation.Acquire.class)).hasSize(1);
  }

  @Test
  void renewsAWaitersLeaseWithoutHoldingBackRequestIds() {
    results.put(Mutation.Acquire.class, QUEUED);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name, WAITING.withoutRenewal());
    cluster.awaitAttempt(Operation.AwaitGrant.class, 3).sendResult(GRANTED);
    assertThat(cluster.await(acquisition).timeLeft()).isGreaterThan(ofMillis(8_700));

    var renewals = cluster.findAttempts(Operation.RenewLease.class);
    assertThat(renewals)
        .hasSizeGreaterThan(8)
        .allMatch(
            attempt -> attempt.request().firstIncompleteSequence() == attempt.request().sequence());
    simulation.runFor(ofSeconds(20));
    assertThat(cluster.findAttempts(Operation.RenewLease.class)).hasSameSizeAs(renewals);
  }

  @Test
  void movesAWaitToTheSuccessorOfASilentPrimary() {
    results.put(Mutation.Acquire.class, QUEUED);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name, WAITING);
    cluster.awaitAttempt(Operation.AwaitGrant.class, 0);
    cluster.nodes.get(0).process.pause();
    long pauseNanos = simulation.getNanos();
    results.put(Operation.AwaitGrant.class, GRANTED);
    simulation.schedule(ofMillis(500), () -> cluster.promoteNode(0, 1));
    cluster.await(acquisition);
    assertThat(cluster.getTimeSince(pauseNanos)).isLessThan(ofMillis(550));
  }

  @Test
  void queuesAgainWhenAWaitersLeaseEnds() {
    results.put(Mutation.Acquire.class, QUEUED);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name, WAITING);
    cluster.awaitAttempt(Operation.AwaitGrant.class, 0).sendResult(LEASE_ENDED);
    results.put(Mutation.Acquire.class, GRANTED);
    assertThat(cluster.await(acquisition).isHeld()).isTrue();
  }

  @Test
  void leavesTheQueueWhenTheWaitTimeEnds() {
    results.put(Mutation.Acquire.class, QUEUED);
    assertThat(
            cluster.await(
                client.tryAcquireLockAsync(name, LockOptions.defaults().waitUpTo(ofSeconds(2)))))
        .isEmpty();
    simulation.runFor(ofSeconds(20));
    assertThat(cluster.findAttempts(Operation.CancelWait.class)).hasSize(1);
    assertThat(cluster.findAttempts(Operation.RenewLease.class)).isEmpty();
  }

  @Test
  void releasesAGrantWheneverItsFutureIsCancelled() {
    boolean cancelled = true;
    for (int eventCount = 0; cancelled; eventCount++) {
      cluster.attempts.clear();
      CompletableFuture<Lock> acquisition = client.acquireLockAsync(name);
      long lastEvent = simulation.getEventCount() + eventCount;
      simulation.runUntil(() -> simulation.getEventCount() >= lastEvent, ofSeconds(10));
      cancelled = acquisition.cancel(true);
      simulation.runFor(ofSeconds(10));
      int releaseCount =
          cluster.findAttempts(Operation.CancelWait.class).size()
              + cluster.findAttempts(Mutation.Release.class).size();
      assertThat(releaseCount)
          .isEqualTo(cancelled ? cluster.findAttempts(Mutation.Acquire.class).size() : 0);
    }
  }

  @Test
  void releasesAGrantWhoseReplyWasLostUntilTheTimeout() {
    results.remove(Mutation.Acquire.class);
    assertThat(cluster.awaitFailure(client.acquireLockAsync(name)))
        .isInstanceOf(OutcomeUnknownException.class);
    results.put(Mutation.Acquire.class, GRANTED);
    assertThat(cluster.awaitAttempt(Operation.CancelWait.class, 0).getOperation())
        .hasFieldOrPropertyWithValue("leaseId", LEASE_ID);
    assertThat(
            cluster.findAttempts(Mutation.Acquire.class).stream()
                .map(attempt -> attempt.request().sequence())
                .distinct())
        .hasSize(1);
  }

  @Test
  void cancelsAnUnknownGrantOfASharedLeaseBeforeAcquiringAgain() {
    Lease lease = cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults()));
    results.remove(Mutation.Acquire.class);
    results.remove(Operation.CancelWait.class);
    assertThat(cluster.awaitFailure(client.acquireLockAsync(name, LockOptions.lease(lease))))
        .isInstanceOf(OutcomeUnknownException.class);

    results.put(Mutation.Acquire.class, GRANTED);
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(name, LockOptions.lease(lease));
    var repeatedCancellation = cluster.awaitAttempt(Operation.CancelWait.class, 1);
    assertThat(acquisition).isNotDone();
    repeatedCancellation.sendResult(new Result.Written(9, 0));
    Lock lock = cluster.await(acquisition);
    assertThat(cluster.awaitFailure(client.acquireLockAsync(name, LockOptions.lease(lease))))
        .isInstanceOf(LockHeldException.class);
    assertThat(lock.isHeld()).isTrue();
    cluster.await(lease.releaseAsync());
    assertThat(lock.isHeld()).isFalse();
  }

  @Test
  void releasesTheGrantOfATransactionThatTimedOut() {
    assertThat(
            cluster.awaitFailure(
                client.transaction().acquire(name, LockOptions.defaults()).commitWithResultAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
    results.put(
        Operation.Transaction.class, new Result.Written(TOKEN, 0, false, List.of(), 10_000));
    assertThat(cluster.awaitAttempt(Operation.CancelWait.class, 0).getOperation())
        .hasFieldOrPropertyWithValue("leaseId", LEASE_ID);
  }

  @Test
  void keepsAnAcquisitionThatAwaitsACancellationAheadOfLaterWrites() {
    LockOptions options =
        LockOptions.lease(cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults())));
    results.put(Mutation.Acquire.class, QUEUED);
    results.put(Mutation.Put.class, new Result.Written(9, 0));
    results.put(Operation.Transaction.class, new Result.Written(8, 0, false, List.of(), 10_000));
    results.remove(Operation.CancelWait.class);
    cluster.await(client.tryAcquireLockAsync(name, options.waitUpTo(ofSeconds(1))));

    var transaction =
        client.transaction().acquire(name, options).put(name, "running").commitWithResultAsync();
    CompletableFuture<Long> put = client.putAsync(name, "paused");
    // The first cancellation times out, and the second is a new call.
    cluster.awaitAttempt(Operation.CancelWait.class, 1).sendResult(new Result.Written(7, 0));
    cluster.await(transaction);
    cluster.await(put);
    assertThat(cluster.attempts)
        .containsSubsequence(
            cluster.awaitAttempt(Operation.Transaction.class, 0),
            cluster.awaitAttempt(Mutation.Put.class, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void decidesAnAcquisitionAfterAnEarlierReleasingTransaction(boolean committed) {
    LockOptions options =
        LockOptions.lease(cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults())));
    Lock lock = acquireLock(options);
    results.put(Mutation.Acquire.class, new Result.LockGranted(TOKEN + 5, LEASE_ID, 10_000));
    results.put(
        Operation.Transaction.class,
        committed
            ? new Result.Written(9, 0)
            : new Result.Conflict(ErrorCode.CONDITION_FAILED, "exists", 0, 3, null));
    var unused = client.transaction().ifAbsent(name).release(lock).commitAsync();
    var acquisition = client.tryAcquireLockAsync(name, options);
    // This release is queued behind the acquisition, which therefore must not wait for it.
    var release = client.releaseLockAsync(name, TOKEN);

    assertThat(cluster.await(acquisition).isPresent()).isEqualTo(committed);
    cluster.await(release);
    assertThat(cluster.findAttempts(Mutation.Acquire.class)).hasSize(committed ? 2 : 1);
  }

  @Test
  void acquiresUnderASharedLeaseWheneverAnEarlierAcquisitionIsCancelled() {
    LockOptions options =
        LockOptions.lease(cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults())));
    boolean cancelled = true;
    for (int eventCount = 0; cancelled; eventCount++) {
      CompletableFuture<Lock> acquisition = client.acquireLockAsync(name, options);
      long lastEvent = simulation.getEventCount() + eventCount;
      simulation.runUntil(() -> simulation.getEventCount() >= lastEvent, ofSeconds(10));
      cancelled = acquisition.cancel(true);
      if (cancelled) {
        cluster.await(cluster.await(client.acquireLockAsync(name, options)).releaseAsync());
      }
    }
  }

  @Test
  void suspendsAHoldWhileATransactionMayReleaseIt() {
    Lock lock = acquireLock(LockOptions.defaults());
    CompletableFuture<Long> refused =
        client.transaction().ifAbsent(name).release(lock).commitAsync();
    var attempt = cluster.awaitAttempt(Operation.Transaction.class, 0);
    assertThat(lock.isHeld()).isFalse();
    attempt.sendResult(new Result.Conflict(ErrorCode.CONDITION_FAILED, "exists", 0, 3, null));
    assertThat(cluster.awaitFailure(refused)).isInstanceOf(ConditionFailedException.class);
    assertThat(lock.isHeld()).isTrue();

    CompletableFuture<Long> committed = client.transaction().release(lock).commitAsync();
    results.put(Operation.RenewLease.class, LEASE_ENDED);
    simulation.runFor(ofSeconds(5));
    cluster.awaitAttempt(Operation.Transaction.class, 1).sendResult(new Result.Written(9, 0));
    cluster.await(committed);
    simulation.runFor(ofSeconds(20));
    assertThat(lossTimes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsLossBeforeTheDeadlineWhileAReleasingTransactionHangs(boolean renewalRefused) {
    results.put(Operation.RenewLease.class, renewalRefused ? LEASE_ENDED : null);
    Lock lock = acquireLock(LockOptions.defaults());
    var unused = client.transaction().release(lock).commitAsync();
    simulation.runFor(ofSeconds(40));
    assertThat(lossTimes).singleElement().matches(nanos -> nanos < lock.deadlineNanos());
  }

  @Test
  void reportsLossOfOneLockWhenItsReleasingTransactionHasAnUnknownOutcome() {
    Lease lease = cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults()));
    Lock lock = acquireLock(LockOptions.lease(lease));
    assertThat(
            cluster.awaitFailure(client.transaction().ifAbsent(name).release(lock).commitAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
    cluster.awaitAttempt(Mutation.Release.class, 0);
    assertThat(lossTimes).hasSize(1);
    assertThat(lease.isHeld()).isTrue();
  }

  @Test
  void reportsALossThatPrecedesAReleasingTransaction() {
    results.put(Operation.Transaction.class, new Result.Written(9, 0));
    Lock lock = acquireLock(LockOptions.defaults());
    cluster.clientProcess.pause();
    simulation.runFor(ofSeconds(20));
    var commit = client.transaction().release(lock).commitAsync();
    cluster.clientProcess.resume();
    cluster.await(commit);
    assertThat(lossTimes).hasSize(1);
  }

  @Test
  void survivesAStallOfSixtyPercentAlthoughThreadsStartSlowly() {
    Lock lock = cluster.await(connectWithSlowThreadStarts().acquireLockAsync(name));
    for (int round = 0; round < 5; round++) {
      results.remove(Operation.RenewLease.class);
      var renewal =
          cluster.awaitAttempt(
              Operation.RenewLease.class, cluster.findAttempts(Operation.RenewLease.class).size());
      simulation.runFor(ofMillis(5_900));
      assertThat(lock.isHeld()).isTrue();
      results.put(Operation.RenewLease.class, RENEWED);
      renewal.sendResult(RENEWED);
      simulation.runFor(ofSeconds(5));
    }
  }

  @Test
  void startsLossCallbacksEarlyEnoughForSlowAndFailingThreadStarts() {
    results.remove(Operation.RenewLease.class);
    Lock lock = cluster.await(connectWithSlowThreadStarts().acquireLockAsync(name));
    lock.onLost(() -> lossTimes.add(loop.getNanos()));
    simulation.runFor(ofSeconds(20));
    assertThat(lossTimes).singleElement().matches(nanos -> nanos < lock.deadlineNanos());
  }

  private TenureClient connectWithSlowThreadStarts() {
    AtomicInteger failureCount = new AtomicInteger(3);
    LossExecutor executor =
        new LossExecutor() {
          @Override
          public void execute(Runnable callback) {
            if (failureCount.getAndDecrement() > 0) {
              throw new OutOfMemoryError("unable to create native thread");
            }
            loop.schedule(getStartDelayNanos(), callback);
          }

          @Override
          public long getStartDelayNanos() {
            return ofMillis(1_200).toNanos();
          }
        };
    return connectWithLossExecutor(executor);
  }

  private TenureClient connectWithLossExecutor(LossExecutor executor) {
    SharedMemoryLimit memory = new SharedMemoryLimit(0);
    ClientRuntime runtime =
        new ClientRuntime(
            loop,
            cluster.clientProcess.getNetwork(),
            loop,
            executor,
            () -> 0,
            null,
            memory,
            memory);
    return cluster.await(Clients.connectAsync(runtime, ScriptedCluster.createOptions()));
  }

  @Test
  void sendsAReleaseAheadOfQueuedBulkWritesToAnotherPartition() {
    int otherPartition = (cluster.getPartition(name) + 1) % ScriptedCluster.NODE_COUNT;
    String key = cluster.getKey(otherPartition);
    cluster.promoteNode(otherPartition, cluster.getPartition(name));
    results.put(Operation.Get.class, new Result.NotFound(1));
    cluster.await(client.getAsync(key));
    Lock lock = acquireLock(LockOptions.defaults());
    List<CompletableFuture<Long>> puts =
        IntStream.range(0, 50).mapToObj(i -> client.putAsync(key, new byte[1 << 20])).toList();
    cluster.await(lock.releaseAsync());
    assertThat(cluster.attempts.indexOf(cluster.awaitAttempt(Mutation.Release.class, 0)))
        .isLessThan(puts.size() / 5);
  }

  @Test
  void sendsAReleaseBehindQueuedWritesToItsPartition() {
    Lock lock = acquireLock(LockOptions.defaults());
    cluster.nodes.get(0).connections.get(0).send(new Credit(true, 32 << 20));
    List<CompletableFuture<Long>> puts =
        IntStream.range(0, 20).mapToObj(i -> client.putAsync(name, new byte[1 << 20])).toList();
    cluster.await(lock.releaseAsync());
    var lastPut = cluster.findAttempts(Mutation.Put.class).get(puts.size() - 1);
    var release = cluster.awaitAttempt(Mutation.Release.class, 0);
    assertThat(cluster.attempts).containsSubsequence(lastPut, release);
    assertThat(release.request().predecessorSequence()).isEqualTo(lastPut.request().sequence());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void releasesOnlyRenewedLocksOnClose(boolean renewed) {
    acquireLock(renewed ? LockOptions.defaults() : LockOptions.defaults().withoutRenewal());
    cluster.await(client.closeAsync());
    simulation.runFor(ofSeconds(20));
    assertThat(cluster.findAttempts(Mutation.Release.class)).hasSize(renewed ? 1 : 0);
    assertThat(lossTimes).hasSize(1);
  }

  /**
   * Just after closing has started the loss callback, another thread marks the hold as released,
   * and is paused before it can pass its release to the event loop.
   */
  @Test
  void releasesOnCloseBesideAConcurrentRelease() {
    List<Lock> unreleased = new ArrayList<>();
    TenureClient closingClient =
        connectWithLossExecutor(
            new LossExecutor() {
              @Override
              public void execute(Runnable callback) {
                loop.schedule(ofMillis(10).toNanos(), callback);
              }

              @Override
              public void addReservations(int delta) {
                if (delta < 0 && !unreleased.isEmpty()) {
                  ((LocalHold) unreleased.remove(0)).markReleased();
                }
              }
            });
    Lock lock = cluster.await(closingClient.acquireLockAsync(name));
    lock.onLost(() -> lossTimes.add(loop.getNanos()));
    unreleased.add(lock);

    cluster.await(closingClient.closeAsync());

    assertThat(lossTimes).hasSize(1);
    assertThat(cluster.findAttempts(Mutation.Release.class)).isNotEmpty();
  }

  /** After a pause, a worker thread can see the loss and release before the loss timer runs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsALossThatPrecedesTheRelease(boolean sharedLease) {
    Lease lease = cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults()));
    Lock lock = acquireLock(sharedLease ? LockOptions.lease(lease) : LockOptions.defaults());
    cluster.clientProcess.pause();
    simulation.runFor(ofSeconds(20));
    assertThat(lock.isHeld()).isFalse();
    (sharedLease ? lease : lock).close();
    cluster.clientProcess.resume();
    simulation.runFor(ofSeconds(1));
    assertThat(lossTimes).hasSize(1);
  }

  @Test
  void reportsNoLossAfterAReleaseThatPrecedesAPause() {
    Lease lease = cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults()));
    acquireLock(LockOptions.lease(lease));
    cluster.clientProcess.pause();
    CompletableFuture<Void> release = lease.releaseAsync();
    simulation.runFor(ofSeconds(20));
    cluster.clientProcess.resume();
    cluster.await(release);
    assertThat(lossTimes).isEmpty();
  }

  @Test
  void neverReturnsAGrantThatEndedBeforeItsReply() {
    Lease lease = cluster.await(client.grantLeaseAsync(name, LeaseOptions.defaults()));
    results.put(Mutation.Acquire.class, new Result.LockGranted(TOKEN, LEASE_ID, 0));
    assertThat(cluster.awaitFailure(client.acquireLockAsync(name, LockOptions.lease(lease))))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void repeatsAnUnansweredReleaseUntilTheLeaseMustHaveExpired() {
    results.remove(Mutation.Release.class);
    assertThat(cluster.awaitFailure(acquireLock(LockOptions.defaults()).releaseAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
    simulation.runFor(ofSeconds(100));
    assertThat(
            cluster.findAttempts(Mutation.Release.class).stream()
                .map(attempt -> attempt.request().sequence())
                .distinct())
        .hasSize(2);
  }

  private Lock acquireLock(LockOptions options) {
    Lock lock = cluster.await(client.acquireLockAsync(name, options));
    lock.onLost(() -> lossTimes.add(loop.getNanos()));
    return lock;
  }
}
