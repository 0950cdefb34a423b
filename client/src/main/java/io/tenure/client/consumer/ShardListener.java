package io.tenure.client.consumer;

import io.tenure.client.FeedCursor;
import java.util.Optional;

/**
 * Connects a consumer to the cursors that the application stores with its output. Its methods run
 * at the start of a poll, on the caller's thread. If one throws, so does that poll, and the next
 * one calls it again.
 */
public interface ShardListener {
  /**
   * Raises the shard's stored fencing token to that of {@code shard}, and reads its cursor, in one
   * transaction. Returns an empty result if no cursor has been stored.
   */
  Optional<FeedCursor> onAssigned(AssignedShard shard);

  /** Reports that no change of {@code shard} follows until it is assigned again. */
  default void onRevoked(AssignedShard shard) {}
}
