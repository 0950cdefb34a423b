package io.tenure.core.feed;

import io.tenure.protocol.feed.IndexRange;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the queue of one or more streams. It is queued before it is encoded, which fixes its
 * order.
 */
final class OutputFrame {
  /** Approximates the heap that a frame or one of its ranges takes beside the payload. */
  private static final int OVERHEAD_BYTES = 64;

  /**
   * Whether this frame is on the live path, from which it can be dropped and read again from the
   * log.
   */
  final boolean shared;

  List<IndexRange> ranges = List.of();

  /** A notice, or encoded changes. Null until those are encoded. */
  @Nullable Message message;

  /** The size of the changes without their ranges. */
  int payloadBytes;

  /** The same before compression. */
  int plainBytes;

  /** The bytes that this frame's encoder had produced before it. */
  long encoderOffset;

  OutputFrame(boolean shared) {
    this.shared = shared;
  }

  long getRetainedBytes() {
    return message instanceof EncodedFrame changes
        ? changes.getBytes().length + OVERHEAD_BYTES * (ranges.size() + 4L)
        : 0;
  }
}
