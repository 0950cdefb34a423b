package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.runtime.ByteReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes a {@link LeaseIndex} by effects, and tracks what the store lacks. A serving primary
 * applies each effect as it produces it, and later commits it or, if serving stops, undoes it. Any
 * other replica applies only committed effects. See journal/lease-table.md.
 */
public final class LeaseTable extends LeaseIndex {
  private enum Action {
    ADD,
    UPDATE,
    REMOVE
  }

  /** The last three fields are the new state of a lease that is added or updated. */
  private record Change(
      long index,
      Action action,
      MetadataRow<?> row,
      long deadlineMicros,
      long deadlineIndex,
      boolean revoked) {}

  private static final int MAX_PREFETCHED_CHANGES = 64;

  private final ChangedRows changedRows = new ChangedRows();
  private final DeferredHolds deferredHolds = new DeferredHolds(this);
  private final ArrayDeque<Change> uncommittedChanges = new ArrayDeque<>(0);
  private boolean serving;
  private int servingPeriod;
  private long deadlineLimitMicros;

  // Consecutive rows mostly have the same text, and then share one object.
  private String lastOwner = "";
  private String lastAddress = "";
  private String lastHolder = "";

  public LeaseTable(long hashSeed) {
    super(hashSeed);
  }

  /** Makes the following effects uncommitted until {@link #commitChanges}. */
  public void startServing() {
    deferredHolds.enterAllHolds();
    serving = true;
    servingPeriod++;
  }

  public boolean isServing() {
    return serving;
  }

  /** Returns a positive number that differs for each {@link #startServing}. */
  public int getServingPeriod() {
    return servingPeriod;
  }

  /** Returns a time above the deadline of every lease. */
  public long getDeadlineLimitMicros() {
    return deadlineLimitMicros;
  }

  /** Undoes the uncommitted effects. */
  public void stopServing() {
    serving = false;
    setAgeSamples(List.of());
    for (Change change; (change = uncommittedChanges.pollLast()) != null; ) {
      switch (change.action) {
        case ADD -> unlinkRow(change.row);
        case REMOVE -> linkRow(change.row);
        case UPDATE -> {
          Lease lease = (Lease) change.row;
          lease.revoked = lease.committedRevoked;
          setDeadline(lease, lease.committedDeadlineMicros, lease.committedDeadlineIndex);
        }
      }
    }
  }

  /** Commits the effects of the records up to {@code index}. */
  public void commitChanges(long index) {
    while (!uncommittedChanges.isEmpty() && uncommittedChanges.element().index <= index) {
      commitChange(uncommittedChanges.remove());
    }
  }

  /** Loads what a commit up to {@code index} reads into the CPU's cache, and returns any number. */
  public long prefetchChanges(long index) {
    long sum = 0;
    int remainingCount = MAX_PREFETCHED_CHANGES;
    for (Change change : uncommittedChanges) {
      if (change.index > index || remainingCount-- == 0) {
        break;
      }
      sum +=
          change.row.changedRowIndex
              + (change.row instanceof Lease lease ? lease.committedDeadlineIndex : 0);
    }
    return sum;
  }

  /** Returns the leases that are due at {@code timeMicros} but for their uncommitted changes. */
  public Set<Long> findChangedDueLeaseIds(long timeMicros) {
    Set<Long> leaseIds = new HashSet<>();
    for (Change change : uncommittedChanges) {
      if (change.row instanceof Lease lease
          && lease.committedDeadlineMicros != 0
          && getCommittedDueMicros(lease) <= timeMicros) {
        leaseIds.add(lease.id);
      }
    }
    return leaseIds;
  }

  /**
   * Applies the current effect of a committed record, which changes a lease or a lock, to a table
   * that does not serve. It may apply following effects too. {@code account} must not vary.
   */
  public void applyCommittedEffect(
      EffectReader effects, long index, long timeMicros, MemoryAccount account) {
    long leaseId = effects.getLeaseId();
    EffectKind kind = effects.getKind();
    if (kind == EffectKind.LEASE_RENEW && effects.isFollowedBy(kind)) {
      applyRenewals(effects, index);
      return;
    }
    boolean startsHold =
        kind == EffectKind.LEASE_GRANT
            && effects.isFollowedBy(EffectKind.LOCK_GRANT)
            && LeaseIds.getIndex(leaseId) == index;
    int endedSlot =
        kind == EffectKind.LOCK_RELEASE && effects.isFollowedBy(EffectKind.LEASE_RELEASE)
            ? deferredHolds.findSlot(leaseId)
            : -1;
    if (!startsHold && endedSlot < 0) {
      applyEffect(effects.toEffect(), index, account);
      return;
    }
    int startOffset = effects.getEffectOffset();
    long deadlineMicros = effects.getDeadlineMicros();
    effects.readNext();
    int endOffset = effects.getEffectOffset() + effects.getEffectLength();
    if (effects.getLeaseId() != leaseId) {
      applyEffect(
          Effect.decode(new ByteReader(effects.getArray(), startOffset, endOffset - startOffset)),
          index,
          account);
      applyEffect(effects.toEffect(), index, account);
    } else if (startsHold) {
      deadlineLimitMicros = Math.max(deadlineLimitMicros, deadlineMicros + 1);
      deferredHolds.addHold(
          leaseId,
          Arrays.copyOfRange(effects.getArray(), startOffset, endOffset),
          timeMicros,
          account);
    } else {
      deferredHolds.removeHold(endedSlot);
    }
  }

  /** Finds several leases before it changes any, so that their cache misses overlap. */
  private void applyRenewals(EffectReader effects, long index) {
    long[] leaseIds = new long[MAX_PREFETCHED_CHANGES];
    long[] deadlines = new long[MAX_PREFETCHED_CHANGES];
    int count = 0;
    do {
      deferredHolds.enterHold(effects.getLeaseId());
      leaseIds[count] = effects.getLeaseId();
      deadlines[count++] = effects.getDeadlineMicros();
    } while (count < leaseIds.length
        && effects.isFollowedBy(EffectKind.LEASE_RENEW)
        && effects.readNext());
    @Nullable Lease[] leases = findLeases(Arrays.copyOf(leaseIds, count));
    for (int i = 0; i < count; i++) {
      updateLease(
          leases[i] != null ? leases[i] : getLease(leaseIds[i]),
          deadlines[i],
          index,
          /* revoked= */ false);
    }
  }

  /** Applies an effect of the record at {@code index}, and charges new rows to {@code account}. */
  public void applyEffect(Effect effect, long index, MemoryAccount account) {
    deferredHolds.enterHold(effect.leaseId());
    switch (effect) {
      case Effect.Put put -> setKeyLease(put.key(), put.leaseId(), index, account);
      case Effect.KeyRemoval removal -> setKeyLease(removal.key(), LeaseIds.NONE, index, account);
      case Effect.LeaseChange change -> applyLeaseChange(change, index, account);
      case Effect.LockChange change -> applyLockChange(change, index, account);
    }
  }

  /**
   * Detaches {@code key} from its lease, if any, and attaches it to the one in {@code leaseField},
   * if any.
   */
  public void setKeyLease(byte[] key, long leaseField, long index, MemoryAccount account) {
    long leaseId = Origins.toLeaseId(leaseField);
    Attachment previous = findAttachment(key);
    if (previous != null) {
      if (previous.lease.id == leaseId) {
        return;
      }
      removeRow(previous, index);
    }
    if (leaseId != LeaseIds.NONE) {
      deferredHolds.enterHold(leaseId);
      addRow(new Attachment(key, computeHash(key), getLease(leaseId), account), index);
    }
  }

  /** Removes every row and releases its memory. The table must not be serving. */
  public void removeAllLeases() {
    deferredHolds.enterAllHolds();
    listRows().forEach(row -> removeRow(row, 0));
  }

  public void drainChanges(Keyspace keyspace, long agesIndex, StoreBatch batch) {
    deferredHolds.enterAllHolds();
    changedRows.drainRows(keyspace, agesIndex, batch);
  }

  /** Returns the longest period of any lease, or 0. */
  public long findMaxPeriodMillis() {
    deferredHolds.enterAllHolds();
    return listLeases().stream().mapToLong(lease -> lease.periodMillis).max().orElse(0);
  }

  /** Returns the number of committed rows that the store lacks or still has. */
  public int getChangedRowCount() {
    return changedRows.getSize();
  }

  /** Returns the estimated size of those rows in a store batch. */
  public long getChangedBytes() {
    return changedRows.getStoredBytes();
  }

  /** Notes that the store has every change made so far. */
  public void markAllStored() {
    changedRows.markAllStored();
  }

  private void applyLeaseChange(Effect.LeaseChange change, long index, MemoryAccount account) {
    if (change.kind() == EffectKind.LEASE_RELEASE || change.kind() == EffectKind.LEASE_EXPIRE) {
      removeRow(getLease(change.leaseId()), index);
      return;
    }
    Lease lease = findLease(change.leaseId());
    if (lease != null) {
      updateLease(lease, change.deadlineMicros(), index, change.kind() == EffectKind.LEASE_REVOKE);
      return;
    }
    boolean shared = change.owner().equals(lastOwner);
    lastOwner = shared ? lastOwner : change.owner();
    boolean addressShared = change.address().equals(lastAddress);
    lastAddress = addressShared ? lastAddress : change.address();
    lease =
        new Lease(
            change,
            computeHash(change.leaseId()),
            lastOwner,
            lastAddress,
            MetadataRow.estimateTextBytes(lastOwner, shared)
                + MetadataRow.estimateTextBytes(lastAddress, addressShared),
            account);
    lease.deadlineIndex = index;
    linkRow(lease);
    recordLeaseChange(lease, Action.ADD, index);
  }

  private void updateLease(Lease lease, long deadlineMicros, long index, boolean revoked) {
    lease.revoked = revoked;
    setDeadline(lease, deadlineMicros, revoked ? lease.deadlineIndex : index);
    recordLeaseChange(lease, Action.UPDATE, index);
  }

  private void recordLeaseChange(Lease lease, Action action, long index) {
    deadlineLimitMicros = Math.max(deadlineLimitMicros, lease.deadlineMicros + 1);
    recordChange(
        new Change(index, action, lease, lease.deadlineMicros, lease.deadlineIndex, lease.revoked));
  }

  private void applyLockChange(Effect.LockChange change, long index, MemoryAccount account) {
    Claim previous = findClaim(change.key(), change.leaseId());
    if (previous != null) {
      removeRow(previous, index);
    }
    if (change.kind() == EffectKind.LOCK_GRANT || change.kind() == EffectKind.WAITER_ADD) {
      boolean shared = change.holder().equals(lastHolder);
      lastHolder = shared ? lastHolder : change.holder();
      addRow(
          new Claim(
              change,
              computeHash(change.key()),
              previous != null ? previous.lease : getLease(change.leaseId()),
              index,
              lastHolder,
              MetadataRow.estimateTextBytes(lastHolder, shared),
              previous != null ? previous.account : account),
          index);
    }
  }

  private void addRow(MetadataRow<?> row, long index) {
    linkRow(row);
    recordChange(new Change(index, Action.ADD, row, 0, 0, false));
  }

  private void removeRow(MetadataRow<?> row, long index) {
    unlinkRow(row);
    recordChange(new Change(index, Action.REMOVE, row, 0, 0, false));
  }

  private void recordChange(Change change) {
    if (serving) {
      uncommittedChanges.add(change);
    } else {
      commitChange(change);
    }
  }

  private void commitChange(Change change) {
    if (change.action == Action.REMOVE) {
      changedRows.markRemoved(change.row);
      return;
    }
    if (change.row instanceof Lease lease) {
      lease.committedDeadlineMicros = change.deadlineMicros;
      lease.committedDeadlineIndex = change.deadlineIndex;
      lease.committedRevoked = change.revoked;
    }
    changedRows.addRow(change.row);
  }

  private Lease getLease(long leaseId) {
    Lease lease = findLease(leaseId);
    if (lease == null) {
      throw new IllegalStateException("effect names the unknown lease " + leaseId);
    }
    return lease;
  }
}
