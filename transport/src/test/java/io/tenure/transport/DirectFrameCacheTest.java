package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DirectFrameCacheTest {
  private static final int FRAME_BYTES = 200_000;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final DirectFrameCache cache = new DirectFrameCache();

  @Test
  void copiesAFrameOnceForAllChannels() {
    byte[] frame = createFrame(1);
    ByteBuf first = sendFrame(frame);
    ByteBuf second = sendFrame(frame);
    first.skipBytes(10);

    assertThat(allocator.metric().usedDirectMemory()).isEqualTo(FRAME_BYTES);
    assertThat(ByteBufUtil.getBytes(second)).isEqualTo(frame);
    assertThat(second.maxWritableBytes()).isZero();
  }

  @Test
  void keepsAnEvictedCopyOnlyUntilItsSocketHasSentIt() {
    ByteBuf unsent = sendFrame(createFrame(1));
    for (int value = 2; value < 50; value++) {
      sendFrame(createFrame(value)).release();
    }
    assertThat(allocator.metric().usedDirectMemory())
        .isLessThanOrEqualTo(DirectFrameCache.MAX_CACHED_BYTES + FRAME_BYTES);

    cache.clear();
    assertThat(ByteBufUtil.getBytes(unsent)).isEqualTo(createFrame(1));
    unsent.release();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void passesALargeFrameWithoutACopy() {
    assertThat(sendFrame(new byte[DirectFrameCache.MAX_FRAME_BYTES + 1]).isDirect()).isFalse();
  }

  private ByteBuf sendFrame(byte[] frame) {
    EmbeddedChannel channel = new EmbeddedChannel(cache);
    channel.config().setAllocator(allocator);
    channel.writeOutbound(Unpooled.wrappedBuffer(frame));
    return channel.readOutbound();
  }

  private static byte[] createFrame(int value) {
    byte[] frame = new byte[FRAME_BYTES];
    Arrays.fill(frame, (byte) value);
    return frame;
  }
}
