package io.tenure.verification.audit;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** The Java or HTTP interface, as one worker uses it. Not thread-safe. */
interface Api {
  /** The cursor that a feed or a watch takes to start from a snapshot. */
  String SNAPSHOT = "";

  String getName();

  Reply execute(Request request) throws InterruptedException;

  /** Keeps the lock of {@code grant}, and returns its new deadline or any earlier time. */
  long renewLock(Reply grant) throws InterruptedException;

  /** Stops the renewals of the last acquired lock. */
  void stopRenewals();

  /** Reads the keys with {@code prefix} in small pages. Returns empty if a page is unavailable. */
  Optional<List<Event.Row>> scanKeys(String prefix) throws InterruptedException;

  /**
   * Passes each batch and its cursor to {@code listener} until it returns false or the stream ends.
   *
   * @return whether the stream has caught up
   */
  boolean readFeed(
      String prefix,
      String cursor,
      boolean untilCaughtUp,
      BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException;

  /** Like {@link #readFeed}, for a watch. A stream without changes stays open. */
  void readWatch(WatchTarget target, String cursor, BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException;
}
