package io.tenure.verification.simulator.invariant;

import io.tenure.client.Fence;
import io.tenure.client.Hold;
import io.tenure.client.Lease;
import io.tenure.client.Lock;
import io.tenure.client.LockSet;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * P3, R13 and R20: a caller believes that it holds a lock or a lease only while the committed log
 * agrees, and no two callers are told of one grant. With {@link GrantsAreExclusive}, no two callers
 * believe that they hold a lock at one true instant. A holder whose machine was frozen after its
 * deadline was set believes for that much longer (R21).
 */
public final class HoldsAreExclusive extends Invariant {
  private record TrackedHold(
      SimulatedClient client, Hold hold, String description, BooleanSupplier current) {}

  private final CommittedModel model;
  private final List<TrackedHold> holds = new ArrayList<>();
  private final Map<Fence, String> callersByGrant = new HashMap<>();

  public HoldsAreExclusive(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  public void trackLock(SimulatedClient client, Lock lock) {
    Fence grant = new Fence(lock.name(), lock.fencingToken());
    trackGrant("caller %d in %s".formatted(callersByGrant.size(), client), grant);
    trackHold(
        new TrackedHold(
            client,
            lock,
            "lock " + lock.name() + " with token " + lock.fencingToken(),
            () -> model.isGrantLive(lock.name(), lock.fencingToken())));
  }

  /** A caller believes in a set only while every one of its grants is live. */
  public void trackLockSet(SimulatedClient client, LockSet locks) {
    String caller = "caller %d in %s".formatted(callersByGrant.size(), client);
    locks
        .grants()
        .forEach(grant -> trackGrant(caller, new Fence(grant.name(), grant.fencingToken())));
    trackHold(
        new TrackedHold(
            client,
            locks,
            locks.grants().toString(),
            () ->
                locks.grants().stream()
                    .allMatch(grant -> model.isGrantLive(grant.name(), grant.fencingToken()))));
  }

  /** Notes that {@code caller} was told that {@code grant} is its own. */
  public void trackGrant(String caller, Fence grant) {
    String earlier = callersByGrant.put(grant, caller);
    checkCondition(
        earlier == null || earlier.equals(caller), "%s and %s both got %s", earlier, caller, grant);
  }

  public void trackLease(SimulatedClient client, Lease lease) {
    trackHold(
        new TrackedHold(client, lease, "lease " + lease.id(), () -> model.isLeaseLive(lease.id())));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    holds.removeIf(
        tracked ->
            !tracked.client.isAlive()
                || tracked.hold.deadlineNanos() < tracked.client.getMachine().getNanos());
    holds.forEach(this::checkHold);
  }

  private void trackHold(TrackedHold tracked) {
    holds.add(tracked);
    checkHold(tracked);
    tracked.hold.onRenewed(
        _ ->
            checkCondition(
                holds.contains(tracked) || !tracked.hold.isHeld(),
                "%s regained %s after its deadline",
                tracked.client,
                tracked.description));
  }

  private void checkHold(TrackedHold tracked) {
    if (tracked.hold.isHeld() && !tracked.current.getAsBoolean()) {
      checkCondition(
          isExtendedByFreeze(tracked.client, tracked.hold),
          "%s believes that it holds %s, which the committed log contradicts",
          tracked.client,
          tracked.description);
    }
  }

  /**
   * Returns whether the deadline of {@code hold} would have passed without the client's freezes.
   */
  static boolean isExtendedByFreeze(SimulatedClient client, Hold hold) {
    return client.getMachine().getFrozenNanos() > 0
        && client.convertClientNanos(hold.deadlineNanos()) < client.getNanos();
  }
}
