package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.FeedChanges;
import java.util.List;

/**
 * What the event loop passes to the consumer: changes that are still encoded, and the advances that
 * they make, in the same order.
 */
record Delivery(Advances advances, FeedChanges frame, boolean snapshot) {
  private static final int OVERHEAD_BYTES_PER_ADVANCE = 128;

  Delivery(Advance advance, FeedChanges frame, boolean snapshot) {
    this(Advances.of(List.of(advance)), frame, snapshot);
  }

  /** Returns about the memory that this delivery takes once decompressed. */
  int getSize() {
    return frame.plainBytes() + OVERHEAD_BYTES_PER_ADVANCE * advances.getSize();
  }
}
