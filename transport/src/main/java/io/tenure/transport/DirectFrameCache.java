package io.tenure.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;

/**
 * Copies a frame that many sockets send to native memory once. TLS and the socket would each copy
 * it for every reader. All channels with this handler must belong to one thread.
 */
@ChannelHandler.Sharable
final class DirectFrameCache extends ChannelOutboundHandlerAdapter {
  static final int MAX_FRAME_BYTES = 512 << 10;

  /** More than one batch of the feed. */
  static final int MAX_CACHED_BYTES = 3 << 20;

  private static final int MAX_FRAME_COUNT = 32;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] frame, ByteBuf copy) {}

  /** Newest first. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private int cachedBytes;

  /** A heap buffer must wrap the whole array of an {@link io.tenure.runtime.EncodedFrame}. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The promise reports a failure.
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf buffer
        && !buffer.isDirect()
        && buffer.isReadable()
        && buffer.readableBytes() <= MAX_FRAME_BYTES) {
      // A slice has no room, so TLS never appends the next frame to it.
      ByteBuf copy = getCopy(context, buffer.array()).retainedSlice();
      buffer.release();
      context.write(copy, promise);
    } else {
      context.write(message, promise);
    }
  }

  /** Frees the copies, apart from those that a socket still sends. */
  void clear() {
    entries.forEach(entry -> entry.copy.release());
    entries.clear();
    cachedBytes = 0;
  }

  @SuppressWarnings("ReferenceEquality") // Streams share a frame's array.
  private ByteBuf getCopy(ChannelHandlerContext context, byte[] frame) {
    for (Entry entry : entries) {
      if (entry.frame == frame) {
        return entry.copy;
      }
    }
    ByteBuf copy = context.alloc().directBuffer(frame.length).writeBytes(frame);
    entries.addFirst(new Entry(frame, copy));
    cachedBytes += frame.length;
    while (cachedBytes > MAX_CACHED_BYTES || entries.size() > MAX_FRAME_COUNT) {
      Entry oldest = entries.removeLast();
      cachedBytes -= oldest.frame.length;
      oldest.copy.release();
    }
    return copy;
  }
}
