package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** A frame of {@code plainType} whose body of {@code plainBytes} is one LZ4 block. */
@SuppressWarnings("ArrayRecordComponent")
public record CompressedFrame(int plainType, int plainBytes, byte[] block) implements Message {
  @Override
  public int getType() {
    return FrameTypes.COMPRESSED;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(plainType);
    writer.writeVarInt(plainBytes);
    writer.writeRaw(block, 0, block.length);
  }

  public static CompressedFrame decode(ByteReader reader) {
    CompressedFrame frame =
        new CompressedFrame(
            reader.readByte(), reader.readVarInt(), reader.readRaw(reader.getRemaining()));
    if (frame.plainBytes > Connection.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "plainBytes of a compressed frame is %d; the limit is %d"
              .formatted(frame.plainBytes, Connection.MAX_FRAME_BYTES));
    }
    return frame;
  }

  ByteReader openBody() {
    byte[] plain = new byte[plainBytes];
    try {
      return new ByteReader(
          plain, 0, LZ4Factory.fastestInstance().safeDecompressor().decompress(block, plain));
    } catch (LZ4Exception e) {
      throw new MalformedDataException(
          "compressed frame is not a valid LZ4 block: " + e.getMessage());
    }
  }
}
