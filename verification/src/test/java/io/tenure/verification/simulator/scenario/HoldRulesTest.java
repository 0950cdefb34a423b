package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.runtime.EventLoop;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedHost;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However a hold ends, its holder stops believing in it before the next grant (R11, R13, R20, R21).
 */
class HoldRulesTest extends ScriptedPartition {
  private static final Duration PERIOD = ofSeconds(10);
  private static final LockOptions WAITING = LockOptions.ttl(PERIOD).waitUpTo(ofHours(1));
  private static final LockOptions LONG_WAITING = LockOptions.ttl(ofHours(1)).waitUpTo(ofHours(1));

  private final SimulatedClient holderHost = cluster.connectClient();
  private Duration lossCallbackDuration = Duration.ZERO;

  /** What a loss callback's thread does before the event loop continues. */
  private Runnable lossCallbackStart = () -> {};

  private final TenureClient holder = connectHolder();
  private boolean machineRunning;

  @Test
  void onlyRevokesWhenAnotherClientReleases() {
    Lock lock = startMachine(WAITING);
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    cluster.awaitResult(client.releaseLockAsync("lock", lock.fencingToken()));
    assertStoppedBeforeGrant(contender, () -> lock.isHeld() || machineRunning);
  }

  @Test
  void onlyRevokesTheSharedLeaseWhenAnotherClientsTransactionReleases() {
    Lease lease = cluster.awaitResult(holder.grantLeaseAsync("lock", LeaseOptions.ttl(PERIOD)));
    Lock lock = startMachine(LockOptions.lease(lease));
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    cluster.awaitResult(client.transaction().release("lock", lock.fencingToken()).commitAsync());
    assertStoppedBeforeGrant(contender, () -> lock.isHeld() || machineRunning);
  }

  @Test
  void releasesAtOnceThroughTheHoldersClientOrWithoutRenewal() {
    Lock renewed = startMachine(WAITING);
    cluster.awaitResult(holder.releaseLockAsync("lock", renewed.fencingToken()));
    assertThat(renewed.isHeld()).isFalse();
    assertThat(getLockInfo()).isEmpty();

    Lock unrenewed = startMachine(WAITING.withoutRenewal().releaseSecret("none"));
    cluster.awaitResult(client.releaseLockAsync("lock", unrenewed.fencingToken()));
    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void freesAnUnrenewedLockOfAnotherClientOnlyWithItsSecret() {
    Lock lock = startMachine(WAITING.withoutRenewal());
    cluster.awaitResult(client.releaseLockAsync("lock", lock.fencingToken()));
    assertThat(getLockInfo()).isPresent();
    cluster.awaitResult(lock.releaseAsync());

    String secret = "0123456789abcdef";
    long token = startMachine(WAITING.withoutRenewal().releaseSecret(secret)).fencingToken();
    cluster.awaitResult(client.releaseLockAsync("lock", token, secret + "0"));
    assertThat(getLockInfo()).isPresent();
    cluster.awaitResult(client.releaseLockAsync("lock", token, secret));
    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void releasesALostLockByItsTokenOnlyAfterTheLossCallback() {
    lossCallbackDuration = ofSeconds(2);
    Lock lock = startMachine(WAITING);
    cluster.awaitResult(client.revokeLeaseAsync(lock.leaseId()));
    cluster.runUntil(() -> !lock.isHeld());
    cluster.awaitResult(holder.releaseLockAsync("lock", lock.fencingToken()));
    assertThat(getLockInfo()).isPresent();

    cluster.runUntil(() -> !machineRunning);
    cluster.awaitResult(holder.releaseLockAsync("lock", lock.fencingToken()));
    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void releasesOnCloseWhenTheLossCallbackHasReturned() {
    lossCallbackDuration = ofSeconds(5);
    Lock lock = startMachine(WAITING);
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    long startNanos = cluster.getNanos();
    CompletableFuture<Void> close = holder.closeAsync();
    deliverMessages();
    var _ = lock.releaseAsync(); // As the application's try-with-resources would.

    assertStoppedBeforeGrant(contender, () -> lock.isHeld() || machineRunning);
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofMillis(5_100));
    cluster.awaitResult(close);
  }

  @Test
  void letsTheLeaseExpireWhenALossCallbackHangs() {
    lossCallbackDuration = ofHours(1);
    Lease lease = cluster.awaitResult(holder.grantLeaseAsync("lock", LeaseOptions.ttl(PERIOD)));
    startMachine(LockOptions.lease(lease));
    cluster.runUntil(holder.closeAsync()::isDone, ofSeconds(7));
    cluster.runFor(ofSeconds(2));
    assertThat(getLockInfo()).isPresent();
    cluster.runFor(ofSeconds(3));
    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void suspendsTheHoldUntilAnUnansweredTransactionIsDecided() {
    Lock lock = startMachine(WAITING);
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    rules.dropFrames(FrameRules.selectFrames(nodeA, holderHost, FrameTypes.RESPONSE));
    rules.blockForwarding();
    CompletableFuture<Long> commit = holder.transaction().release(lock).commitAsync();

    assertStoppedBeforeGrant(contender, lock::isHeld);
    cluster.runUntil(commit::isCompletedExceptionally);
    assertThat(lock.isHeld()).as("held after an unknown outcome").isFalse();
  }

  @Test
  void stopsASlewedHolderBeforeTheNextGrant() {
    holderHost.setClockSlew(-SimulatedClient.MAX_CLOCK_SLEW);
    Lock lock = startMachine(WAITING);
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    cluster.isolateHost(holderHost);
    assertStoppedBeforeGrant(contender, () -> lock.isHeld() || machineRunning);
  }

  @Test
  void countsTheTimeLeftThatAFrozenPrimaryStates() {
    cluster.awaitResult(holder.putAsync("key", "value"));
    nodeA.freeze();
    cluster.runFor(ofMillis(600));
    nodeA.unfreeze();
    // The primary sets the deadline before the acknowledgements tell it that 600 ms have passed.
    Lock lock = startMachine(LockOptions.ttl(ofSeconds(2)).withoutRenewal());
    Duration timeLeft = getLockInfo().orElseThrow().timeLeft();
    if (cluster.getSpec().nodeSettings.recordAges) {
      assertThat(timeLeft).isGreaterThan(ofMillis(1_990));
    } else {
      assertThat(timeLeft).isLessThan(ofMillis(1_410));
    }

    assertStoppedBeforeGrant(enqueueWaiter(client, WAITING), () -> lock.isHeld() || machineRunning);
  }

  @Test
  void keepsAOneSecondLeaseThroughShortStalls() {
    Lock lock = startMachine(LockOptions.ttl(ofSeconds(1)));
    for (int count = 0; count < 30; count++) {
      nodeB.pause();
      cluster.runFor(ofMillis(400));
      nodeB.resume();
      cluster.runFor(ofMillis(537));
    }
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void keepsALeaseThroughStallsOf60PercentOfItsPeriod() {
    Lock lock = startMachine(LockOptions.ttl(PERIOD));
    for (int count = 0; count < 20; count++) {
      FrameRules.Rule stall =
          rules.holdFrames(FrameRules.selectFrames(holderHost, nodeA, FrameTypes.REQUEST));
      cluster.runUntil(stall::hasMatched);
      cluster.runFor(ofSeconds(6));
      stall.remove();
      cluster.runFor(ofSeconds(3));
    }
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void leavesTheQueueAfterAnOutageThatOutlastsTheCallTimeout() {
    cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    CompletableFuture<Lock> wait = enqueueWaiter(holder, LONG_WAITING.waitUpTo(ofSeconds(2)));
    cluster.getNodes().forEach(SimulatedHost::pause);
    cluster.runFor(ofSeconds(12));
    cluster.getNodes().forEach(SimulatedHost::resume);
    cluster.runFor(ofSeconds(10));

    assertThat(wait).isCompletedExceptionally();
    assertThat(getLockInfo().map(LockInfo::waiterCount)).contains(0);
  }

  @Test
  void passesTheLockOverAWaiterThatHasExited() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    var _ = enqueueWaiter(holder, LONG_WAITING);
    CompletableFuture<Lock> next = enqueueWaiter(client, LONG_WAITING);
    holderHost.kill();
    deliverMessages();
    cluster.awaitResult(lock.releaseAsync());
    cluster.runFor(ofSeconds(4));

    assertThat(next).isCompleted();
  }

  @ParameterizedTest(name = "exitSeconds={0}")
  @ValueSource(ints = {0, 11, 20})
  void passesTheLockOverAnExitedWaiterAfterAFailoverAtAnyAgeOfItsPoll(int exitSeconds) {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    var _ = enqueueWaiter(holder, LONG_WAITING);
    CompletableFuture<Lock> next = enqueueWaiter(client, LONG_WAITING);
    holderHost.kill();
    deliverMessages();
    cluster.runFor(ofSeconds(exitSeconds));
    cluster.awaitResult(lock.releaseAsync());
    promoteNode(nodeB);
    cluster.runFor(ofSeconds(5));

    assertThat(next).isCompleted();
  }

  @Test
  void passesTheLockOverAnExitedWaiterAfterTwoFailovers() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    var _ = enqueueWaiter(holder, LONG_WAITING);
    holderHost.kill();
    promoteNode(nodeB);
    cluster.awaitResult(lock.releaseAsync());
    promoteNode(nodeC);
    cluster.runFor(ofSeconds(5));

    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void keepsTheGrantOfAReturningWaiterThroughAFailover() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    FrameRules.Rule polls = holdPolls();
    CompletableFuture<Lock> wait = enqueueWaiter(holder, LONG_WAITING);
    promoteNode(nodeB);
    cluster.awaitResult(lock.releaseAsync());
    LockInfo provisional = getLockInfo().orElseThrow();
    polls.remove();
    long token = cluster.awaitResult(wait).fencingToken();
    promoteNode(nodeC);
    cluster.runFor(ofSeconds(10));

    assertThat(getLockInfo().map(LockInfo::fencingToken)).contains(token);
    assertThat(getLockInfo().map(LockInfo::leaseId)).contains(provisional.leaseId());
    assertThat(token).isGreaterThan(provisional.fencingToken());
  }

  @Test
  void keepsAGrantThatWasPolledLate() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    FrameRules.Rule polls = holdPolls();
    CompletableFuture<Lock> wait = enqueueWaiter(holder, LONG_WAITING);
    cluster.awaitResult(lock.releaseAsync());
    polls.remove();
    long token = cluster.awaitResult(wait).fencingToken();
    cluster.runFor(ofSeconds(10));

    assertThat(getLockInfo().map(LockInfo::fencingToken)).contains(token);
  }

  @Test
  void queuesAgainUnderASharedLeaseAfterMissingItsTurn() {
    Lease lease = cluster.awaitResult(holder.grantLeaseAsync("lock", LeaseOptions.ttl(ofHours(1))));
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    FrameRules.Rule polls = holdPolls();
    CompletableFuture<Lock> wait =
        enqueueWaiter(holder, LockOptions.lease(lease).waitUpTo(ofHours(1)));
    cluster.awaitResult(lock.releaseAsync());
    cluster.runFor(ofSeconds(4));
    assertThat(getLockInfo()).isEmpty();
    polls.remove();

    long token = cluster.awaitResult(wait).fencingToken();
    assertThat(getLockInfo().map(LockInfo::fencingToken)).contains(token);
  }

  @Test
  void announcesNoGrantFromBeforeARestartOfEveryReplica() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", LONG_WAITING));
    CompletableFuture<Lock> wait = enqueueWaiter(holder, LONG_WAITING);
    FrameRules.Rule responses =
        rules.dropFrames(FrameRules.selectFrames(nodeA, holderHost, FrameTypes.RESPONSE));
    cluster.awaitResult(lock.releaseAsync());
    long oldToken = getLockInfo().orElseThrow().fencingToken();
    stopNodes(nodeA, nodeB, nodeC);
    responses.remove();
    startNodes(nodeA, nodeB, nodeC);

    long token = cluster.awaitResult(wait).fencingToken();
    assertThat(token).isGreaterThan(oldToken);
    assertThat(getLockInfo().map(LockInfo::fencingToken)).contains(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesAReplacedGrantThatNobodyWaitsFor(boolean sharedLease) {
    LockOptions options =
        sharedLease
            ? LockOptions.lease(
                cluster.awaitResult(holder.grantLeaseAsync("lock", LeaseOptions.ttl(ofHours(1)))))
            : LockOptions.ttl(ofHours(1));
    cluster.awaitResult(holder.putAsync("key", "value"));
    FrameRules.Rule responses =
        rules.dropFrames(FrameRules.selectFrames(nodeA, holderHost, FrameTypes.RESPONSE));
    CompletableFuture<Lock> acquisition = enqueueWaiter(holder, options);
    assertThat(getLockInfo()).isPresent();
    stopNodes(nodeA, nodeB, nodeC);
    responses.remove();
    assertThat(acquisition.cancel(false)).isTrue();
    startNodes(nodeA, nodeB, nodeC);
    cluster.runFor(ofSeconds(30));

    assertThat(getLockInfo()).isEmpty();
  }

  @Test
  void reportsTheLossOnCloseWhileATransactionSuspendsTheHold() {
    lossCallbackDuration = ofSeconds(1);
    Lock lock = startMachine(WAITING);
    CompletableFuture<Lock> contender = enqueueWaiter(client, WAITING);
    CompletableFuture<Long> commit =
        holder.transaction().ifVersion("absent", 1).release(lock).commitAsync();
    var _ = holder.closeAsync();

    assertStoppedBeforeGrant(contender, () -> lock.isHeld() || machineRunning);
    assertThatThrownBy(commit::join).hasCauseInstanceOf(ConditionFailedException.class);
  }

  @Test
  void doesNotBlockALossCallbackThatReleasesAnotherHoldOfItsLease() {
    lossCallbackDuration = ofHours(1);
    Lease lease = cluster.awaitResult(holder.grantLeaseAsync("lock", LeaseOptions.ttl(PERIOD)));
    Lock lock = startMachine(LockOptions.lease(lease));
    CompletableFuture<Void> released = new CompletableFuture<>();
    lease.onLost(() -> {});
    lossCallbackStart =
        () -> {
          var _ = lock.releaseAsync().thenRun(() -> released.complete(null));
        };
    cluster.awaitResult(client.revokeLeaseAsync(lease.id()));
    cluster.runFor(PERIOD);

    assertThat(released).isCompleted();
  }

  /** Connects a client whose loss callbacks return after {@link #lossCallbackDuration}. */
  private TenureClient connectHolder() {
    EventLoop loop = holderHost.getProcess().getEventLoop();
    return cluster.awaitResult(
        Clients.connectAsync(
            new ClientRuntime(
                loop,
                holderHost.getProcess().getNetwork(),
                loop,
                callback -> {
                  lossCallbackStart.run();
                  loop.schedule(lossCallbackDuration.toNanos(), callback);
                },
                () -> 0),
            cluster.createClientOptions().callTimeout(ofSeconds(6))));
  }

  private Lock startMachine(LockOptions options) {
    Lock lock = cluster.awaitResult(holder.acquireLockAsync("lock", options));
    machineRunning = true;
    lock.onLost(() -> machineRunning = false);
    return lock;
  }

  private FrameRules.Rule holdPolls() {
    rules.blockForwarding();
    return rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.REQUEST
                && Request.decode(frame.body()).operation() instanceof Operation.AwaitGrant);
  }

  private CompletableFuture<Lock> enqueueWaiter(TenureClient waiter, LockOptions options) {
    CompletableFuture<Lock> acquisition = waiter.acquireLockAsync("lock", options);
    deliverMessages();
    return acquisition;
  }

  private void assertStoppedBeforeGrant(CompletableFuture<Lock> contender, BooleanSupplier active) {
    cluster.awaitResult(contender);
    assertThat(active.getAsBoolean())
        .as("the earlier holder is active at the next grant")
        .isFalse();
  }

  private Optional<LockInfo> getLockInfo() {
    return cluster.awaitResult(client.getLockInfoAsync("lock"));
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
