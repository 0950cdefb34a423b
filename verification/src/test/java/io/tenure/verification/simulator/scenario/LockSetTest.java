package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.EventLoop;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock set is held as a whole or not at all, and sets do not deadlock. */
class LockSetTest {
  private static final LockOptions LONG_PERIOD = LockOptions.ttl(ofHours(1));
  private static final LockOptions WAITING = LONG_PERIOD.waitUpTo(ofHours(1));

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 3);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final TenureClient rival = cluster.connectClient().getApi();

  // In the order of acquisition.
  private final String machine = cluster.findHashTag(0) + "machine";
  private final String tool = cluster.findHashTag(0) + "tool";
  private final String fixture = cluster.findHashTag(1) + "fixture";
  private final String furnace = cluster.findHashTag(2) + "furnace";
  private final String gauge = cluster.findHashTag(2) + "gauge";
  private final List<String> names = List.of(gauge, tool, fixture, machine, furnace);

  @Test
  void takesOneRecordAndOneLeaseInEachPartition() {
    long firstIndex = cluster.getCommittedLog(0).getLastIndex();
    LockSet locks = acquireAll(LONG_PERIOD);
    assertThat(locks.grants()).map(LockSet.Grant::name).isEqualTo(names);
    assertThat(locks.grants().stream().map(LockSet.Grant::leaseId).distinct()).hasSize(3);
    assertThat(locks.fencingToken(machine))
        .isEqualTo(locks.fencingToken(tool))
        .isEqualTo(firstIndex + 1);

    cluster.awaitResult(client.transaction().fencedBy(locks).put("job", "running").commitAsync());
    cluster.awaitResult(locks.releaseAsync());
    assertThat(listHeldLocks()).isEmpty();
    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    client.transaction().fencedBy(locks).put("job", "late").commitAsync()))
        .isInstanceOf(StaleTokenException.class);
  }

  @Test
  void takesEachLockInItsOwnMode() {
    LockMode permit = LockMode.ofPermits(2);
    for (String name : List.of(machine, tool)) {
      cluster.awaitResult(
          client.acquireAllAsync(Map.of(name, LockMode.EXCLUSIVE, furnace, permit), LONG_PERIOD));
    }
    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    client.acquireAllAsync(
                        Map.of(fixture, LockMode.EXCLUSIVE, furnace, permit), LONG_PERIOD)))
        .isInstanceOf(LockHeldException.class);
    assertThat(listHeldLocks()).containsExactlyInAnyOrder(machine, tool, furnace);
  }

  @Test
  void holdsNothingWhenItReportsAHeldLock() {
    holdByRival(gauge);
    assertRefusedByGauge(0);
    assertRefusedByGauge(500);
  }

  private void assertRefusedByGauge(int waitMillis) {
    assertThatThrownBy(() -> acquireAll(LONG_PERIOD.waitUpTo(ofMillis(waitMillis))))
        .isInstanceOf(LockHeldException.class)
        .hasMessageContaining(gauge);
    assertThat(listHeldLocks()).containsExactly(gauge);
    assertThat(countWaiters(gauge)).isZero();
  }

  @Test
  void releasesEverythingAfterACancellationAtAnyMoment() {
    holdByRival(gauge);
    for (int delayMicros = 0; delayMicros < 30_000; delayMicros += 500) {
      CompletableFuture<LockSet> acquisition = client.acquireAllAsync(names, WAITING);
      cluster.runFor(ofNanos(delayMicros * 1000L));
      acquisition.cancel(false);
      cluster.runFor(ofMillis(100));
      assertThat(listHeldLocks()).as("after %d us", delayMicros).containsExactly(gauge);
      assertThat(countWaiters(gauge)).isZero();
    }
  }

  @Test
  void releasesAPartitionWhoseReplyArrivesAfterTheTimeout() {
    FrameRules.Rule replies = dropRepliesOfLastPartition();
    assertThatThrownBy(() -> acquireAll(LONG_PERIOD)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(listHeldLocks()).containsExactlyInAnyOrder(furnace, gauge);
    replies.remove();
    cluster.runFor(ofSeconds(10));
    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void releasesAPartitionWhoseReplyNeverArrives() {
    FrameRules.Rule replies = dropRepliesOfLastPartition();
    assertThatThrownBy(() -> acquireAll(LONG_PERIOD)).isInstanceOf(OutcomeUnknownException.class);
    cluster.runFor(ofSeconds(60));
    replies.remove();
    cluster.runFor(ofSeconds(10));
    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void completesSetsThatNameTheirLocksInOppositeOrders() {
    List<CompletableFuture<Void>> cycles = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      cycles.add(client.acquireAllAsync(names, WAITING).thenCompose(LockSet::releaseAsync));
      cycles.add(
          rival.acquireAllAsync(names.reversed(), WAITING).thenCompose(LockSet::releaseAsync));
    }
    cluster.runUntil(() -> cycles.stream().allMatch(CompletableFuture::isDone), ofSeconds(10));
    assertThat(cycles).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void waitsForTheLocksOfOnePartitionInOrderOfName() {
    Lock blocker = holdByRival(machine);
    CompletableFuture<LockSet> acquisition =
        client.acquireAllAsync(List.of(tool, machine), WAITING);
    cluster.runFor(ofSeconds(1));
    assertThat(listHeldLocks()).containsExactly(machine);
    cluster.awaitResult(blocker.releaseAsync());
    assertThat(cluster.awaitResult(acquisition).isHeld()).isTrue();
  }

  @Test
  void startsAgainWhenItLosesALockDuringTheWait() {
    Lock blocker = holdByRival(gauge);
    CompletableFuture<LockSet> acquisition =
        client.acquireAllAsync(names, LockOptions.ttl(ofSeconds(2)).waitUpTo(ofHours(1)));
    cluster.runFor(ofSeconds(1));
    LockInfo revoked = cluster.awaitResult(rival.getLockInfoAsync(machine)).orElseThrow();
    cluster.awaitResult(rival.revokeLeaseAsync(revoked.leaseId()));
    cluster.runFor(ofSeconds(3));
    cluster.awaitResult(blocker.releaseAsync());
    LockSet locks = cluster.awaitResult(acquisition);
    assertThat(locks.fencingToken(machine)).isGreaterThan(revoked.fencingToken());
    assertThat(listHeldLocks()).hasSameSizeAs(names);
  }

  @Test
  void losesTheWholeSetWithOneLock() {
    LockSet locks = acquireAll(LockOptions.ttl(ofSeconds(2)));
    AtomicInteger lossCount = new AtomicInteger();
    locks.onLost(lossCount::incrementAndGet);
    cluster.runFor(ofSeconds(5));
    assertThat(locks.isHeld()).isTrue();

    cluster.awaitResult(rival.releaseLockAsync(furnace, locks.fencingToken(furnace)));
    cluster.runUntil(() -> !locks.isHeld(), ofSeconds(1));
    cluster.runFor(ofSeconds(3));
    assertThat(lossCount).hasValue(1);
    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void releasesNoLockWhileTheLossCallbackRuns() {
    EventLoop loop = host.getProcess().getEventLoop();
    ClientRuntime runtime =
        new ClientRuntime(
            loop,
            host.getProcess().getNetwork(),
            loop,
            callback -> loop.schedule(ofSeconds(2).toNanos(), callback),
            () -> 0);
    TenureClient holder =
        cluster.awaitResult(Clients.connectAsync(runtime, cluster.createClientOptions()));
    LockSet locks =
        cluster.awaitResult(holder.acquireAllAsync(names, LockOptions.ttl(ofSeconds(10))));
    AtomicBoolean stopped = new AtomicBoolean();
    locks.onLost(() -> stopped.set(true));
    cluster.awaitResult(rival.releaseLockAsync(furnace, locks.fencingToken(furnace)));
    cluster.runUntil(() -> !locks.isHeld());
    cluster.awaitResult(locks.releaseAsync());
    cluster.runFor(ofSeconds(1));
    assertThat(listHeldLocks()).hasSameSizeAs(names);

    cluster.runUntil(stopped::get);
    cluster.runFor(ofMillis(100));
    assertThat(listHeldLocks()).isEmpty();
  }

  @Test
  void givesASetWithoutRenewalAWholePeriodAfterItsWait() {
    Lock blocker = holdByRival(gauge);
    CompletableFuture<LockSet> acquisition =
        client.acquireAllAsync(
            names, LockOptions.ttl(ofSeconds(10)).withoutRenewal().waitUpTo(ofHours(1)));
    cluster.runFor(ofSeconds(24));
    cluster.awaitResult(blocker.releaseAsync());
    assertThat(cluster.awaitResult(acquisition).timeLeft()).isGreaterThan(ofMillis(8_200));
    cluster.runFor(ofSeconds(11));
    assertThat(listHeldLocks()).isEmpty();
  }

  @ParameterizedTest(name = "waiting={0}")
  @ValueSource(booleans = {false, true})
  void releasesEverythingWhenTheClientCloses(boolean waiting) {
    List<String> expected = waiting ? List.of(holdByRival(gauge).name()) : List.of();
    var _ = client.acquireAllAsync(names, WAITING);
    cluster.runFor(ofSeconds(1));
    cluster.awaitResult(client.closeAsync());
    assertThat(listHeldLocks()).isEqualTo(expected);
  }

  @Test
  void refusesInvalidSets() {
    List<String> tooMany = IntStream.range(0, 129).mapToObj(i -> "lock-" + i).toList();
    for (List<String> invalid :
        List.of(List.<String>of(), List.of(tool, tool), List.of(tool, ""), tooMany)) {
      assertThatThrownBy(() -> cluster.awaitResult(client.acquireAllAsync(invalid, LONG_PERIOD)))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private FrameRules.Rule dropRepliesOfLastPartition() {
    cluster.getFrameRules().blockForwarding();
    return cluster
        .getFrameRules()
        .dropFrames(FrameRules.selectFrames(cluster.getPrimary(2), host, FrameTypes.RESPONSE));
  }

  private LockSet acquireAll(LockOptions options) {
    return cluster.awaitResult(client.acquireAllAsync(names, options));
  }

  private Lock holdByRival(String name) {
    return cluster.awaitResult(rival.acquireLockAsync(name, LONG_PERIOD));
  }

  private int countWaiters(String name) {
    return cluster.awaitResult(rival.getLockInfoAsync(name)).orElseThrow().waiterCount();
  }

  private List<String> listHeldLocks() {
    return cluster.awaitResult(rival.listLocksAsync("")).stream().map(LockInfo::name).toList();
  }
}
