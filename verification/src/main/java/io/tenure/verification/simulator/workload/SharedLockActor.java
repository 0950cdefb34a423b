package io.tenure.verification.simulator.workload;

import io.tenure.client.Hold;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.StaleTokenException;
import io.tenure.client.Transaction;
import io.tenure.client.internal.facade.Clients;
import io.tenure.history.GrantRecorder;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Shared locks, permits and lock sets on contended names, with cancellations and fences. */
final class SharedLockActor extends Actor {
  private static final int PERMITS = 3;

  SharedLockActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    Map<String, LockMode> modesByName = new LinkedHashMap<>();
    for (int count = choices.drawBoolean(0.5) ? 1 : choices.drawInt(2, 4); count > 0; count--) {
      modesByName.put(context.shared.drawLock(), drawMode());
    }
    String holder = "holder-" + ++context.lastHolderId;
    LockOptions options =
        LockOptions.ttl(context.drawLeasePeriod())
            .holder(holder)
            .waitUpTo(choices.drawBoolean(0.3) ? Duration.ZERO : choices.drawMillis(10, 3_000));
    options = choices.drawBoolean(0.1) ? options.withoutRenewal() : options;
    return modesByName.size() == 1 ? holdLock(modesByName, options) : holdSet(modesByName, options);
  }

  private LockMode drawMode() {
    return switch (choices.drawInt(0, 19)) {
      case 0 -> LockMode.SHARED;
      case 1, 2, 3, 4 -> LockMode.EXCLUSIVE;
      case 5, 6, 7 -> LockMode.ofPermits(PERMITS, 2);
      default -> LockMode.ofPermits(PERMITS);
    };
  }

  private CompletableFuture<?> holdLock(Map<String, LockMode> modesByName, LockOptions options) {
    Map.Entry<String, LockMode> entry = modesByName.entrySet().iterator().next();
    return cancelSometimes(client.acquireLockAsync(entry.getKey(), options.mode(entry.getValue())))
        .thenCompose(
            lock -> {
              context.holds.trackLock(host, lock);
              LockSet.Grant grant =
                  new LockSet.Grant(lock.name(), lock.fencingToken(), lock.leaseId());
              return useHold(lock, List.of(grant), modesByName, options.getHolder());
            });
  }

  private CompletableFuture<?> holdSet(Map<String, LockMode> modesByName, LockOptions options) {
    // No release can time out sooner, even by a slewed clock.
    long promptEndNanos =
        context.cluster.getNanos()
            + Math.min(
                    Clients.getEngine(client).getCallTimeoutNanos(),
                    options.getLeaseOptions().getTtl().toNanos())
                * 8
                / 10;
    return cancelSometimes(client.acquireAllAsync(modesByName, options))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && unwrapFailure(failure) instanceof LockHeldException
                  && context.cluster.getNanos() < promptEndNanos
                  && !isClosed()) {
                context.cluster.getCoverage().increment("client.refused_lock_sets");
                context.sets.checkNoGrantLeft(options.getHolder());
              }
            })
        .thenCompose(
            locks -> {
              context.cluster.getCoverage().increment("client.lock_sets");
              context.holds.trackLockSet(host, locks);
              return useHold(locks, locks.grants(), modesByName, options.getHolder());
            });
  }

  private <T> CompletableFuture<T> cancelSometimes(CompletableFuture<T> acquisition) {
    if (choices.drawBoolean(0.1)) {
      scheduleTask(
          Duration.ofMillis(choices.drawLogUniform(1, 1_000)), () -> acquisition.cancel(false));
    }
    return acquisition;
  }

  private CompletableFuture<?> useHold(
      Hold hold, List<LockSet.Grant> grants, Map<String, LockMode> modesByName, String holder) {
    GrantRecorder recorder = new GrantRecorder(recordingClient, hold, grants, modesByName);
    return testFence(grants)
        .handle(
            (_, failure) -> {
              if (failure != null
                  && unwrapFailure(failure) instanceof StaleTokenException
                  && isHeldWithoutFreeze(hold)) {
                context.sets.checkFence(holder, /* live= */ true, /* accepted= */ false);
              }
              return true;
            })
        .thenCompose(_ -> awaitHoldTime())
        .thenCompose(_ -> endHold(hold, grants, recorder, holder));
  }

  private CompletableFuture<?> endHold(
      Hold hold, List<LockSet.Grant> grants, GrantRecorder recorder, String holder) {
    if (choices.drawBoolean(0.05)) {
      hold.abandon();
      return CompletableFuture.completedFuture(true);
    }
    boolean answered = hold.isHeld();
    recorder.recordEnd();
    CompletableFuture<?> release = hold.releaseAsync();
    // The release of a hold that has ended succeeds without an answer.
    return !answered
        ? release
        : release
            .thenCompose(_ -> testFence(List.of(choices.drawElement(grants))))
            .thenRun(
                () -> context.sets.checkFence(holder, /* live= */ false, /* accepted= */ true));
  }

  private boolean isHeldWithoutFreeze(Hold hold) {
    return hold.isHeld() && host.getMachine().getFrozenNanos() == 0;
  }

  /** Runs a fenced transaction without an effect, mostly in another partition. */
  private CompletableFuture<Long> testFence(List<LockSet.Grant> grants) {
    Transaction transaction = client.transaction().delete(context.shared.drawKey());
    grants.forEach(grant -> transaction.fencedBy(grant.name(), grant.fencingToken()));
    return transaction.commitAsync();
  }
}
