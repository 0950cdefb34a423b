package io.tenure.core.state.leases;

import io.tenure.core.state.format.Key;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The claims of one lock that are not exclusive. They all have the same capacity, which the weights
 * of the grants never exceed (P3). Each change takes logarithmic time.
 */
final class SharedLock {
  /** {@code checkMicros} is a lower bound of the deadline of the grant's lease. */
  private record Check(long checkMicros, Claim grant) {}

  private static final Comparator<Check> CHECK_ORDER =
      Comparator.comparingLong(Check::checkMicros).thenComparingLong(check -> check.grant.index);

  final int capacity;
  private final DeadlineQueue deadlines;
  private final NavigableMap<Long, Check> checksByToken = new TreeMap<>();

  /** A renewal does not reorder this set. {@link #findDueGrant} does, when it meets the grant. */
  private final NavigableSet<Check> checksByTime = new TreeSet<>(CHECK_ORDER);

  private int heldWeight;
  private int claimCount;

  SharedLock(int capacity, DeadlineQueue deadlines) {
    this.capacity = capacity;
    this.deadlines = deadlines;
  }

  int getHeldWeight() {
    return heldWeight;
  }

  boolean hasClaims() {
    return claimCount > 0;
  }

  /** Returns a view of the grants in order of token. */
  Collection<Claim> getGrants() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<Claim> iterator() {
        return checksByToken.values().stream().map(Check::grant).iterator();
      }

      @Override
      public int size() {
        return checksByToken.size();
      }
    };
  }

  @Nullable Claim findGrant(long token) {
    Check check = checksByToken.get(token);
    return check == null ? null : check.grant;
  }

  @Nullable Claim findOldestGrant() {
    return checksByToken.isEmpty() ? null : checksByToken.firstEntry().getValue().grant;
  }

  /** Returns a grant whose lease's deadline is at most {@code timeMicros}. */
  @Nullable Claim findDueGrant(long timeMicros) {
    while (!checksByTime.isEmpty() && checksByTime.first().checkMicros <= timeMicros) {
      Claim grant = checksByTime.first().grant;
      if (deadlines.getDueMicros(grant.lease) <= timeMicros) {
        return grant;
      }
      scheduleCheck(grant);
    }
    return null;
  }

  void scheduleAllChecks() {
    List.copyOf(getGrants()).forEach(this::scheduleCheck);
  }

  /** Adds {@code grant}, or moves it to the present deadline of its lease. */
  void scheduleCheck(Claim grant) {
    Check check = new Check(deadlines.getDueMicros(grant.lease), grant);
    Check previous = checksByToken.put(grant.index, check);
    if (previous != null) {
      checksByTime.remove(previous);
    }
    checksByTime.add(check);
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
      scheduleCheck(claim);
    }
  }

  void removeClaim(Claim claim) {
    claimCount--;
    if (claim.granted) {
      heldWeight -= claim.share.weight();
      checksByTime.remove(Objects.requireNonNull(checksByToken.remove(claim.index)));
    }
  }
}
