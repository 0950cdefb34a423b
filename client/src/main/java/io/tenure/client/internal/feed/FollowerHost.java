package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/** What a {@link PartitionFollower} needs from its feed reader or watch. Used on the event loop. */
interface FollowerHost {
  ClientEngine getClient();

  SnapshotLoader getSnapshots();

  /**
   * Sends a {@link FeedConfirm} or a {@link FeedSubscribe}, unless the node is considered failed.
   */
  boolean trySend(int nodeId, int partition, Message request);

  /** Forgets the request that {@link #trySend} sent. */
  void leaveNode(int nodeId, int partition);

  /** Returns why the node last refused this reader, or null. */
  @Nullable Refusal findRefusal(int nodeId);

  /** Calls {@link PartitionFollower#continueSearch} at the next tick. */
  void delaySearch(PartitionFollower follower);

  void addDelivery(Delivery delivery);

  /** Returns whether the consumer's queue has room. */
  boolean isReading();

  /** Returns how much the consumer's queue takes before it is full. */
  long getFreeBytes();

  /** Notes the arrival of data that the snapshot or the target needs. */
  default void recordProgress() {}

  void onFollowerPrepared();

  void onTargetReached();

  /** Ends the reader. The consumer gets {@code failure} after the queued changes. */
  void stop(@Nullable RuntimeException failure);
}
