package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Hold;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.runtime.EventLoop;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A worker's locks in several partitions have one deadline and one loss callback (R13, R20). */
class LockGroupTest {
  private static final int PARTITION_COUNT = 4;
  private static final Duration CALLBACK_DURATION = ofSeconds(2);
  private static final LockOptions WAITING = LockOptions.ttl(ofSeconds(10)).waitUpTo(ofHours(1));

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);
  private final TenureClient other = cluster.connectClient().getApi();
  private final SimulatedClient workerHost = cluster.connectClient();
  private final TenureClient worker = connectWorker();
  private final LockGroup group = worker.createLockGroup(ofSeconds(10));
  private final LockOptions.Builder options = LockOptions.group(group);
  private int finishedCallbackCount;

  LockGroupTest() {
    group.onLost(() -> finishedCallbackCount++);
  }

  @Test
  void renewsLocksThatJoinedAtAnyTimeInOneRound() {
    List<Lock> locks = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      locks.add(acquireLock(index));
      cluster.runFor(ofMillis(700));
    }
    cluster.runFor(ofSeconds(5));
    List<Long> deadlines = new ArrayList<>();
    group.onRenewed(deadlines::add);
    long lastIndex = cluster.awaitResult(other.putAsync(getName(0), ""));
    cluster.runFor(ofSeconds(24));

    assertThat(cluster.awaitResult(other.putAsync(getName(0), "")) - lastIndex).isBetween(10L, 13L);
    assertThat(deadlines).isSorted().endsWith(group.deadlineNanos());
    assertThat(locks)
        .allMatch(lock -> lock.isHeld() && lock.deadlineNanos() == group.deadlineNanos());
  }

  @Test
  void losesEveryMemberWithOneAndReleasesNoneDuringTheCallback() {
    Lock revoked = acquireLock(0);
    Lock lock = acquireLock(1);
    LockSet set =
        cluster.awaitResult(worker.acquireAllAsync(List.of(getName(2), getName(3)), options));
    CompletableFuture<Lock> contender = other.acquireLockAsync(lock.name(), WAITING);
    cluster.awaitResult(other.revokeLeaseAsync(revoked.leaseId()));
    cluster.runUntil(() -> !revoked.isHeld());
    cluster.runFor(ofMillis(1));
    assertThat(List.of(group, lock, set)).noneMatch(Hold::isHeld);

    cluster.awaitResult(group.releaseAsync());
    cluster.awaitResult(contender);
    assertThat(finishedCallbackCount).isEqualTo(1);
    cluster.runFor(ofMillis(100));
    assertThat(listHeldLocks()).containsExactly(lock.name());
  }

  @Test
  void freesTheOtherLocksAfterALossWithoutARelease() {
    Lock revoked = acquireLock(0);
    acquireLock(1);

    cluster.awaitResult(other.revokeLeaseAsync(revoked.leaseId()));
    cluster.runFor(ofSeconds(20));

    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void holdsNoMemberOnceLostEvenBeforeTheEventLoopRuns() {
    acquireLock(0);
    cluster.runFor(ofSeconds(1));
    Lock later = acquireLock(1);
    workerHost.pause();

    cluster.runUntil(() -> !group.isHeld());

    assertThat(later.isHeld()).isFalse();
  }

  @Test
  void outlastsMembersThatAreReleasedSinglyOrByTransactions() {
    Lock kept = acquireLock(0);
    cluster.awaitResult(acquireLock(1).releaseAsync());
    CompletableFuture<Long> commit = worker.transaction().release(acquireLock(2)).commitAsync();
    cluster.runUntil(() -> commit.isDone() || !group.isHeld());
    cluster.runFor(ofSeconds(25));
    assertThat(group.isHeld()).isTrue();
    assertThat(listHeldLocks()).containsExactly(kept.name());

    cluster.awaitResult(group.releaseAsync());
    cluster.runFor(ofSeconds(15));
    assertThat(listHeldLocks()).isEmpty();
    assertThat(finishedCallbackCount).isZero();
  }

  @Test
  void endsBeforeTheNextGrantWhenTheWorkerIsCutOff() {
    acquireLock(0);
    CompletableFuture<Lock> contender = other.acquireLockAsync(acquireLock(1).name(), WAITING);
    cluster.isolateHost(workerHost);
    cluster.awaitResult(contender);

    assertThat(group.isHeld()).isFalse();
    cluster.runFor(CALLBACK_DURATION);
    assertThat(finishedCallbackCount).isEqualTo(1);
  }

  @Test
  void survivesAFailover() {
    List<Lock> locks = List.of(acquireLock(0), acquireLock(1), acquireLock(2));
    cluster.isolateHost(cluster.getPrimary(1));
    cluster.runFor(ofSeconds(25));

    assertThat(group.isHeld()).isTrue();
    assertThat(listHeldLocks()).hasSameSizeAs(locks);
  }

  @Test
  void failsTheAcquisitionsOfAnEndedGroup() {
    Lock blocker = cluster.awaitResult(other.acquireLockAsync(getName(0)));
    CompletableFuture<Lock> waiting =
        worker.acquireLockAsync(getName(0), options.waitUpTo(ofHours(1)));
    cluster.runFor(ofMillis(100));
    CompletableFuture<Lock> unanswered = worker.acquireLockAsync(getName(1), options);
    cluster.runFor(Duration.ofNanos(100_000));
    cluster.awaitResult(group.releaseAsync());
    CompletableFuture<Lock> late = worker.acquireLockAsync(getName(2), options);
    cluster.runFor(ofMillis(100));
    cluster.awaitResult(blocker.releaseAsync());

    assertThatThrownBy(() -> waiting.getNow(null))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> unanswered.getNow(null))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> late.getNow(null)).hasCauseInstanceOf(LeaseNotFoundException.class);
    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void releasesOnCloseAfterTheCallback() {
    acquireLock(0);
    CompletableFuture<Lock> contender = other.acquireLockAsync(acquireLock(1).name(), WAITING);
    var _ = worker.closeAsync();
    cluster.runUntil(contender::isDone, CALLBACK_DURATION.plusSeconds(1));

    assertThat(finishedCallbackCount).isEqualTo(1);
  }

  @Test
  void refusesOptionsThatContradictTheGroup() {
    assertThatThrownBy(() -> options.withoutRenewal()).hasMessageContaining("lock group");
    assertThatThrownBy(() -> LockOptions.ttl(ofSeconds(5)).group(group))
        .hasMessageContaining("10000 ms");
    assertThatThrownBy(() -> other.acquireLockAsync("a", options))
        .hasMessageContaining("this client");
    assertThatThrownBy(() -> worker.createLockGroup(ofMillis(1))).hasMessageContaining("ttl");
  }

  /** Connects a client whose loss callbacks return after {@link #CALLBACK_DURATION}. */
  private TenureClient connectWorker() {
    EventLoop loop = workerHost.getProcess().getEventLoop();
    ClientRuntime runtime =
        new ClientRuntime(
            loop,
            workerHost.getProcess().getNetwork(),
            loop,
            callback -> loop.schedule(CALLBACK_DURATION.toNanos(), callback),
            () -> 0);
    return cluster.awaitResult(Clients.connectAsync(runtime, cluster.createClientOptions()));
  }

  private Lock acquireLock(int index) {
    return cluster.awaitResult(worker.acquireLockAsync(getName(index), options));
  }

  private String getName(int index) {
    return cluster.findHashTag(index % PARTITION_COUNT) + index;
  }

  private List<String> listHeldLocks() {
    return cluster.awaitResult(other.listLocksAsync("")).stream().map(LockInfo::name).toList();
  }
}
