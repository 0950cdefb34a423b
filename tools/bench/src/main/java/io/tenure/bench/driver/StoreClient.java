package io.tenure.bench.driver;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * A thread-safe client instance. Calls do not block, and report a failure as a {@link Reply}, not
 * as an exception.
 */
public interface StoreClient extends AutoCloseable {
  CompletableFuture<Reply> get(String key);

  CompletableFuture<Reply> put(String key, byte[] value);

  /** Writes if the key's version is {@code expectedVersion}; 0 requires an absent key. */
  CompletableFuture<Reply> compareAndSet(String key, long expectedVersion, byte[] value);

  CompletableFuture<Reply> delete(String key);

  /**
   * Acquires a lock under an automatically renewed lease, queueing for at most {@code waitTime}.
   */
  CompletableFuture<Reply> acquireLock(String name, Duration leasePeriod, Duration waitTime);

  /** Blocks for a cursor that is past every write acknowledged before the call. */
  ChangeStream.Position fetchLatestPosition() throws IOException;

  /**
   * Opens the feed of all partitions. A client's first stream starts at a latest cursor, and each
   * later one at its last saved cursor.
   */
  ChangeStream openFeed(ChangeStream.Position start) throws IOException;

  /**
   * Watches {@code key} until this client closes. {@code listener} gets the version of each put,
   * from the current value on, and then 0 if the watch fails.
   */
  default CompletableFuture<Reply> watchKey(String key, LongConsumer listener) {
    return CompletableFuture.completedFuture(
        Reply.ofFailure(Reply.Status.REFUSED, "this driver has no watches"));
  }

  /**
   * Runs a {@link DispatchCycle} on names with {@code prefix}. It uses {@code random} until it
   * ends.
   */
  default CompletableFuture<Reply> dispatchJob(
      String prefix, long writeId, RandomGenerator random) {
    return CompletableFuture.completedFuture(
        Reply.ofFailure(Reply.Status.PERMANENT, "this driver has no dispatchers"));
  }

  /** Returns the store's way to write several keys in one request, if it has one. */
  default Optional<BatchWriter> findBatchWriter() {
    return Optional.empty();
  }

  /** Returns how many connections were opened to replace failed ones. */
  long getReopenedConnectionCount();

  /** Releases the locks that this client holds, and closes its connections. */
  @Override
  void close();
}
