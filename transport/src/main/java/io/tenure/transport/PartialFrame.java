package io.tenure.transport;

import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** A frame whose length is known, and whose type and body arrive in several reads. */
final class PartialFrame {
  private final SharedBuffers buffers;
  private final int frameBytes;
  private final @Nullable PartialFrameBudget budget;
  private ByteWriter content;
  private int receivedBytes;
  private boolean discarded;

  /**
   * Starts a frame.
   *
   * @param budget null for a trusted sender, whose frame grows as it arrives
   */
  PartialFrame(SharedBuffers buffers, int frameBytes, @Nullable PartialFrameBudget budget) {
    this.buffers = buffers;
    this.frameBytes = frameBytes;
    this.budget = budget;
    if (budget == null) {
      content = buffers.acquireWriter();
    } else if (budget.tryAddFrame(this)) {
      content = new ByteWriter(frameBytes);
    } else {
      content = new ByteWriter(0);
      discardContent();
    }
  }

  int getFrameBytes() {
    return frameBytes;
  }

  int countMissingBytes() {
    return frameBytes - receivedBytes;
  }

  /** Returns the type and the body, once no byte is missing. */
  ByteWriter getContent() {
    return content;
  }

  void appendBytes(byte[] array, int offset, int byteCount) {
    int keptBytes =
        discarded
            ? Math.max(0, ConnectionHandler.DISCARDED_PREFIX_BYTES - receivedBytes)
            : byteCount;
    content.writeRaw(array, offset, Math.min(keptBytes, byteCount));
    receivedBytes += byteCount;
  }

  /** Turns this into a {@link ConnectionHandler#DISCARDED_FRAME}. */
  void discardContent() {
    ByteWriter prefix = new ByteWriter(1 + ConnectionHandler.DISCARDED_PREFIX_BYTES);
    prefix.writeByte(ConnectionHandler.DISCARDED_FRAME);
    prefix.writeRaw(
        content.getArray(), 0, Math.min(receivedBytes, ConnectionHandler.DISCARDED_PREFIX_BYTES));
    content = prefix;
    discarded = true;
  }

  void release() {
    if (budget == null) {
      buffers.releaseWriter(content);
    } else {
      budget.removeFrame(this);
    }
  }
}
