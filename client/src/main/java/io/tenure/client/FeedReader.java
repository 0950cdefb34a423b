package io.tenure.client;

import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers each partition's committed changes exactly once and in commit order, through failover.
 * One consumer uses it at a time; any thread may close it.
 *
 * <p>A reader that cannot continue delivers what it has received and then throws a {@code
 * RefusedException}, such as {@code CURSOR_EXPIRED}, from every poll.
 */
public interface FeedReader extends Iterable<FeedBatch>, AutoCloseable {
  /**
   * Returns the next batch, or empty if {@code timeout} passes, the reader is finished or the
   * thread is interrupted.
   */
  Optional<FeedBatch> poll(Duration timeout);

  /** Like {@link #poll}. At most one poll may be pending. A cancelled poll consumes nothing. */
  CompletableFuture<Optional<FeedBatch>> pollAsync(Duration timeout);

  /**
   * Returns an iterator that blocks for each batch, and ends when the reader is finished or the
   * thread is interrupted. Unless the reader resumes a cursor, the first batch has no changes, and
   * its cursor is the start.
   */
  @Override
  Iterator<FeedBatch> iterator();

  /**
   * Returns the cursor after the last batch, or the start position before the first. A reader that
   * polls saves the start before it applies a change.
   */
  FeedCursor cursor();

  /**
   * Returns whether no batch will follow: the reader is closed, or has caught up under {@link
   * FeedOptions#untilCaughtUp}.
   */
  boolean isFinished();

  @Override
  void close();
}
