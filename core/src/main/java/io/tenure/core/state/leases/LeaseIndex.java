package io.tenure.core.state.leases;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.LockStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's leases, locks and attached keys as of the last effect, which on a primary may be
 * uncommitted. Between records, every lock with a waiter has a holder.
 */
public sealed class LeaseIndex permits LeaseTable {
  private final EntryMap<Lease> leases;
  private final DeadlineQueue leasesByDeadline = new DeadlineQueue();

  /** The exclusive grants. */
  private final EntryMap<Claim> grants;

  private final Map<Key, SharedLock> sharedLocks = new HashMap<>();
  private final LazyIndex<byte[]> lockNames;
  private final EntryMap<Attachment> attachments;

  /** For each contended lock, its waiters by the index of their acquisitions. */
  private final Map<Key, NavigableMap<Long, Claim>> waitersByName = new HashMap<>();

  private final Set<Claim> provisionalGrants = new LinkedHashSet<>(0);

  LeaseIndex(long hashSeed) {
    leases = new EntryMap<>(hashSeed);
    grants = new EntryMap<>(hashSeed);
    attachments = new EntryMap<>(hashSeed);
    lockNames = new LazyIndex<>(Arrays::compareUnsigned, this::listHeldLocks);
  }

  public @Nullable Lease findLease(long leaseId) {
    Lease lease = leases.findFirst(computeHash(leaseId));
    while (lease != null && lease.id != leaseId) {
      lease = lease.next;
    }
    return lease;
  }

  /** Like {@link #findLease} for each id. In these short loops their cache misses overlap. */
  public @Nullable Lease[] findLeases(long[] leaseIds) {
    @Nullable Lease[] found = new Lease[leaseIds.length];
    for (int i = 0; i < leaseIds.length; i++) {
      found[i] = leases.findFirst(computeHash(leaseIds[i]));
    }
    for (int i = 0; i < leaseIds.length; i++) {
      Lease first = found[i];
      found[i] = first == null || first.id == leaseIds[i] ? first : findLease(leaseIds[i]);
    }
    return found;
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

  /** Returns the lock's oldest live grant. */
  public @Nullable Claim findGrant(byte[] name) {
    Claim grant = LeaseMember.findMember(grants, name, computeHash(name));
    SharedLock shared = grant == null ? findSharedLock(name) : null;
    return shared == null ? grant : shared.findOldestGrant();
  }

  /** Returns the lock's live grant with {@code token}. */
  public @Nullable Claim findGrant(byte[] name, long token) {
    Claim grant = LeaseMember.findMember(grants, name, computeHash(name));
    if (grant != null) {
      return grant.index == token ? grant : null;
    }
    SharedLock shared = findSharedLock(name);
    return shared == null ? null : shared.findGrant(token);
  }

  /**
   * Returns the lock's live grants in order of token. The result is valid until the next change.
   */
  public Collection<Claim> getGrants(byte[] name) {
    Claim grant = LeaseMember.findMember(grants, name, computeHash(name));
    if (grant != null) {
      return List.of(grant);
    }
    SharedLock shared = findSharedLock(name);
    return shared == null ? List.of() : shared.getGrants();
  }

  /** Returns a grant of the lock whose lease's deadline is at most {@code timeMicros}. */
  public @Nullable Claim findDueGrant(byte[] name, long timeMicros) {
    Claim grant = LeaseMember.findMember(grants, name, computeHash(name));
    if (grant != null) {
      return getDueMicros(grant.lease) <= timeMicros ? grant : null;
    }
    SharedLock shared = findSharedLock(name);
    return shared == null ? null : shared.findDueGrant(timeMicros);
  }

  /** Returns the capacity of the lock's shared holders and waiters, or 0 if it has none. */
  public int getCapacity(byte[] name) {
    SharedLock shared = findSharedLock(name);
    return shared == null ? 0 : shared.capacity;
  }

  /** Returns the sum of the weights of the lock's shared grants. */
  public int getHeldWeight(byte[] name) {
    SharedLock shared = findSharedLock(name);
    return shared == null ? 0 : shared.getHeldWeight();
  }

  /** Returns whether the lock's live grants leave room for {@code share}. */
  public boolean hasRoom(byte[] name, LockShare share) {
    if (LeaseMember.findMember(grants, name, computeHash(name)) != null) {
      return false;
    }
    return getHeldWeight(name) + share.weight() <= share.capacity();
  }

  /** Returns whether a new claim gets the lock at once. It never overtakes a waiter. */
  public boolean canGrant(byte[] name, LockShare share) {
    return findWaiters(name) == null && hasRoom(name, share);
  }

  /** Returns the lock's first waiter if the live grants leave room for it. */
  public @Nullable Claim findGrantableWaiter(byte[] name) {
    Claim waiter = findFirstWaiter(name);
    return waiter != null && hasRoom(name, waiter.share) ? waiter : null;
  }

  public @Nullable Claim findClaim(byte[] name, long leaseId) {
    int hash = computeHash(name);
    Claim grant = LeaseMember.findMember(grants, name, hash);
    if (grant != null && grant.lease.id == leaseId) {
      return grant;
    }
    Lease lease =
        findWaiters(name) == null && findSharedLock(name) == null ? null : findLease(leaseId);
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

  /** Returns a view of the lock's waiters in queue order. */
  public Collection<Claim> getWaiters(byte[] name) {
    NavigableMap<Long, Claim> waiters = findWaiters(name);
    return waiters == null ? List.of() : waiters.values();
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
        getRemainingMillis(grant.lease, timeMicros),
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
                                waiter.lease.address,
                                waiter.share))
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
    return leasesByDeadline.getFirstDueMicros();
  }

  /** Returns the lease with the earliest deadline, of which there must be one. */
  public Lease getFirstLease() {
    return leasesByDeadline.getFirstLease();
  }

  /** Makes each lease due earlier by the lead that {@code samples} give its record. */
  public void setAgeSamples(List<AgeSample> samples) {
    if (!samples.equals(leasesByDeadline.getAgeSamples())) {
      leasesByDeadline.setAgeSamples(samples);
      sharedLocks.values().forEach(SharedLock::scheduleAllChecks);
    }
  }

  /** Returns the deadline of {@code lease}, less the lead of the record that set it (R11). */
  public long getDueMicros(Lease lease) {
    return leasesByDeadline.getDueMicros(lease);
  }

  public long getRemainingMillis(Lease lease, long timeMicros) {
    return Math.max(0, getDueMicros(lease) - timeMicros) / 1000;
  }

  /** Returns the time at which the committed deadline of {@code lease} is due. */
  public long getCommittedDueMicros(Lease lease) {
    return lease.committedDeadlineMicros
        - AgeSample.findLeadMicros(leasesByDeadline.getAgeSamples(), lease.committedDeadlineIndex);
  }

  public int getLeaseCount() {
    return leases.getSize();
  }

  public int getLockCount() {
    return lockNames.getSize();
  }

  /** Returns the first grant of the bucket of {@code nameHash}, which may have any name. */
  @Nullable Claim findFirstGrant(int nameHash) {
    return grants.findFirst(nameHash);
  }

  /** Loads the leases that the end of {@code lease} reads or changes, and returns any number. */
  long prefetchNeighbors(Lease lease) {
    Lease first = leases.findFirst(lease.hash);
    Lease earlier = lease.earlier;
    Lease later = lease.later;
    return (first == null ? 0 : first.id)
        + (earlier == null ? 0 : earlier.deadlineMicros)
        + (later == null ? 0 : later.deadlineMicros);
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
    sharedLocks.values().forEach(shared -> rows.addAll(shared.getGrants()));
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

  void setDeadline(Lease lease, long deadlineMicros, long deadlineIndex) {
    long previousDueMicros = getDueMicros(lease);
    leasesByDeadline.removeLease(lease);
    lease.deadlineMicros = deadlineMicros;
    lease.deadlineIndex = deadlineIndex;
    leasesByDeadline.addLease(lease);
    if (getDueMicros(lease) < previousDueMicros) {
      for (Claim claim : lease.listClaims()) {
        if (claim.granted && !claim.share.isExclusive()) {
          Objects.requireNonNull(findSharedLock(claim.name)).scheduleCheck(claim);
        }
      }
    }
  }

  private void linkClaim(Claim claim) {
    Claim oldestGrant = claim.granted ? findGrant(claim.name) : null;
    if (oldestGrant != null && (claim.share.isExclusive() || oldestGrant.share.isExclusive())) {
      throw new IllegalStateException(
          "lock %s is granted while it is held".formatted(new Key(claim.name)));
    }
    claim.lease.addClaim(claim);
    if (!claim.share.isExclusive()) {
      sharedLocks
          .computeIfAbsent(
              new Key(claim.name), _ -> new SharedLock(claim.share.capacity(), leasesByDeadline))
          .addClaim(claim);
    } else if (claim.granted) {
      grants.addEntry(claim);
    }
    if (!claim.granted) {
      waitersByName
          .computeIfAbsent(new Key(claim.name), _ -> new TreeMap<>())
          .put(claim.index, claim);
    } else if (oldestGrant == null) {
      lockNames.addElement(claim.name);
    }
    if (claim.provisional) {
      provisionalGrants.add(claim);
    }
  }

  private void unlinkClaim(Claim claim) {
    claim.lease.removeClaim(claim);
    if (!claim.share.isExclusive()) {
      SharedLock shared = Objects.requireNonNull(findSharedLock(claim.name));
      shared.removeClaim(claim);
      if (!shared.hasClaims()) {
        sharedLocks.remove(new Key(claim.name));
      }
    } else if (claim.granted) {
      grants.removeEntry(claim);
    }
    if (claim.granted) {
      if (getHeldWeight(claim.name) == 0) {
        lockNames.removeElement(claim.name);
      }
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

  private @Nullable SharedLock findSharedLock(byte[] name) {
    return sharedLocks.isEmpty() ? null : sharedLocks.get(new Key(name));
  }

  private List<byte[]> listHeldLocks() {
    return Stream.concat(
            grants.listEntries().stream().map(grant -> grant.name),
            sharedLocks.entrySet().stream()
                .filter(entry -> entry.getValue().getHeldWeight() > 0)
                .map(entry -> entry.getKey().bytes))
        .toList();
  }
}
