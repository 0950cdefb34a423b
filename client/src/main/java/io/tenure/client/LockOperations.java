package io.tenure.client;

import io.tenure.client.internal.support.Operations;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Calls on locks. A lock is not reentrant, and its name is independent of the key with the same
 * text.
 */
public interface LockOperations {
  /** Acquires a free lock with the default options. */
  default Lock acquireLock(String name) {
    return acquireLock(name, LockOptions.defaults());
  }

  /**
   * Acquires the lock. Waiters are served first in, first out.
   *
   * @throws LockHeldException if the lock is still held when the wait time ends
   * @throws ConditionFailedException if its holders or waiters have another number of permits
   */
  Lock acquireLock(String name, LockOptions options);

  default CompletableFuture<Lock> acquireLockAsync(String name) {
    return acquireLockAsync(name, LockOptions.defaults());
  }

  /**
   * Cancelling the future, or completing it as {@code orTimeout} does, leaves the queue and
   * releases a grant that arrives later.
   */
  CompletableFuture<Lock> acquireLockAsync(String name, LockOptions options);

  /** Like {@link #acquireLock}, but returns an empty result if the lock is held. */
  Optional<Lock> tryAcquireLock(String name, LockOptions options);

  CompletableFuture<Optional<Lock>> tryAcquireLockAsync(String name, LockOptions options);

  /**
   * Acquires all of 1 to 128 locks, in any partitions, or none. Sets never deadlock with each
   * other, in whatever order they name their locks. While it waits for one lock, it may hold
   * others.
   *
   * @param options apply to every lock, and must not name an existing lease
   * @throws LockHeldException if a lock is still held when the wait time ends
   */
  default LockSet acquireAll(Collection<String> names, LockOptions options) {
    return acquireAll(Operations.toLockModes(names, options.getMode()), options);
  }

  /** Like {@link #acquireAll(Collection, LockOptions)}, with a mode for each lock. */
  LockSet acquireAll(Map<String, LockMode> modesByName, LockOptions options);

  /** Cancelling the future, or completing it as {@code orTimeout} does, releases every lock. */
  default CompletableFuture<LockSet> acquireAllAsync(
      Collection<String> names, LockOptions options) {
    return acquireAllAsync(Operations.toLockModes(names, options.getMode()), options);
  }

  CompletableFuture<LockSet> acquireAllAsync(
      Map<String, LockMode> modesByName, LockOptions options);

  /** Creates a group whose locks have the period {@code ttl}, from 1 s to 1 h. It sends nothing. */
  LockGroup createLockGroup(Duration ttl);

  /**
   * Finds the first key with {@code prefix} for which the lock of the same name is free, and
   * acquires that lock atomically. Returns an empty result if there is none within the wait time.
   * The key can be claimed again once the lock is free, so finish a job with a transaction that
   * deletes the key and releases the lock. A claim is not ordered with pipelined writes.
   *
   * @param prefix contains a hash tag, as {@code "{jobs}/queue/"} does
   * @param options must not name an existing lease
   */
  Optional<ClaimedKey> claimNext(String prefix, LockOptions options);

  /** Cancelling the future releases a grant that arrives later. */
  CompletableFuture<Optional<ClaimedKey>> claimNextAsync(String prefix, LockOptions options);

  /**
   * Like {@link #claimNext(String, LockOptions)}, but moves the jobs that have used their attempts,
   * and continues with the next. A job stays moved if the claim then fails.
   */
  Optional<ClaimedKey> claimNext(String prefix, LockOptions options, DeadLetterPolicy deadLetter);

  CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options, DeadLetterPolicy deadLetter);

  /**
   * Releases a grant on behalf of its holder, who must have stopped using it. If another client has
   * acquired it, its lease is only revoked, and the lock is free once that holder has been told and
   * releases it, or at its deadline.
   *
   * @throws StaleTokenException if {@code fencingToken} is not a live grant
   */
  void releaseLock(String name, long fencingToken);

  CompletableFuture<Void> releaseLockAsync(String name, long fencingToken);

  /**
   * Like {@link #releaseLock(String, long)}, but frees another client's grant at once if {@code
   * secret} is its {@link LeaseOptions#releaseSecret}.
   */
  void releaseLock(String name, long fencingToken, String secret);

  CompletableFuture<Void> releaseLockAsync(String name, long fencingToken, String secret);

  /**
   * Returns whether {@code fencingToken} was a live grant of the lock at an instant during the
   * call.
   */
  boolean checkToken(String name, long fencingToken);

  CompletableFuture<Boolean> checkTokenAsync(String name, long fencingToken);

  /** Returns the lock's state, or an empty result if it is free. */
  Optional<LockInfo> getLockInfo(String name);

  CompletableFuture<Optional<LockInfo>> getLockInfoAsync(String name);

  /** Returns the held locks whose names start with {@code prefix}, in order of name. */
  List<LockInfo> listLocks(String prefix);

  CompletableFuture<List<LockInfo>> listLocksAsync(String prefix);
}
