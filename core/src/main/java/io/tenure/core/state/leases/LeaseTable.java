package io.tenure.core.state.leases;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's leases, locks and attached keys, which only effects change. A replica keeps one for
 * its committed records. A primary also keeps a copy to which it applies each effect as it produces
 * it.
 */
public final class LeaseTable {
  private final long hashSeed;
  private final Long2ObjectHashMap<Lease> leasesById = new Long2ObjectHashMap<>();
  private final LazyIndex<Lease> leasesByDeadline =
      new LazyIndex<>(Lease::compareByDeadline, leasesById::values);
  private final EntryMap<LockQueue> locks;
  private final LazyIndex<LockQueue> locksByName;
  private final Map<Key, Attachment> attachmentsByKey = new LinkedHashMap<>();

  /** Null unless the table is persistent. */
  private final @Nullable ChangedRows changedRows;

  private long estimatedBytes;

  /** Creates an empty table. Only a {@code persistent} one tracks changes for the store. */
  public LeaseTable(long hashSeed, boolean persistent) {
    this.hashSeed = hashSeed;
    locks = new EntryMap<>(hashSeed);
    locksByName = new LazyIndex<>(LockQueue::compareByName, locks::listEntries);
    changedRows = persistent ? new ChangedRows() : null;
  }

  /** Returns an independent copy that is not persistent. */
  public LeaseTable copyTable() {
    LeaseTable copy = new LeaseTable(hashSeed, /* persistent= */ false);
    listRows()
        .forEach(
            row -> copy.applyEffect(row.toEffect(), row instanceof Claim claim ? claim.index : 0));
    return copy;
  }

  public @Nullable Lease findLease(long leaseId) {
    return leasesById.get(leaseId);
  }

  public @Nullable LockQueue findLock(Key name) {
    return lookUpLock(name.bytes, locks.computeHash(name.bytes));
  }

  private @Nullable LockQueue lookUpLock(byte[] name, int hash) {
    LockQueue lock = locks.findFirst(hash);
    while (lock != null && (lock.hash != hash || !lock.hasName(name))) {
      lock = lock.next;
    }
    return lock;
  }

  /** Returns the lock's current grant if it has {@code token}. */
  public @Nullable Claim findGrant(byte[] name, long token) {
    LockQueue lock = findLock(new Key(name));
    return lock != null && lock.holder != null && lock.holder.index == token ? lock.holder : null;
  }

  public @Nullable Claim findClaim(Key name, long leaseId) {
    LockQueue lock = findLock(name);
    return lock == null ? null : lock.findClaim(leaseId);
  }

  /**
   * Returns the lease's claim if it has {@code claimId}, or whichever it has if that is 0. A
   * grant's token names it too: a caller whose grant was replaced (R7) has learned no other id.
   */
  public @Nullable Claim findClaim(Key name, long leaseId, long claimId) {
    Claim claim = findClaim(name, leaseId);
    return claim != null && (claimId == 0 || claim.id == claimId || claim.index == claimId)
        ? claim
        : null;
  }

  /** Returns the locks from {@code firstName} inclusive, in order of name. */
  public Set<LockQueue> getLocksFrom(Key firstName) {
    return locksByName.getSorted().tailSet(new LockQueue(firstName, 0));
  }

  /** Returns the earliest lease deadline, or {@code Long.MAX_VALUE} without leases. */
  public long getFirstDeadlineMicros() {
    return leasesById.isEmpty()
        ? Long.MAX_VALUE
        : leasesByDeadline.getSorted().first().deadlineMicros;
  }

  public List<Lease> listDueLeases(long timeMicros) {
    return leasesByDeadline.getSorted().stream()
        .takeWhile(lease -> lease.deadlineMicros <= timeMicros)
        .toList();
  }

  public Set<Key> getAttachedKeys() {
    return attachmentsByKey.keySet();
  }

  public int getLeaseCount() {
    return leasesById.size();
  }

  public int getLockCount() {
    return locks.getSize();
  }

  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  /** Applies an effect of the record at {@code index}. */
  public void applyEffect(Effect effect, long index) {
    switch (effect) {
      case Effect.Put put -> setKeyLease(put.key(), put.leaseId());
      case Effect.KeyRemoval removal -> setKeyLease(removal.key(), LeaseIds.NONE);
      case Effect.LeaseChange change -> applyLeaseChange(change);
      case Effect.LockChange change -> applyLockChange(change, index);
    }
  }

  /**
   * Detaches the key from its lease, if any, and attaches it to the one in {@code leaseField}, if
   * any.
   */
  public void setKeyLease(byte[] keyBytes, long leaseField) {
    long leaseId = Origins.toLeaseId(leaseField);
    if (leaseId == LeaseIds.NONE && attachmentsByKey.isEmpty()) {
      return;
    }
    Key key = new Key(keyBytes);
    Attachment previous = attachmentsByKey.remove(key);
    if (previous != null) {
      previous.lease.getKeys().remove(key);
      markRemoved(previous);
    }
    if (leaseId != LeaseIds.NONE) {
      Attachment attachment = new Attachment(key, getLease(leaseId));
      attachmentsByKey.put(key, attachment);
      attachment.lease.addKey(key);
      markAdded(attachment);
    }
  }

  public void removeAllLeases() {
    listRows().forEach(this::markRemoved);
    leasesById.values().forEach(leasesByDeadline::removeElement);
    leasesById.clear();
    locks.listEntries().forEach(this::removeLock);
    attachmentsByKey.clear();
  }

  public void drainChanges(Keyspace keyspace, StoreBatch batch) {
    Objects.requireNonNull(changedRows).drainRows(keyspace, batch);
  }

  /** Notes that the store has every change made so far. */
  public void markAllStored() {
    Objects.requireNonNull(changedRows).markAllStored();
  }

  private void applyLeaseChange(Effect.LeaseChange change) {
    if (change.kind() == EffectKind.LEASE_RELEASE || change.kind() == EffectKind.LEASE_EXPIRE) {
      Lease lease = getLease(change.leaseId());
      if (!lease.getKeys().isEmpty() || lease.getClaimCount() > 0) {
        throw new IllegalStateException(
            "lease %d ends before its keys and locks".formatted(lease.id));
      }
      leasesById.remove(lease.id);
      leasesByDeadline.removeElement(lease);
      markRemoved(lease);
      return;
    }
    Lease lease = findLease(change.leaseId());
    if (lease == null) {
      lease = new Lease(change);
      leasesById.put(lease.id, lease);
      markAdded(lease);
    } else {
      leasesByDeadline.removeElement(lease);
      markChanged(lease);
    }
    lease.deadlineMicros = change.deadlineMicros();
    lease.revoked = change.kind() == EffectKind.LEASE_REVOKE;
    leasesByDeadline.addElement(lease);
  }

  private void applyLockChange(Effect.LockChange change, long index) {
    int hash = locks.computeHash(change.key());
    LockQueue lock = lookUpLock(change.key(), hash);
    if (lock == null) {
      lock = new LockQueue(new Key(change.key()), hash);
      locks.addEntry(lock);
      locksByName.addElement(lock);
    }
    Claim previous = lock.findClaim(change.leaseId());
    Lease lease = previous != null ? previous.lease : getLease(change.leaseId());
    if (previous != null) {
      lock.removeClaim(previous);
      lease.removeClaim(previous);
      markRemoved(previous);
    }
    boolean granted = change.kind() == EffectKind.LOCK_GRANT;
    if (granted || change.kind() == EffectKind.WAITER_ADD) {
      Claim claim =
          new Claim(
              lock.name,
              lease,
              change.holder(),
              granted,
              index,
              change.claimId() != 0 ? change.claimId() : index);
      lock.addClaim(claim);
      lease.addClaim(claim);
      markAdded(claim);
    } else if (lock.holder == null && lock.getWaiterCount() == 0) {
      removeLock(lock);
    }
  }

  private void removeLock(LockQueue lock) {
    locks.removeEntry(lock);
    locksByName.removeElement(lock);
  }

  private Lease getLease(long leaseId) {
    Lease lease = findLease(leaseId);
    if (lease == null) {
      throw new IllegalStateException("effect names the unknown lease " + leaseId);
    }
    return lease;
  }

  /** Returns all rows in an order in which their effects recreate the table. */
  private List<MetadataRow> listRows() {
    List<MetadataRow> rows = new ArrayList<>(leasesById.values());
    for (LockQueue lock : locks.listEntries()) {
      rows.add(Objects.requireNonNull(lock.holder));
      rows.addAll(lock.getWaiters());
    }
    rows.addAll(attachmentsByKey.values());
    return rows;
  }

  private void markAdded(MetadataRow row) {
    estimatedBytes += row.estimateBytes();
    markChanged(row);
  }

  private void markRemoved(MetadataRow row) {
    estimatedBytes -= row.estimateBytes();
    if (changedRows != null) {
      changedRows.markRemoved(row);
    }
  }

  private void markChanged(MetadataRow row) {
    if (changedRows != null) {
      changedRows.addRow(row);
    }
  }
}
