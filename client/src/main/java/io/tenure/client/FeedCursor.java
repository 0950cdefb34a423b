package io.tenure.client;

import io.tenure.client.internal.feed.PositionCursor;
import java.util.Collection;
import java.util.List;

/**
 * An immutable position in the feed of some or all partitions. It is valid on every replica and
 * after any failover. It includes the prefix and the kinds of its reader.
 */
public interface FeedCursor {
  /**
   * Decodes the result of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if {@code bytes} is damaged or has an unknown format version
   */
  static FeedCursor fromBytes(byte[] bytes) {
    return PositionCursor.decode(bytes);
  }

  /**
   * Like {@link #fromBytes}, for the result of {@link #toString}. Ignores surrounding white space
   * and a byte order mark.
   */
  static FeedCursor parse(String text) {
    return PositionCursor.parseText(text);
  }

  /**
   * Joins cursors of one cluster. The result has the filter of the changes that pass all of theirs.
   *
   * @throws IllegalArgumentException if two of them have a partition in common, or no change passes
   *     all of their filters
   */
  static FeedCursor merge(Collection<FeedCursor> cursors) {
    return PositionCursor.mergeCursors(cursors);
  }

  /** Returns the partitions that this cursor covers, in ascending order. */
  List<Integer> partitions();

  /** Splits off the cursor of {@code partitions}, all of which this cursor must cover. */
  FeedCursor selectPartitions(Collection<Integer> partitions);

  /**
   * Returns whether this cursor is at or after {@code other} in every partition of {@code other}.
   */
  boolean hasReached(FeedCursor other);

  /** Returns false while a partition has snapshot rows after this cursor. */
  boolean isSnapshotComplete();

  byte[] toBytes();

  /** Returns the text form, which is URL-safe Base64. */
  @Override
  String toString();
}
