package io.tenure.bench.driver;

import io.tenure.history.HistoryClock;
import java.io.IOException;
import java.time.Duration;

/** An open change feed, used by one thread. */
public interface ChangeStream extends AutoCloseable {
  /** A change's effect. */
  enum Kind {
    PUT,
    DELETE,
    LOCK_GRANT,
    /** A grant to a waiter, whose lease is older than the grant. */
    LOCK_QUEUED_GRANT,
    /** A new token for the same lease, in place of one that no caller received (R7). */
    LOCK_REPLACEMENT,
    LOCK_RELEASE,
    LOCK_EXPIRY
  }

  /** Receives changes in each partition's commit order. */
  @FunctionalInterface
  interface Listener {
    /**
     * {@code index} is a write's version or a grant's token. {@code value} is empty except for a
     * put.
     */
    void onChange(int partition, long index, Kind kind, String key, byte[] value);

    default void onBatchEnd() {}
  }

  /** A cursor, and the interval in which it was determined. */
  record Position(String cursor, long requestNanos, long replyNanos) {
    /** Returns the position from which a reader resumes now. */
    public static Position ofSavedCursor(String cursor) {
      long nowNanos = HistoryClock.SYSTEM.getNanos();
      return new Position(cursor, nowNanos, nowNanos);
    }
  }

  /** Delivers the next batch, if one arrives within {@code timeout}. */
  void poll(Duration timeout, Listener listener) throws IOException, InterruptedException;

  /** Returns a cursor that covers exactly the delivered changes. */
  String saveCursor();

  /**
   * Delivers at least the changes before {@code end}, or throws if the stream stops making
   * progress.
   */
  void drain(Position end, Listener listener) throws IOException, InterruptedException;

  @Override
  void close();
}
