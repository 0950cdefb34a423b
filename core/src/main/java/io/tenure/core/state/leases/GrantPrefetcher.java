package io.tenure.core.state.leases;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the CPU's cache the grants that the next acquisitions and releases look up. Each loop
 * takes one step of the chain from a name to a lease, so the misses of all names overlap. See
 * journal/loop-memory.md.
 */
public final class GrantPrefetcher {
  private static final int MAX_PENDING_NAMES = 32;

  private final @Nullable LeaseIndex[] tables = new LeaseIndex[MAX_PENDING_NAMES];
  private final int[] hashes = new int[MAX_PENDING_NAMES];
  private final @Nullable Claim[] grants = new Claim[MAX_PENDING_NAMES];
  private int pendingCount;

  /** Keeps the compiler from removing the loads. */
  long prefetchedSum;

  public void addName(LeaseIndex table, byte[] name) {
    tables[pendingCount] = table;
    hashes[pendingCount++] = table.computeHash(name);
    if (pendingCount == MAX_PENDING_NAMES) {
      prefetchPendingGrants();
    }
  }

  /** Loads the grants of the names that were added since the last call. */
  public void prefetchPendingGrants() {
    int count = pendingCount;
    if (count == 0) {
      return;
    }
    pendingCount = 0;
    for (int i = 0; i < count; i++) {
      grants[i] = getTable(i).findFirstGrant(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      Claim grant = grants[i];
      grants[i] = grant == null || grant.hash == hashes[i] ? grant : grant.next;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Claim grant = grants[i];
      if (grant != null && grant.hash == hashes[i]) {
        sum += grant.name.length + grant.index + grant.lease.hash + grant.lease.secretHash;
      } else {
        grants[i] = null;
      }
    }
    for (int i = 0; i < count; i++) {
      Claim grant = grants[i];
      sum += grant == null ? 0 : getTable(i).prefetchNeighbors(grant.lease);
    }
    prefetchedSum += sum;
    Arrays.fill(tables, 0, count, null);
    Arrays.fill(grants, 0, count, null);
  }

  private LeaseIndex getTable(int index) {
    return Objects.requireNonNull(tables[index]);
  }
}
