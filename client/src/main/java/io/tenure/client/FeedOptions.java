package io.tenure.client;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Immutable options of a {@link FeedReader}. By default it follows every change of every partition.
 * A start is resolved to a position when the reader opens.
 */
public sealed interface FeedOptions permits FeedOptionValues {
  /** Where a reader starts. */
  enum Start {
    EARLIEST,
    LATEST,
    SNAPSHOT,
    CURSOR
  }

  /** Starts at the oldest retained change. */
  static FeedOptions fromEarliest() {
    return new FeedOptionValues(Start.EARLIEST, null);
  }

  /**
   * Starts after every change acknowledged before the call that opens the reader, and before every
   * change requested after that call returns.
   */
  static FeedOptions fromLatest() {
    return new FeedOptionValues(Start.LATEST, null);
  }

  /**
   * Starts with the existing keys and held locks. Applying the rows and changes in the order of
   * delivery reproduces the store.
   */
  static FeedOptions fromSnapshot() {
    return new FeedOptionValues(Start.SNAPSHOT, null);
  }

  /**
   * Resumes the partitions of {@code cursor}. Set the prefix and the kinds that it was read with,
   * or narrower ones: opening throws {@link IllegalArgumentException} for any others.
   */
  static FeedOptions from(FeedCursor cursor) {
    return new FeedOptionValues(Start.CURSOR, Objects.requireNonNull(cursor, "cursor"));
  }

  /**
   * Delivers only keys and lock names that start with {@code prefix}. Any prefix but the empty one
   * excludes changes of leases.
   */
  FeedOptions prefix(String prefix);

  /** Delivers only changes of {@code kinds}. */
  FeedOptions kinds(Change.Kind... kinds);

  /** Reads only {@code partitions}. */
  FeedOptions partitions(Collection<Integer> partitions);

  /**
   * Finishes once every change acknowledged before the reader was opened, and any snapshot, has
   * been delivered. Later changes may be delivered too.
   */
  FeedOptions untilCaughtUp();

  /**
   * Replaces history that has expired by a snapshot of the keys and locks that were written after
   * the cursor, instead of failing with {@code CURSOR_EXPIRED}. Nothing that the cursor covers is
   * delivered again, but the reader misses the removals and the overwritten values of that history.
   */
  FeedOptions snapshotIfExpired();

  Start getStart();

  Optional<FeedCursor> getCursor();

  String getPrefix();

  Set<Change.Kind> getKinds();

  /** Returns the selected partitions, or an empty list for all of them. */
  List<Integer> getPartitions();

  boolean isUntilCaughtUp();

  boolean isSnapshotIfExpired();
}
