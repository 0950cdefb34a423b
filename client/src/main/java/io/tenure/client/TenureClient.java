package io.tenure.client;

import io.tenure.client.internal.facade.Clients;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A thread-safe client of one cluster. Calls are pipelined, and retried through failover until the
 * call timeout. One call takes effect at most once.
 *
 * <p>Every call has a blocking form and an {@code Async} form. Both throw {@link
 * IllegalArgumentException} at once for an argument that exceeds a limit. Other failures are a
 * {@link RefusedException} if the call has no effect, or an {@link OutcomeUnknownException}.
 *
 * <p>Futures complete on callback threads, in no particular order. A continuation may block and may
 * call the client. An interrupted blocking call restores the interrupt flag and throws {@link
 * OutcomeUnknownException}.
 */
public interface TenureClient
    extends KeyOperations, LockOperations, LeaseOperations, AutoCloseable {
  /** Connects to any of the nodes {@code HOST:PORT,HOST:PORT,...} with the default options. */
  static TenureClient connect(String endpoints) {
    return connect(ClientOptions.endpoints(endpoints));
  }

  /**
   * Connects and fetches the partition map.
   *
   * @throws UnavailableException if no endpoint answers
   */
  static TenureClient connect(ClientOptions options) {
    return Clients.connect(options);
  }

  static CompletableFuture<TenureClient> connectAsync(ClientOptions options) {
    return Clients.connectAsync(options);
  }

  /** Like {@link #create(ClientOptions)}, with the default options. */
  static TenureClient create(String endpoints) {
    return create(ClientOptions.endpoints(endpoints));
  }

  /**
   * Returns a client at once, also while the cluster is down. It connects in the background, and
   * tries again until it is closed.
   *
   * <p>Until then, calls wait in their order for up to the call timeout, and fail with {@link
   * UnavailableException} after it. So do {@link #getClusterId}, {@link #getPartitionCount} and
   * {@link #getPartition}. A waiting {@code Async} call reports an invalid argument through its
   * future.
   */
  static TenureClient create(ClientOptions options) {
    return Clients.create(options);
  }

  /** Starts to build a transaction. */
  Transaction transaction();

  /**
   * Releases {@code job}, which is not claimed again for {@code delay} and keeps its attempts.
   *
   * @throws StaleTokenException if its lock has ended
   */
  default void retryLater(ClaimedKey job, Duration delay) {
    transaction().delay(job.entry().key(), delay).release(job.lock()).commit();
  }

  default CompletableFuture<Void> retryLaterAsync(ClaimedKey job, Duration delay) {
    return transaction()
        .delay(job.entry().key(), delay)
        .release(job.lock())
        .commitAsync()
        .thenAccept(version -> {});
  }

  /**
   * Opens a reader of the change feed.
   *
   * @throws UnavailableException if {@code options} need each partition's latest index, and one has
   *     no primary within the call timeout
   */
  FeedReader openFeed(FeedOptions options);

  CompletableFuture<FeedReader> openFeedAsync(FeedOptions options);

  /**
   * Watches a key, a lock or a hash-tagged prefix. The first batch has the current state as
   * snapshot rows, and no row if there is none. Every later change follows once, in order and
   * without a batching delay, through failover. A watch needs no connection of its own.
   *
   * @throws UnavailableException if the partition has no primary within the call timeout
   */
  FeedReader watch(WatchOptions options);

  CompletableFuture<FeedReader> watchAsync(WatchOptions options);

  /** Returns how far each of {@code cursors} is behind the feed. */
  List<FeedLag> measureLag(List<FeedCursor> cursors);

  CompletableFuture<List<FeedLag>> measureLagAsync(List<FeedCursor> cursors);

  UUID getClusterId();

  int getPartitionCount();

  /** Returns the partition of a key or lock name. */
  int getPartition(String key);

  ClientStatistics getStatistics();

  /**
   * Ends this client's automatically renewed locks and leases: runs their {@link Hold#onLost}
   * callbacks, and releases each hold when they have returned. If that takes until its deadline or
   * the call timeout, the hold is left to expire. Then waits briefly for calls in flight and closes
   * all connections.
   */
  @Override
  void close();

  CompletableFuture<Void> closeAsync();
}
