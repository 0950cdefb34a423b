package io.tenure.core.state.leases;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A lease that has not ended in the log. */
public final class Lease extends MetadataRow {
  public final long id;
  public final long periodMillis;
  public final boolean endsWithLocks;
  public final String owner;

  /** The hash of the secret that ends this lease and its grants at once (R20), or 0. */
  public final long secretHash;

  public long deadlineMicros;
  public boolean revoked;

  /** Null until a key is attached. */
  private @Nullable Set<Key> keys;

  private @Nullable Claim newestClaim;
  private int claimCount;

  Lease(Effect.LeaseChange change) {
    this.id = change.leaseId();
    this.periodMillis = change.periodMillis();
    this.endsWithLocks = change.endsWithLocks();
    this.owner = change.owner();
    this.secretHash = change.secretHash();
  }

  public Set<Key> getKeys() {
    return keys == null ? Set.of() : keys;
  }

  void addKey(Key key) {
    if (keys == null) {
      keys = new LinkedHashSet<>();
    }
    keys.add(key);
  }

  public int getClaimCount() {
    return claimCount;
  }

  /** Returns a copy of the claims, oldest first. */
  public List<Claim> listClaims() {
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

  public long getRemainingMillis(long timeMicros) {
    return (deadlineMicros - timeMicros) / 1000;
  }

  public Effect createEffect(EffectKind kind, long newDeadlineMicros) {
    boolean storedAsRow = kind == EffectKind.LEASE_GRANT || kind == EffectKind.LEASE_REVOKE;
    return new Effect.LeaseChange(
        kind,
        id,
        newDeadlineMicros,
        periodMillis,
        endsWithLocks,
        owner,
        storedAsRow ? secretHash : 0);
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
