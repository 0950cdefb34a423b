package io.tenure.client;

import java.time.Duration;
import java.util.List;

/**
 * The server's view of a held lock.
 *
 * @param holder the label from {@link LockOptions#holder}
 * @param principal the owner of the lock's lease, or empty in a cluster without security
 * @param address where that lease was requested: {@code IP:PORT}, followed by {@code via IP} for a
 *     gateway or an HTTP server
 * @param waiters the first 100 waiters in their order. Empty in a listing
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
    List<Waiter> waiters) {
  /** A lease that waits for the lock. The fields mean the same as the holder's. */
  public record Waiter(String holder, long leaseId, String principal, String address) {}
}
