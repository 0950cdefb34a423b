package io.tenure.client;

import io.tenure.client.internal.support.Operations;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Builds an atomic change: if every condition holds, all changes commit. Not thread-safe.
 *
 * <p>With one hash tag for all keys it is one record of one partition. {@link #commitWithResult}
 * also takes keys of several partitions, for about twice the latency. Such a transaction cannot
 * acquire or release a lock or use a key with a lease, and is not ordered with the client's other
 * writes in flight.
 */
public interface Transaction {
  /** Requires that {@code key} has {@code version}. An absent key has version 0. */
  Transaction ifVersion(String key, long version);

  Transaction ifAbsent(String key);

  /** Requires that {@code key} exists and has {@code value}. */
  Transaction ifValue(String key, byte[] value);

  default Transaction ifValue(String key, String value) {
    return ifValue(key, Operations.encodeText("value", value));
  }

  /**
   * Reads {@code key} as it is before this transaction's changes, into {@link
   * TransactionResult#values}. The values may have 64 KiB together, or 4 MiB if the transaction
   * changes nothing; otherwise it is refused with {@code INVALID_ARGUMENT}.
   */
  Transaction get(String key);

  /**
   * Fences the transaction as {@link PutOptions#fencedBy(Lock)} does. The lock may be in any
   * partition.
   */
  default Transaction fencedBy(Lock lock) {
    return fencedBy(lock.name(), lock.fencingToken());
  }

  /** Fences the transaction by every lock of {@code locks}. Each counts as one operation. */
  default Transaction fencedBy(LockSet locks) {
    locks.grants().forEach(grant -> fencedBy(grant.name(), grant.fencingToken()));
    return this;
  }

  Transaction fencedBy(String lockName, long fencingToken);

  default Transaction put(String key, byte[] value) {
    return put(key, value, PutOptions.defaults());
  }

  default Transaction put(String key, String value) {
    return put(key, Operations.encodeText("value", value));
  }

  /** Adds a put. The conditions and the fence of {@code options} apply to the whole transaction. */
  Transaction put(String key, byte[] value, PutOptions options);

  Transaction delete(String key);

  /** Like {@link KeyOperations#increment}. {@link #commitWithResult} returns the new value. */
  default Transaction increment(String key, long delta) {
    return increment(key, delta, Bounds.NONE);
  }

  /** Fails the transaction if the new value would be outside {@code bounds}. */
  Transaction increment(String key, long delta, Bounds bounds);

  /**
   * Keeps claims from the job {@code key} for {@code delay}, or until the key is written again.
   * Zero ends a delay. It has no effect if the key is absent after this transaction.
   */
  Transaction delay(String key, Duration delay);

  /**
   * Acquires a free lock, which {@link #commitWithResult} returns. A transaction acquires at most
   * one, and cannot wait for it.
   */
  Transaction acquire(String lockName, LockOptions options);

  /**
   * Releases {@code lock}, which must be the current grant. {@link Lock#isHeld} is false while the
   * commit is in flight. If the commit is refused, the hold continues; otherwise it is released.
   */
  Transaction release(Lock lock);

  /** Like {@link LockOperations#releaseLock}, as part of this transaction. */
  Transaction release(String lockName, long fencingToken);

  /** Like {@link LockOperations#releaseLock(String, long, String)}, as part of this transaction. */
  Transaction release(String lockName, long fencingToken, String secret);

  /**
   * Commits and returns the record's log index, which is the new version of every written key.
   *
   * @throws ConditionFailedException if a condition on a key does not hold
   * @throws StaleTokenException if a grant is not current
   * @throws IllegalArgumentException if the keys are in several partitions
   * @throws IllegalStateException if the transaction acquires a lock or gets a key
   */
  long commit();

  CompletableFuture<Long> commitAsync();

  /**
   * Like {@link #commit}, and also returns the values read, the counters and the acquired lock. The
   * keys may be in any partitions.
   *
   * @throws LockHeldException if the lock to acquire is held
   */
  TransactionResult commitWithResult();

  /** Cancelling the future releases the acquired lock. */
  CompletableFuture<TransactionResult> commitWithResultAsync();
}
