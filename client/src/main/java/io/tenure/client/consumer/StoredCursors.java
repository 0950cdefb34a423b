package io.tenure.client.consumer;

import io.tenure.client.FeedCursor;
import io.tenure.client.internal.feed.PositionCursor;
import java.util.List;
import java.util.Map;

/**
 * What a consumer has committed. Its instances' own commits and renewals advance every other
 * consumer, so rewriting the shards' cursors for that would grow the log with the square of the
 * consumers. An instance that has passed no change instead writes only the advanced positions, as
 * one overlay.
 *
 * @param shardCursors the content of each shard's key
 * @param overlaysByShard each overlay, by the first shard of the instance that wrote it
 */
record StoredCursors(List<FeedCursor> shardCursors, Map<Integer, FeedCursor> overlaysByShard) {
  /** Returns the position of {@code shard}, with every overlay applied. */
  FeedCursor computeCursor(int shard) {
    return applyOverlays(shardCursors.get(shard));
  }

  FeedCursor computeMergedCursor() {
    return applyOverlays(FeedCursor.merge(shardCursors));
  }

  private FeedCursor applyOverlays(FeedCursor base) {
    PositionCursor cursor = PositionCursor.of(base);
    for (FeedCursor overlay : overlaysByShard.values()) {
      cursor = cursor.advanceTo(overlay);
    }
    return cursor;
  }
}
