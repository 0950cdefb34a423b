package io.tenure.verification.simulator.invariant;

import io.tenure.client.Hold;
import io.tenure.client.Lease;
import io.tenure.client.Lock;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * R20: when a lock is granted, its previous holder has released it or has run {@code onLost},
 * unless that holder's process cannot run.
 */
public final class HoldersAreToldFirst extends Invariant {
  /** The time in which a resumed process runs its overdue timers and their callbacks. */
  private static final long RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record Holder(SimulatedClient client, Lock lock) {}

  private final Map<String, Holder> holdersByLock = new HashMap<>();

  public HoldersAreToldFirst(SimulatedCluster cluster) {
    super(cluster);
  }

  public void trackLock(SimulatedClient client, Lock lock) {
    // A grant can reach a paused caller after its successor was announced.
    holdersByLock.merge(
        lock.name(),
        new Holder(client, lock),
        (first, second) -> first.lock.fencingToken() > second.lock.fencingToken() ? first : second);
    lock.onLost(() -> recordRelease(lock));
  }

  /** Notes that the holder is about to send a call that can release {@code hold}. */
  public void recordRelease(Hold hold) {
    holdersByLock
        .values()
        .removeIf(
            holder ->
                holder.lock.equals(hold)
                    || (hold instanceof Lease lease && lease.id() == holder.lock.leaseId()));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      Holder holder =
          effect.kind() == EffectKind.LOCK_GRANT
              ? holdersByLock.remove(CommittedModel.decodeKey(effect))
              : null;
      if (holder != null) {
        checkCondition(
            !holder.client.isRunningSince(cluster.getNanos() - RESUME_NANOS)
                || HoldsAreExclusive.isExtendedByFreeze(holder.client, holder.lock),
            "%s grants lock %s before %s has run onLost for token %d",
            record,
            holder.lock.name(),
            holder.client,
            holder.lock.fencingToken());
      }
    }
  }
}
