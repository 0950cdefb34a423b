package io.tenure.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The buffers that all connections of one loop share, so that an idle connection holds none. */
final class SharedBuffers {
  /** A connection gets one read of this size per iteration, so none can starve the others. */
  static final int READ_BYTES = 256 << 10;

  private static final int INITIAL_WRITER_BYTES = 2 << 10;
  private static final int MAX_POOLED_BYTES = 16 << 20;

  private final ByteBuf socketBuffer =
      Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BYTES)));
  private final byte[] decodeArray = new byte[READ_BYTES];
  private final ByteReader frameReader = new ByteReader(decodeArray);
  private final ArrayDeque<ByteWriter> pooledWriters = new ArrayDeque<>();
  private int pooledBytes;

  /** Returns an allocator of the shared socket buffer, which holds one channel's read limit. */
  DefaultMaxMessagesRecvByteBufAllocator createReceiveAllocator(NettyEventLoop loop) {
    return new DefaultMaxMessagesRecvByteBufAllocator() {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            // A channel keeps this handle when it moves to the OffloadLoop.
            return loop.isInEventLoop() ? socketBuffer.clear() : allocator.ioBuffer(READ_BYTES);
          }

          @Override
          public int guess() {
            return READ_BYTES;
          }
        };
      }
    };
  }

  /** Returns the array from which complete frames are decoded. */
  byte[] getDecodeArray() {
    return decodeArray;
  }

  /** Returns a reader of a range of {@link #getDecodeArray}. It is valid until the next call. */
  ByteReader openFrame(int offset, int byteCount) {
    frameReader.setRange(decodeArray, offset, byteCount);
    return frameReader;
  }

  ByteWriter acquireWriter() {
    ByteWriter writer = pooledWriters.pollLast();
    if (writer == null) {
      return new ByteWriter(INITIAL_WRITER_BYTES);
    }
    pooledBytes -= writer.getArray().length;
    return writer;
  }

  void releaseWriter(ByteWriter writer) {
    if (writer.getArray().length <= MAX_POOLED_BYTES - pooledBytes) {
      writer.truncate(0);
      pooledBytes += writer.getArray().length;
      pooledWriters.addLast(writer);
    }
  }
}
