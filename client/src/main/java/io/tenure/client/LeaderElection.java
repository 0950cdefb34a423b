package io.tenure.client;

import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Elects one leader among candidates, in the order in which they campaign. The leader holds the
 * lock {@code name}, and its term is the fencing token. Thread-safe.
 */
public final class LeaderElection {
  private static final Duration UNLIMITED_WAIT = Duration.ofMillis(Long.MAX_VALUE);

  private final TenureClient client;
  private final String name;

  /**
   * A leader as others see it.
   *
   * @param term larger than that of every earlier leader
   */
  public record Leader(String candidate, long term) {}

  /**
   * A term as its leader sees it. Fence writes by {@code lock}, and stop work in its {@link
   * Lock#onLost} callback.
   */
  public record Leadership(Lock lock) implements AutoCloseable {
    public long term() {
      return lock.fencingToken();
    }

    /**
     * Ends the term. The next candidate is elected at once, or within the TTL if the cluster is
     * unreachable.
     */
    public void resign() {
      lock.close();
    }

    @Override
    public void close() {
      resign();
    }
  }

  public LeaderElection(TenureClient client, String name) {
    this.client = client;
    this.name = name;
  }

  /**
   * Blocks until this candidate is elected. An interrupt withdraws it.
   *
   * @param candidate what observers see, such as an address; at most 256 bytes
   * @param ttl how long a crashed leader stays elected, from 1 s to 1 h
   * @throws TenureException if the election's partition is unavailable for the call timeout
   */
  public Leadership campaign(String candidate, Duration ttl) {
    return Futures.await(campaignAsync(candidate, ttl));
  }

  /** Cancelling the future, or completing it as {@code orTimeout} does, withdraws the candidate. */
  public CompletableFuture<Leadership> campaignAsync(String candidate, Duration ttl) {
    CompletableFuture<Lock> grant =
        client.acquireLockAsync(
            name, LockOptions.ttl(ttl).holder(candidate).waitUpTo(UNLIMITED_WAIT));
    CompletableFuture<Leadership> result = new CompletableFuture<>();
    Futures.addCallbacks(
        grant,
        lock -> {
          if (!result.complete(new Leadership(lock))) {
            var unused = lock.releaseAsync();
          }
        },
        result::completeExceptionally);
    Futures.addCallbacks(result, leadership -> grant.cancel(false), failure -> grant.cancel(false));
    return result;
  }

  /** Returns the current leader, or an empty result if there is none. */
  public Optional<Leader> getLeader() {
    return client.getLockInfo(name).map(lock -> new Leader(lock.holder(), lock.fencingToken()));
  }

  /** Starts to follow the leader. */
  public Observer observe() {
    FeedReader reader = client.watch(WatchOptions.lock(name));
    try {
      return new Observer(reader, getLeader());
    } catch (RuntimeException exception) {
      reader.close();
      throw exception;
    }
  }

  /**
   * Follows the leader through a watch of its lock. It reports the latest leader, so it may skip a
   * short term. One thread uses it at a time; any thread may close it.
   */
  public final class Observer implements AutoCloseable {
    private final FeedReader reader;
    private Optional<Leader> leader;
    private boolean refreshPending;

    private Observer(FeedReader reader, Optional<Leader> leader) {
      this.reader = reader;
      this.leader = leader;
    }

    /** Returns the leader as of {@link #observe} or the last {@link #awaitChange}. */
    public Optional<Leader> getLeader() {
      return leader;
    }

    /**
     * Waits until {@link #getLeader} has changed. Returns false if {@code timeout} passes, this
     * observer is closed or the thread is interrupted.
     */
    public boolean awaitChange(Duration timeout) {
      long startNanos = System.nanoTime();
      while (true) {
        if (refreshPending) {
          Optional<Leader> previous = leader;
          try {
            leader = LeaderElection.this.getLeader();
          } catch (OutcomeUnknownException exception) {
            if (Thread.currentThread().isInterrupted()) {
              return false;
            }
            throw exception;
          }
          refreshPending = false;
          if (!leader.equals(previous)) {
            return true;
          }
        }
        Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
        Optional<FeedBatch> batch = reader.poll(remaining.isNegative() ? Duration.ZERO : remaining);
        if (batch.isEmpty()) {
          return false;
        }
        refreshPending = batch.get().changes().stream().anyMatch(change -> !change.isSnapshot());
      }
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
