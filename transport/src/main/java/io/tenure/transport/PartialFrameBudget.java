package io.tenure.transport;

import io.tenure.runtime.ProcessLimits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the memory of the incomplete frames of a loop's accepted connections. A frame that does
 * not fit is read and discarded, so no connection has to stop reading.
 */
final class PartialFrameBudget {
  static final long DEFAULT_CAPACITY_BYTES = ProcessLimits.getHeapShareBytes() / 16;

  /** A frame up to this size is part of its connection's fixed cost. */
  static final int FREE_FRAME_BYTES = 2 << 10;

  /** A frame that is still incomplete after this time gives way to a new one. */
  static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier clock;
  private final Map<PartialFrame, Long> startNanosByFrame = new LinkedHashMap<>();
  private long freeBytes;

  PartialFrameBudget(long capacityBytes, LongSupplier clock) {
    this.freeBytes = capacityBytes;
    this.clock = clock;
  }

  boolean tryAddFrame(PartialFrame frame) {
    if (frame.getFrameBytes() <= FREE_FRAME_BYTES) {
      return true;
    }
    long nowNanos = clock.getAsLong();
    // A frame takes at most half of what is free, so large frames leave room for smaller ones.
    while (frame.getFrameBytes() > freeBytes / 2 && !startNanosByFrame.isEmpty()) {
      Map.Entry<PartialFrame, Long> oldest = startNanosByFrame.entrySet().iterator().next();
      if (nowNanos - oldest.getValue() < MAX_AGE_NANOS) {
        return false;
      }
      oldest.getKey().discardContent();
      removeFrame(oldest.getKey());
    }
    startNanosByFrame.put(frame, nowNanos);
    freeBytes -= frame.getFrameBytes();
    return true;
  }

  void removeFrame(PartialFrame frame) {
    if (frame.getFrameBytes() > FREE_FRAME_BYTES && startNanosByFrame.remove(frame) != null) {
      freeBytes += frame.getFrameBytes();
    }
  }
}
