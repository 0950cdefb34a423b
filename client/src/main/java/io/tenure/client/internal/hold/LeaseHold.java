package io.tenure.client.internal.hold;

import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A lease that the user created. */
public final class LeaseHold extends LocalHold implements Lease {
  final LockNames lockNames = new LockNames();

  private @Nullable Runnable lossListener;

  private LeaseHold(ClientEngine engine, LeaseRenewer renewer) {
    super(engine, renewer);
  }

  /** Returns the hold that owns the lease of {@code renewer}. */
  static LeaseHold createHold(ClientEngine engine, LeaseRenewer renewer) {
    LeaseHold lease = new LeaseHold(engine, renewer);
    renewer.addHold(lease);
    return lease;
  }

  /** Sets what runs on the event loop as soon as this lease is lost. */
  void setLossListener(@Nullable Runnable listener) {
    lossListener = listener;
  }

  /** Grants a lease, and releases it if {@code future} is completed otherwise in the meantime. */
  public static void grantLease(
      ClientEngine engine, int partition, LeaseOptions options, CompletableFuture<Lease> future) {
    ReleaseSecret secret = LeaseRenewer.createSecret(engine, options);
    Operation grant = new Operation.GrantLease(options.getTtl().toMillis(), secret);
    engine.startCall(
        new Call(
            partition,
            grant,
            Call.Priority.NORMAL,
            engine.getCallTimeoutNanos(),
            (result, firstSendNanos) -> {
              if (result instanceof Result.LeaseGranted granted) {
                LeaseRenewer renewer =
                    new LeaseRenewer(engine, granted.leaseId(), granted.periodMillis(), secret);
                renewer.setTimeLeft(firstSendNanos, granted.remainingMillis());
                renewer.ensureTimeLeft(
                    false,
                    () -> deliverLease(engine, renewer, options, future),
                    future::completeExceptionally);
              } else {
                future.completeExceptionally(Errors.toException(result));
              }
            }));
  }

  private static void deliverLease(
      ClientEngine engine,
      LeaseRenewer renewer,
      LeaseOptions options,
      CompletableFuture<Lease> future) {
    LeaseHold lease = createHold(engine, renewer);
    if (engine.isClosing()) {
      future.completeExceptionally(
          new OutcomeUnknownException("the client was closed during the grant of " + lease));
    }
    if (!future.complete(lease)) {
      lease.releaseInBackground();
    } else if (options.isRenewed()) {
      renewer.startRenewing();
    }
  }

  @Override
  public long id() {
    return renewer.getLeaseId();
  }

  @Override
  public Duration ttl() {
    return Duration.ofNanos(renewer.getPeriodNanos());
  }

  @Override
  Operation createReleaseOperation() {
    return new Operation.RevokeLease(id(), true, renewer.getSecret());
  }

  @Override
  void detachHold() {
    renewer.endLease();
    lockNames.completeCalls();
    if (lossListener != null && !isReleasedBeforeLoss()) {
      lossListener.run();
    }
  }

  @Override
  public String toString() {
    return "lease " + id();
  }
}
