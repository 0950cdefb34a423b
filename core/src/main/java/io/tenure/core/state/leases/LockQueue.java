package io.tenure.core.state.leases;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.protocol.request.LockStatus;
import io.tenure.runtime.Invariants;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A lock's claims. Between records, every lock in a {@link LeaseTable} has a holder. */
public final class LockQueue extends EntryMap.Entry<LockQueue> {
  public final Key name;
  public @Nullable Claim holder;

  /** In order of arrival. Null until the lock is contended. */
  private @Nullable Map<Long, Claim> waitersByLeaseId;

  LockQueue(Key name, int hash) {
    super(hash);
    this.name = name;
  }

  int compareByName(LockQueue other) {
    return name.compareTo(other.name);
  }

  boolean hasName(byte[] otherName) {
    return Arrays.equals(name.bytes, otherName);
  }

  /** Returns the waiters in order of arrival. */
  public Collection<Claim> getWaiters() {
    return waitersByLeaseId == null ? List.of() : waitersByLeaseId.values();
  }

  public int getWaiterCount() {
    return waitersByLeaseId == null ? 0 : waitersByLeaseId.size();
  }

  @Nullable Claim findClaim(long leaseId) {
    if (holder != null && holder.lease.id == leaseId) {
      return holder;
    }
    return waitersByLeaseId == null ? null : waitersByLeaseId.get(leaseId);
  }

  void addClaim(Claim claim) {
    if (claim.granted) {
      Invariants.checkInvariant(holder == null, "lock %s is granted while it is held", name);
      holder = claim;
      return;
    }
    if (waitersByLeaseId == null) {
      waitersByLeaseId = new LinkedHashMap<>();
    }
    waitersByLeaseId.put(claim.lease.id, claim);
  }

  void removeClaim(Claim claim) {
    if (claim.granted) {
      holder = null;
    } else {
      Objects.requireNonNull(waitersByLeaseId).remove(claim.lease.id);
    }
  }

  public LockStatus toStatus(long timeMicros) {
    Claim grant = Objects.requireNonNull(holder);
    return new LockStatus(
        name.bytes,
        grant.holder,
        grant.index,
        grant.lease.id,
        grant.lease.getRemainingMillis(timeMicros),
        getWaiterCount());
  }
}
