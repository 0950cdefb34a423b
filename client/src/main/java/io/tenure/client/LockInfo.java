package io.tenure.client;

import java.time.Duration;
import java.util.List;

/**
 * The server's view of a held lock. The fields of a single holder are those of its oldest grant.
 *
 * @param holder the label from {@link LockOptions#holder}
 * @param principal the owner of the lock's lease, or empty in a cluster without security
 * @param address where that lease was requested: {@code IP:PORT}, followed by {@code via IP} for a
 *     gateway or an HTTP server
 * @param waiters the first 100 waiters in their order. Empty in a listing
 * @param grants all live grants in order of token. An exclusive lock has one
 */
public record LockInfo(
    String name,
    String holder,
    long fencingToken,
    long leaseId,
    Duration timeLeft,
    int waiterCount,
    String principal,
    String address,
    List<Waiter> waiters,
    List<Grant> grants) {
  /** A lease that waits for the lock. The fields mean the same as the holder's. */
  public record Waiter(
      String holder, long leaseId, String principal, String address, LockMode mode) {}

  /** A live grant of the lock. */
  public record Grant(
      String holder,
      long fencingToken,
      long leaseId,
      Duration timeLeft,
      String principal,
      String address,
      LockMode mode) {}
}
