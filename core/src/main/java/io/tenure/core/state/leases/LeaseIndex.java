package io.tenure.core.state.leases;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.LockStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's leases, locks and attached keys as of the last effect, which on a primary may be
 * uncommitted. Between records, every lock with a waiter has a holder.
 */
public sealed class LeaseIndex permits LeaseTable {
  private final EntryMap<Lease> leases;
  private final DeadlineHeap leasesByDeadline = new DeadlineHeap();
  private final EntryMap<Claim> grants;
  private final LazyIndex<byte[]> lockNames;
  private final EntryMap<Attachment> attachments;

  /** For each contended lock, its waiters by the index of their acquisitions. */
  private final Map<Key, NavigableMap<Long, Claim>> waitersByName = new HashMap<>();

  private final Set<Claim> provisionalGrants = new LinkedHashSet<>(0);

  private List<AgeSample> ageSamples = List.of();

  LeaseIndex(long hashSeed) {
    leases = new EntryMap<>(hashSeed);
    grants = new EntryMap<>(hashSeed);
    attachments = new EntryMap<>(hashSeed);
    lockNames =
        new LazyIndex<>(
            Arrays::compareUnsigned,
            () -> grants.listEntries().stream().map(grant -> grant.name).toList());
  }

  public @Nullable Lease findLease(long leaseId) {
    Lease lease = leases.findFirst(computeHash(leaseId));
    while (lease != null && lease.id != leaseId) {
      lease = lease.next;
    }
    return lease;
  }

  /**
   * Returns whether {@code leaseField} names a lease that has ended, or that the committed records
   * do not keep past {@code timeMicros}.
   */
  public boolean mayHaveEnded(long leaseField, long timeMicros) {
    if (Origins.toLeaseId(leaseField) == LeaseIds.NONE) {
      return false;
    }
    Lease lease = findLease(leaseField);
    return lease == null || getCommittedDueMicros(lease) <= timeMicros;
  }

  /** Returns the lock's current grant. */
  public @Nullable Claim findGrant(byte[] name) {
    return LeaseMember.findMember(grants, name, computeHash(name));
  }

  /** Returns the lock's current grant if it has {@code token}. */
  public @Nullable Claim findGrant(byte[] name, long token) {
    Claim grant = findGrant(name);
    return grant != null && grant.index == token ? grant : null;
  }

  public @Nullable Claim findClaim(byte[] name, long leaseId) {
    int hash = computeHash(name);
    Claim grant = LeaseMember.findMember(grants, name, hash);
    if (grant != null && grant.lease.id == leaseId) {
      return grant;
    }
    Lease lease = findWaiters(name) == null ? null : findLease(leaseId);
    return lease == null ? null : lease.findClaim(name, hash);
  }

  /**
   * Returns the lease's claim if it has {@code claimId}, or whichever it has if that is 0. A
   * grant's token names it too: a caller whose grant was replaced (R7) has learned no other id.
   */
  public @Nullable Claim findClaim(byte[] name, long leaseId, long claimId) {
    Claim claim = findClaim(name, leaseId);
    return claim != null && (claimId == 0 || claim.id == claimId || claim.index == claimId)
        ? claim
        : null;
  }

  public @Nullable Claim findFirstWaiter(byte[] name) {
    NavigableMap<Long, Claim> waiters = findWaiters(name);
    return waiters == null ? null : waiters.firstEntry().getValue();
  }

  public int getWaiterCount(byte[] name) {
    NavigableMap<Long, Claim> waiters = findWaiters(name);
    return waiters == null ? 0 : waiters.size();
  }

  /** Returns a copy of the names of the locks that have waiters. */
  public List<byte[]> listContendedLocks() {
    return waitersByName.keySet().stream().map(name -> name.bytes).toList();
  }

  public LockStatus createStatus(Claim grant, long timeMicros) {
    return new LockStatus(
        grant.name,
        grant.holder,
        grant.index,
        grant.lease.id,
        grant.lease.getRemainingMillis(timeMicros),
        getWaiterCount(grant.name));
  }

  /**
   * Like {@link #createStatus}, with the holder's identity and up to {@code maxWaiterCount}
   * waiters.
   */
  public LockStatus describeGrant(Claim grant, long timeMicros, int maxWaiterCount) {
    NavigableMap<Long, Claim> waiters = findWaiters(grant.name);
    return createStatus(grant, timeMicros)
        .withCallers(
            grant.lease.owner,
            grant.lease.address,
            waiters == null
                ? List.of()
                : waiters.values().stream()
                    .limit(maxWaiterCount)
                    .map(
                        waiter ->
                            new LockStatus.Waiter(
                                waiter.holder,
                                waiter.lease.id,
                                waiter.lease.owner,
                                waiter.lease.address))
                    .toList());
  }

  /** Returns the names of the held locks from {@code firstName} inclusive, in order. */
  public Set<byte[]> getLockNamesFrom(byte[] firstName) {
    return lockNames.getSorted().tailSet(firstName);
  }

  /** Returns the id of the lease with which {@code key} ends, or 0. */
  public long getKeyLeaseId(byte[] key) {
    Attachment attachment = findAttachment(key);
    return attachment == null ? LeaseIds.NONE : attachment.lease.id;
  }

  public boolean hasAttachedKeys() {
    return attachments.getSize() > 0;
  }

  public List<byte[]> listAttachedKeys() {
    return attachments.listEntries().stream().map(attachment -> attachment.name).toList();
  }

  /** Returns the earliest lease deadline, or {@code Long.MAX_VALUE} without leases. */
  public long getFirstDeadlineMicros() {
    return leasesByDeadline.getFirstDeadlineMicros();
  }

  /** Returns the lease with the earliest deadline, of which there must be one. */
  public Lease getFirstLease() {
    return leasesByDeadline.getFirstLease();
  }

  /** Lowers each deadline by the lead that {@code samples} give its record, instead of the last. */
  public void setAgeSamples(List<AgeSample> samples) {
    if (samples.equals(ageSamples)) {
      return;
    }
    for (Lease lease : leases.listEntries()) {
      long deadlineMicros =
          getLoggedDeadlineMicros(lease) - AgeSample.findLeadMicros(samples, lease.deadlineIndex);
      if (deadlineMicros != lease.deadlineMicros) {
        updateLease(lease, deadlineMicros, lease.revoked);
      }
    }
    ageSamples = samples;
  }

  /** Returns the deadline of {@code lease} as its record states it. */
  public long getLoggedDeadlineMicros(Lease lease) {
    return lease.deadlineMicros + getLeadMicros(lease.deadlineIndex);
  }

  /** Returns the time at which the committed deadline of {@code lease} is due. */
  public long getCommittedDueMicros(Lease lease) {
    return lease.committedDeadlineMicros - getLeadMicros(lease.committedDeadlineIndex);
  }

  long getLeadMicros(long index) {
    return AgeSample.findLeadMicros(ageSamples, index);
  }

  public int getLeaseCount() {
    return leases.getSize();
  }

  public int getLockCount() {
    return grants.getSize();
  }

  int computeHash(long leaseId) {
    return leases.computeHash(leaseId, 0);
  }

  int computeHash(byte[] name) {
    return grants.computeHash(name);
  }

  @Nullable Attachment findAttachment(byte[] key) {
    return hasAttachedKeys() ? LeaseMember.findMember(attachments, key, computeHash(key)) : null;
  }

  /** Returns all rows, each member before its lease. */
  List<MetadataRow<?>> listRows() {
    List<MetadataRow<?>> rows = new ArrayList<>(attachments.listEntries());
    waitersByName.values().forEach(waiters -> rows.addAll(waiters.values()));
    rows.addAll(grants.listEntries());
    rows.addAll(leases.listEntries());
    return rows;
  }

  public List<Lease> listLeases() {
    return leases.listEntries();
  }

  public List<Claim> listProvisionalGrants() {
    return List.copyOf(provisionalGrants);
  }

  void linkRow(MetadataRow<?> row) {
    row.account.charge(row.estimateBytes());
    switch (row) {
      case Lease lease -> {
        leases.addEntry(lease);
        leasesByDeadline.addLease(lease);
      }
      case Attachment attachment -> {
        attachments.addEntry(attachment);
        attachment.lease.addAttachment(attachment);
      }
      case Claim claim -> linkClaim(claim);
    }
  }

  void unlinkRow(MetadataRow<?> row) {
    row.account.release(row.estimateBytes());
    switch (row) {
      case Lease lease -> {
        if (lease.getKeyCount() > 0 || lease.getClaimCount() > 0) {
          throw new IllegalStateException(
              "lease %d ends before its keys and locks".formatted(lease.id));
        }
        leases.removeEntry(lease);
        leasesByDeadline.removeLease(lease);
      }
      case Attachment attachment -> {
        attachments.removeEntry(attachment);
        attachment.lease.removeAttachment(attachment);
      }
      case Claim claim -> unlinkClaim(claim);
    }
  }

  void updateLease(Lease lease, long deadlineMicros, boolean revoked) {
    lease.deadlineMicros = deadlineMicros;
    lease.revoked = revoked;
    leasesByDeadline.moveLease(lease);
  }

  private void linkClaim(Claim claim) {
    claim.lease.addClaim(claim);
    if (!claim.granted) {
      waitersByName
          .computeIfAbsent(new Key(claim.name), _ -> new TreeMap<>())
          .put(claim.index, claim);
    } else if (LeaseMember.findMember(grants, claim.name, claim.hash) == null) {
      grants.addEntry(claim);
      lockNames.addElement(claim.name);
      if (claim.provisional) {
        provisionalGrants.add(claim);
      }
    } else {
      throw new IllegalStateException(
          "lock %s is granted while it is held".formatted(new Key(claim.name)));
    }
  }

  private void unlinkClaim(Claim claim) {
    claim.lease.removeClaim(claim);
    if (claim.granted) {
      grants.removeEntry(claim);
      lockNames.removeElement(claim.name);
      if (claim.provisional) {
        provisionalGrants.remove(claim);
      }
      return;
    }
    NavigableMap<Long, Claim> waiters = Objects.requireNonNull(findWaiters(claim.name));
    waiters.remove(claim.index);
    if (waiters.isEmpty()) {
      waitersByName.remove(new Key(claim.name));
    }
  }

  private @Nullable NavigableMap<Long, Claim> findWaiters(byte[] name) {
    return waitersByName.isEmpty() ? null : waitersByName.get(new Key(name));
  }
}
