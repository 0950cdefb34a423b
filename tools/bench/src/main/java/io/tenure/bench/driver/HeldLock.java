package io.tenure.bench.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** One grant of a lock. */
public interface HeldLock {
  long getToken();

  /** Returns whether the client may still rely on the grant. */
  boolean isHeld();

  /** Returns the index of the record that created the lease. It is below the token of a waiter. */
  default long getLeaseIndex() {
    return getToken();
  }

  /** Returns a time in which the grant cannot expire. */
  default long getRemainingNanos() {
    return 0;
  }

  /** Sends a write that is fenced by this grant, even if the grant has ended. */
  CompletableFuture<Reply> putFenced(String key, byte[] value);

  CompletableFuture<Reply> release();

  /** Stops renewing without releasing. */
  void abandon();

  void onLost(Runnable listener);

  /** Passes the latency of each acknowledged renewal, in nanoseconds, to {@code listener}. */
  void onRenewed(LongConsumer listener);
}
