package io.tenure.client.internal.hold;

import io.tenure.client.Lease;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acquires all locks of a set or none. Runs on the event loop. See journal/lock-sets.md.
 *
 * <p>Every client takes locks in order of partition and name, and waits only for a lock that
 * follows all that it has, so sets cannot deadlock. The locks of a partition take one transaction
 * if they are free, and otherwise one turn in each lock's queue.
 */
public final class LockSetAcquisition {
  /** The locks of one partition, in order of name. */
  private record Group(int partition, List<String> names) {}

  private final ClientEngine engine;
  private final Map<String, LockMode> modesByName;
  private final LockOptions options;
  private final LeaseOptions leaseOptions;
  private final @Nullable LockGroupHold lockGroup;
  private final List<Group> groups = new ArrayList<>();
  private final CompletableFuture<LockSet> future = new CompletableFuture<>();
  private long startNanos;
  private @Nullable Attempt attempt;
  private @Nullable Throwable interruption;
  private boolean restartAllowed = true;

  /** Validates the arguments, on any thread. */
  public LockSetAcquisition(
      ClientEngine engine, int partitionCount, Map<String, LockMode> locks, LockOptions options) {
    Lease lease = options.getLease();
    if (lease != null) {
      throw new IllegalArgumentException(
          "a lock set creates its own leases and cannot use lease %d; set a ttl"
              .formatted(lease.id()));
    }
    Limits.checkRange("lock count", locks.size(), 1, Limits.MAX_LOCK_SET_SIZE);
    this.engine = engine;
    this.modesByName = new LinkedHashMap<>(locks);
    this.options = options;
    this.lockGroup = LockGroupHold.findGroup(engine, options);
    this.leaseOptions = options.getLeaseOptions();
    Map<Integer, List<String>> namesByPartition = new TreeMap<>();
    for (String name : modesByName.keySet().stream().sorted().toList()) {
      int partition =
          OperationValidator.validateOperation(
              createAcquire(name, ReleaseSecret.NONE), partitionCount);
      namesByPartition.computeIfAbsent(partition, unused -> new ArrayList<>()).add(name);
    }
    namesByPartition.forEach((partition, names) -> groups.add(new Group(partition, names)));
  }

  /** Returns the result. Completing it exceptionally, from any thread, ends the acquisition. */
  public CompletableFuture<LockSet> getFuture() {
    return future;
  }

  /** Makes the loss of a lease fail the acquisition. Call it before {@link #start}. */
  public void disableRestarts() {
    restartAllowed = false;
  }

  public void start() {
    startNanos = engine.getLoop().getNanos();
    if (lockGroup != null) {
      lockGroup.addAcquisition(future);
    }
    Futures.addCallbacks(
        future, unused -> {}, failure -> engine.submitInOrder(this::withdrawAttempt));
    engine.abortOnClose(
        future,
        () -> {
          withdrawAttempt();
          future.completeExceptionally(
              new OutcomeUnknownException(
                  "the client was closed during the acquisition of a lock set"));
        });
    startAttempt();
  }

  /**
   * Fails the acquisition with {@code failure}, unless it has succeeded. Unlike a cancellation of
   * the result, that happens only after the releases. Call it on the event loop.
   */
  public void interruptAcquisition(Throwable failure) {
    interruption = failure;
    if (attempt != null && !future.isDone()) {
      attempt.failAcquisition(failure);
    }
  }

  private void startAttempt() {
    if (interruption != null) {
      future.completeExceptionally(interruption);
    } else if (!future.isDone()) {
      attempt = new Attempt();
      attempt.acquireNextGroup();
    }
  }

  private void withdrawAttempt() {
    if (attempt != null) {
      attempt.endAttempt(() -> {});
    }
  }

  private LockMode getMode(String name) {
    return Objects.requireNonNull(modesByName.get(name), "mode");
  }

  private Mutation createAcquire(String name, ReleaseSecret secret) {
    return Operations.createAcquire(
        Operations.encodeLockName(name),
        options.waitUpTo(Duration.ZERO).mode(getMode(name)),
        secret);
  }

  private Duration getRemainingWait() {
    Duration remaining = options.getWaitTime().minusNanos(engine.getLoop().getNanos() - startNanos);
    return remaining.isNegative() ? Duration.ZERO : remaining;
  }

  /** One pass over the groups. If it loses a lease, it releases all and another one starts. */
  private final class Attempt {
    private final List<LeaseHold> leases = new ArrayList<>();
    private final Map<String, LockSet.Grant> grantsByName = new HashMap<>();

    /** The grant of a lease, or the wait for a lock, that is in progress. */
    private @Nullable CompletableFuture<?> step;

    /** Completes once the last transaction has added its lease, or has left nothing to release. */
    private CompletableFuture<Boolean> transaction = CompletableFuture.completedFuture(true);

    private int pendingRenewalCount;
    private boolean ended;

    void acquireNextGroup() {
      if (leases.size() == groups.size()) {
        prepareDelivery();
        return;
      }
      Group group = groups.get(leases.size());
      ReleaseSecret secret = LeaseRenewer.createSecret(engine, leaseOptions);
      Call call =
          new Call(
              group.partition,
              new Operation.Transaction(
                  List.of(),
                  group.names.stream().map(name -> createAcquire(name, secret)).toList()),
              Call.Priority.NORMAL,
              engine.getCallTimeoutNanos(),
              (result, firstSendNanos) -> handleResult(group, secret, result, firstSendNanos));
      // Only the reply has the lease id with which the locks can be released.
      call.timeoutListener =
          result -> {
            failAcquisition(Errors.toException(result));
            transaction.complete(true);
          };
      transaction = new CompletableFuture<>();
      engine.startCall(call);
    }

    private void handleResult(
        Group group, ReleaseSecret secret, Result result, long firstSendNanos) {
      if (result instanceof Result.Written written) {
        LeaseRenewer renewer =
            new LeaseRenewer(
                engine,
                LeaseIds.createLeaseId(group.partition, written.index()),
                leaseOptions.getTtl().toMillis(),
                secret);
        renewer.setTimeLeft(firstSendNanos, written.remainingMillis());
        if (ended || written.remainingMillis() == 0) {
          discardGroup(renewer, createLossFailure(group));
        } else {
          renewer.ensureTimeLeft(
              false,
              () -> acceptGroup(group, renewer, written.index()),
              failure -> discardGroup(renewer, failure));
        }
        return;
      }
      transaction.complete(true);
      if (result.hasCode(ErrorCode.LOCK_HELD) && !ended && !getRemainingWait().isZero()) {
        waitForGroup(group);
      } else {
        if (result.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
          for (String name : group.names) {
            LeaseRenewer.releaseUnknownGrant(
                engine, group.partition, Operations.encodeLockName(name), leaseOptions, secret);
          }
        }
        failAcquisition(Errors.toException(result));
      }
    }

    private void acceptGroup(Group group, LeaseRenewer renewer, long token) {
      if (ended) {
        discardGroup(renewer, createLossFailure(group));
        return;
      }
      transaction.complete(true);
      addLease(group, LeaseHold.createHold(engine, renewer));
      for (String name : group.names) {
        grantsByName.put(name, new LockSet.Grant(name, token, renewer.getLeaseId()));
      }
      acquireNextGroup();
    }

    private void discardGroup(LeaseRenewer renewer, Throwable failure) {
      renewer.endLease();
      renewer.sendRelease(
          new Operation.RevokeLease(
              renewer.getLeaseId(), /* byHolder= */ true, renewer.getSecret()),
          /* lost= */ false,
          result -> transaction.complete(true));
      restartOrFail(failure);
    }

    private void addLease(Group group, LeaseHold lease) {
      leases.add(lease);
      lease.setLossListener(() -> restartOrFail(createLossFailure(group)));
      lease.renewer.startRenewing();
    }

    private void waitForGroup(Group group) {
      CompletableFuture<Lease> grant = new CompletableFuture<>();
      step = grant;
      Futures.addCallbacks(
          grant,
          lease -> {
            addLease(group, (LeaseHold) lease);
            waitForLock(group, 0, lease);
          },
          this::failAcquisition);
      LeaseHold.grantLease(engine, group.partition, leaseOptions, grant);
    }

    private void waitForLock(Group group, int nameIndex, Lease lease) {
      if (nameIndex == group.names.size()) {
        acquireNextGroup();
        return;
      }
      String name = group.names.get(nameIndex);
      LockAcquisition acquisition =
          new LockAcquisition(
              engine,
              engine.getRoutes().getPartitionCount(),
              /* heldLocks= */ new HashMap<>(),
              name,
              LockOptions.lease(lease)
                  .holder(options.getHolder())
                  .mode(getMode(name))
                  .waitUpTo(getRemainingWait()));
      step = acquisition.getFuture();
      Futures.addCallbacks(
          acquisition.getFuture(),
          lock -> {
            grantsByName.put(name, new LockSet.Grant(name, lock.fencingToken(), lease.id()));
            waitForLock(group, nameIndex + 1, lease);
          },
          failure -> {
            if (failure instanceof LeaseNotFoundException) {
              restartOrFail(createLossFailure(group));
            } else {
              failAcquisition(
                  failure instanceof LockHeldException ? createWaitFailure(name) : failure);
            }
          });
      acquisition.start();
    }

    /** A set without renewal gets about a whole period, however long its acquisition took. */
    private void prepareDelivery() {
      if (leaseOptions.isRenewed()) {
        deliverSet();
        return;
      }
      pendingRenewalCount = leases.size();
      for (LeaseHold lease : leases) {
        LeaseRenewer renewer = lease.renewer;
        renewer.stopRenewing();
        renewer.ensureTimeLeft(
            engine.getLoop().getNanos() - renewer.getLastSendNanos()
                > renewer.getPeriodNanos() / 20,
            () -> {
              if (--pendingRenewalCount == 0 && !ended) {
                deliverSet();
              }
            },
            this::restartOrFail);
      }
    }

    private void deliverSet() {
      leases.forEach(lease -> lease.renewer.endLeaseIfOverdue());
      if (ended) {
        return;
      }
      Map<String, LockSet.Grant> grants = new LinkedHashMap<>();
      modesByName.keySet().forEach(name -> grants.put(name, grantsByName.get(name)));
      if (lockGroup != null) {
        leases.forEach(lockGroup::addMember);
      }
      if (!future.complete(new LockSetHold(leases, grants))) {
        endAttempt(() -> {});
      }
    }

    private void restartOrFail(Throwable failure) {
      if (!restartAllowed || getRemainingWait().isZero() || engine.isClosing()) {
        failAcquisition(failure);
      } else {
        endAttempt(LockSetAcquisition.this::startAttempt);
      }
    }

    /** The caller learns of the failure after the releases, so it finds none of its locks held. */
    private void failAcquisition(Throwable failure) {
      endAttempt(() -> future.completeExceptionally(failure));
    }

    /** Unless the attempt has ended, releases its leases and then runs {@code continuation}. */
    void endAttempt(Runnable continuation) {
      if (ended) {
        return;
      }
      ended = true;
      if (step != null) {
        step.cancel(false);
      }
      leases.forEach(lease -> lease.setLossListener(null));
      Futures.addCallbacks(
          CompletableFuture.allOf(
              Stream.concat(Stream.of(transaction), leases.stream().map(LeaseHold::releaseOnLoop))
                  .toArray(CompletableFuture<?>[]::new)),
          unused -> continuation.run(),
          failure -> continuation.run());
    }
  }

  private Throwable createWaitFailure(String name) {
    return new LockHeldException(
        "lock %s was not granted within the wait time of %d ms, so no lock of the set is held"
            .formatted(
                Keys.formatKey(Operations.encodeLockName(name)), options.getWaitTime().toMillis()));
  }

  private static Throwable createLossFailure(Group group) {
    return new OutcomeUnknownException(
        "the lease for lock %s ended before the lock set was complete"
            .formatted(Keys.formatKey(Operations.encodeLockName(group.names.get(0)))));
  }
}
