package io.tenure.core.state;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A lease that has not ended in the log. */
final class Lease extends MetadataRow {
  final long id;
  final long periodMillis;
  final boolean endsWithLocks;
  final String owner;

  long deadlineMicros;
  boolean revoked;

  /** Null until a key is attached. */
  private @Nullable Set<Key> keys;

  private @Nullable Claim newestClaim;
  private int claimCount;

  Lease(Effect.LeaseChange change) {
    this.id = change.leaseId();
    this.periodMillis = change.periodMillis();
    this.endsWithLocks = change.endsWithLocks();
    this.owner = change.owner();
  }

  Set<Key> getKeys() {
    return keys == null ? Set.of() : keys;
  }

  void addKey(Key key) {
    if (keys == null) {
      keys = new LinkedHashSet<>();
    }
    keys.add(key);
  }

  int getClaimCount() {
    return claimCount;
  }

  /** Returns a copy of the claims, oldest first. */
  List<Claim> listClaims() {
    Claim[] claims = new Claim[claimCount];
    int index = claimCount;
    for (Claim claim = newestClaim; claim != null; claim = claim.olderClaim) {
      claims[--index] = claim;
    }
    return Arrays.asList(claims);
  }

  void addClaim(Claim claim) {
    claimCount++;
    claim.olderClaim = newestClaim;
    if (newestClaim != null) {
      newestClaim.newerClaim = claim;
    }
    newestClaim = claim;
  }

  void removeClaim(Claim claim) {
    claimCount--;
    if (claim.olderClaim != null) {
      claim.olderClaim.newerClaim = claim.newerClaim;
    }
    if (claim.newerClaim != null) {
      claim.newerClaim.olderClaim = claim.olderClaim;
    } else {
      newestClaim = claim.olderClaim;
    }
  }

  int compareByDeadline(Lease other) {
    return deadlineMicros != other.deadlineMicros
        ? Long.compare(deadlineMicros, other.deadlineMicros)
        : Long.compare(id, other.id);
  }

  long getRemainingMillis(long timeMicros) {
    return (deadlineMicros - timeMicros) / 1000;
  }

  Effect createEffect(EffectKind kind, long newDeadlineMicros) {
    return new Effect.LeaseChange(kind, id, newDeadlineMicros, periodMillis, endsWithLocks, owner);
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createOrderedKey(Keyspace.LEASES, id);
  }

  @Override
  Effect toEffect() {
    return createEffect(revoked ? EffectKind.LEASE_REVOKE : EffectKind.LEASE_GRANT, deadlineMicros);
  }

  @Override
  int estimateBytes() {
    return 400 + owner.length();
  }
}
