package io.tenure.peers.driver;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * The calls that the compared cases make: get, put, delete, uncontended locks and notifications. An
 * acquire never queues. The other calls of {@link StoreClient} throw.
 */
public abstract class PeerClient implements StoreClient {
  /** The reply to a successful call that has neither a value nor a version. */
  protected static final Reply EMPTY_REPLY = Reply.ofVersion(0);

  /**
   * Subscribes to changes under {@code keyPrefix} until this client closes, and passes the number
   * of changes in each received message to {@code listener}.
   */
  public abstract void subscribeToChanges(String keyPrefix, IntConsumer listener);

  @Override
  public final CompletableFuture<Reply> compareAndSet(
      String key, long expectedVersion, byte[] value) {
    throw createUnsupportedException("compare-and-set");
  }

  @Override
  public final ChangeStream.Position fetchLatestPosition() {
    throw createUnsupportedException("feed cursors");
  }

  @Override
  public final ChangeStream openFeed(ChangeStream.Position start) {
    throw createUnsupportedException("feed cursors");
  }

  /** Returns 0: the peers' libraries do not count their reconnections. */
  @Override
  public final long getReopenedConnectionCount() {
    return 0;
  }

  protected static UnsupportedOperationException createUnsupportedException(String feature) {
    return new UnsupportedOperationException("this driver does not implement " + feature);
  }

  /** Returns the key of lock {@code name}, for a store whose locks and keys share a namespace. */
  protected static String toLockKey(String name) {
    return name + "#lock";
  }

  public static Reply toFailure(Throwable cause) {
    return Reply.ofFailure(Reply.Status.UNKNOWN, cause.toString());
  }
}
