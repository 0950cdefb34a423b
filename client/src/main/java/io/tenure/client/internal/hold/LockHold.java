package io.tenure.client.internal.hold;

import io.tenure.client.Fence;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.runtime.ScheduledTask;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lock grant, under its own lease or under one that the user created. */
public final class LockHold extends LocalHold implements Lock {
  private final Fence grant;
  private final @Nullable LeaseHold sharedLease;
  private final Map<Fence, LockHold> heldLocks;

  private @Nullable Runnable closeListener;
  private @Nullable ScheduledTask expiryTimer;
  private boolean detached;

  LockHold(
      ClientEngine engine,
      LeaseRenewer renewer,
      Fence grant,
      @Nullable LeaseHold sharedLease,
      Map<Fence, LockHold> heldLocks) {
    super(engine, renewer);
    this.grant = grant;
    this.sharedLease = sharedLease;
    this.heldLocks = heldLocks;
  }

  /**
   * Starts the hold and its renewal, and passes it to {@code receiver}. If that returns false,
   * nobody waits for the grant, and it is released (R13).
   */
  void deliverHold(LockOptions options, Predicate<Lock> receiver) {
    heldLocks.put(grant, this);
    if (sharedLease == null && options.getLeaseOptions().isRenewed()) {
      renewer.startRenewing();
    } else if (sharedLease == null) {
      renewer.stopRenewing();
    }
    renewer.addHold(this);
    if (options.getGroup() instanceof LockGroupHold group) {
      group.addMember(this);
    }
    if (!receiver.test(this)) {
      releaseInBackground();
    }
  }

  @Override
  public String name() {
    return grant.lockName();
  }

  @Override
  public long fencingToken() {
    return grant.fencingToken();
  }

  @Override
  public long leaseId() {
    return renewer.getLeaseId();
  }

  @Override
  Operation createReleaseOperation() {
    return new Mutation.Release(
        Operations.encodeLockName(name()), fencingToken(), renewer.getSecret());
  }

  @Override
  void detachHold() {
    if (isReleased() || renewer.getSecret().equals(ReleaseSecret.NONE) || engine.isClosing()) {
      removeGrant();
    } else if (!detached) {
      // A lost grant outlasts the local deadline, and a release by its token needs the secret.
      expiryTimer = engine.getLoop().schedule(renewer.getExpiryBoundNanos(), this::removeGrant);
      closeListener = this::removeGrant;
      engine.addCloseListener(closeListener);
    }
    if (detached) {
      return;
    }
    detached = true;
    if (sharedLease == null) {
      renewer.endLease();
    } else {
      renewer.removeHold(this);
      sharedLease.lockNames.freeName(name());
    }
  }

  /** See {@link LockNames#addCall}. */
  Runnable addReleasingCall() {
    return sharedLease == null ? () -> {} : sharedLease.lockNames.addCall(name());
  }

  private void removeGrant() {
    heldLocks.remove(grant);
    if (expiryTimer != null && closeListener != null) {
      expiryTimer.cancel();
      engine.removeCloseListener(closeListener);
    }
  }

  @Override
  public String toString() {
    return "lock '%s' with token %d".formatted(name(), fencingToken());
  }
}
