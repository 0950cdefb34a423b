package io.tenure.core.state.leases;

import io.tenure.core.state.format.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The claims of one lock that are not exclusive. They all have the same capacity, which the weights
 * of the grants never exceed (P3). Each change takes logarithmic time.
 */
final class SharedLock {
  private static final Comparator<Claim> CHECK_ORDER =
      Comparator.<Claim>comparingLong(grant -> grant.checkMicros)
          .thenComparingLong(grant -> grant.index);

  final int capacity;
  private final NavigableMap<Long, Claim> grantsByToken = new TreeMap<>();

  /** A renewal does not reorder this set. {@link #findDueGrant} does, when it meets the grant. */
  private final NavigableSet<Claim> grantsByCheckTime = new TreeSet<>(CHECK_ORDER);

  private int heldWeight;
  private int claimCount;

  SharedLock(int capacity) {
    this.capacity = capacity;
  }

  int getHeldWeight() {
    return heldWeight;
  }

  boolean hasClaims() {
    return claimCount > 0;
  }

  Collection<Claim> getGrants() {
    return grantsByToken.values();
  }

  @Nullable Claim findGrant(long token) {
    return grantsByToken.get(token);
  }

  @Nullable Claim findOldestGrant() {
    return grantsByToken.isEmpty() ? null : grantsByToken.firstEntry().getValue();
  }

  /** Returns a grant whose lease's deadline is at most {@code timeMicros}. */
  @Nullable Claim findDueGrant(long timeMicros) {
    while (!grantsByCheckTime.isEmpty() && grantsByCheckTime.first().checkMicros <= timeMicros) {
      Claim grant = grantsByCheckTime.first();
      if (grant.lease.deadlineMicros <= timeMicros) {
        return grant;
      }
      updateCheckTime(grant);
    }
    return null;
  }

  void updateCheckTime(Claim grant) {
    grantsByCheckTime.remove(grant);
    grant.checkMicros = grant.lease.deadlineMicros;
    grantsByCheckTime.add(grant);
  }

  void addClaim(Claim claim) {
    int weight = claim.granted ? claim.share.weight() : 0;
    if (claim.share.capacity() != capacity || heldWeight + weight > capacity) {
      throw new IllegalStateException(
          "lock %s gets a claim with %s while its held weight is %d of %d"
              .formatted(new Key(claim.name), claim.share, heldWeight, capacity));
    }
    claimCount++;
    heldWeight += weight;
    if (claim.granted) {
      grantsByToken.put(claim.index, claim);
      claim.checkMicros = claim.lease.deadlineMicros;
      grantsByCheckTime.add(claim);
    }
  }

  void removeClaim(Claim claim) {
    claimCount--;
    if (claim.granted) {
      heldWeight -= claim.share.weight();
      grantsByToken.remove(claim.index);
      grantsByCheckTime.remove(claim);
    }
  }
}
