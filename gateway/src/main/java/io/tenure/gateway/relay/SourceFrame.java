package io.tenure.gateway.relay;

import io.tenure.protocol.feed.FeedChanges;
import java.util.List;

/**
 * A frame of a shared stream.
 *
 * @param partitions the subscription of each range
 */
record SourceFrame(FeedChanges changes, List<SourcePartition> partitions, long arrivalTick) {
  /** Approximates the heap that a frame or one of its ranges takes beside the payload. */
  private static final int OVERHEAD_BYTES = 64;

  long getRetainedBytes() {
    return changes.payload().length + OVERHEAD_BYTES * (partitions.size() + 2L);
  }
}
