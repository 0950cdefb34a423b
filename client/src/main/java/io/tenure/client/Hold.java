package io.tenure.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * This client's possession of a lock or a lease. It ends by release or by loss, and never resumes
 * (R13). Thread-safe.
 */
public interface Hold extends AutoCloseable {
  /**
   * Returns whether the hold has not ended and its deadline is still ahead. Reads the clock, so it
   * is correct after a process pause or a suspend of the machine.
   */
  boolean isHeld();

  /**
   * Returns the local deadline on the scale of {@link System#nanoTime}. The server keeps the hold
   * at least until then, unless it is released. It stays constant once the hold has ended.
   */
  long deadlineNanos();

  /** Returns the time until the local deadline, or zero if the hold has ended. */
  Duration timeLeft();

  /**
   * Runs {@code callback} once, on a thread of its own, if the hold is or has been lost, or its
   * client is closed while renewing it. It does not run if the same client released the hold before
   * its loss, unless a transaction or {@code releaseLock} did that and is unanswered at the
   * deadline or the call timeout. While it runs, the hold's lease and locks are not released.
   */
  void onLost(Runnable callback);

  /**
   * Passes the new {@link #deadlineNanos} to {@code listener} after each acknowledged renewal, on a
   * callback thread.
   */
  void onRenewed(LongConsumer listener);

  /**
   * Ends the hold locally at once, then on the server. Does nothing if it has ended already. If the
   * call fails, the client repeats it in the background.
   */
  void release();

  CompletableFuture<Void> releaseAsync();

  /**
   * Stops renewing the lease without releasing, as if the holder had crashed. The hold is lost at
   * its deadline.
   */
  void abandon();

  /** Like {@link #release}, but does not throw if the server is unreachable. */
  @Override
  void close();
}
