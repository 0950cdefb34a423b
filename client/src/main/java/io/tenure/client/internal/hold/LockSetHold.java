package io.tenure.client.internal.hold;

import io.tenure.client.LockSet;
import io.tenure.client.TenureException;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lock set, as one lease for each of its partitions. The first lease has the loss callbacks, and
 * the releases of all wait for them (R20).
 */
public final class LockSetHold implements LockSet, TimedHold {
  private static final Logger LOG = LoggerFactory.getLogger(LockSetHold.class);

  private final List<LeaseHold> leases;
  private final LeaseHold firstLease;
  private final Map<String, Grant> grantsByName;

  /** Runs on the event loop. */
  LockSetHold(List<LeaseHold> leases, Map<String, Grant> grantsByName) {
    this.leases = List.copyOf(leases);
    this.firstLease = leases.get(0);
    this.grantsByName = grantsByName;
    for (LeaseHold lease : leases) {
      lease.renewer.shareLossCallbacks(firstLease.renewer.getLossCallbacks());
      lease.setLossListener(this::endLeases);
    }
  }

  /** Frees the local state without a release or a loss. Runs on the event loop. */
  public void discardLeases() {
    leases.forEach(LeaseHold::markReleased);
    endLeases();
  }

  private void endLeases() {
    leases.forEach(lease -> lease.setLossListener(null));
    leases.forEach(lease -> lease.renewer.endLease());
  }

  @Override
  public List<Grant> grants() {
    return List.copyOf(grantsByName.values());
  }

  @Override
  public long fencingToken(String name) {
    Grant grant = grantsByName.get(name);
    if (grant == null) {
      throw new IllegalArgumentException("%s has no lock '%s'".formatted(this, name));
    }
    return grant.fencingToken();
  }

  @Override
  public boolean isHeld() {
    return leases.stream().allMatch(LeaseHold::isHeld);
  }

  @Override
  public long deadlineNanos() {
    return leases.stream().mapToLong(LeaseHold::deadlineNanos).min().orElseThrow();
  }

  @Override
  public long getLastSendNanos() {
    return leases.stream().mapToLong(LeaseHold::getLastSendNanos).min().orElseThrow();
  }

  @Override
  public Duration timeLeft() {
    return leases.stream().map(LeaseHold::timeLeft).min(Comparator.naturalOrder()).orElseThrow();
  }

  @Override
  public void onLost(Runnable callback) {
    firstLease.onLost(callback);
  }

  @Override
  public void onRenewed(LongConsumer listener) {
    Objects.requireNonNull(listener, "listener");
    leases.forEach(lease -> lease.onRenewed(leaseDeadline -> listener.accept(deadlineNanos())));
  }

  @Override
  public void release() {
    Futures.await(startRelease());
  }

  @Override
  public CompletableFuture<Void> releaseAsync() {
    return firstLease.engine.publish(startRelease());
  }

  @Override
  public void abandon() {
    leases.forEach(LeaseHold::abandon);
  }

  @Override
  public void close() {
    try {
      release();
    } catch (TenureException exception) {
      LOG.warn("The release of {} was not acknowledged: {}", this, exception.getMessage());
    }
  }

  private CompletableFuture<Void> startRelease() {
    if (!isHeld()) {
      firstLease.forceLossReport(); // After a pause, another lease's loss timer may be overdue.
    }
    return CompletableFuture.allOf(
        leases.stream().map(LeaseHold::startRelease).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public String toString() {
    return "the set of %d locks with '%s'"
        .formatted(grantsByName.size(), grantsByName.keySet().iterator().next());
  }
}
