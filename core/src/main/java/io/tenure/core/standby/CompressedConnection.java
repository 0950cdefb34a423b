package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Compresses the larger frames of a connection between the sites, each as one LZ4 block. */
final class CompressedConnection extends ConnectionFilter {
  private static final int MIN_COMPRESSED_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent")
  private record Frame(int type, int plainBytes, byte[] payload, int payloadBytes)
      implements Message {
    @Override
    public int getType() {
      return payloadBytes < plainBytes ? FrameTypes.COMPRESSED : type;
    }

    @Override
    public void encode(ByteWriter writer) {
      if (payloadBytes < plainBytes) {
        writer.writeByte(type);
        writer.writeVarInt(plainBytes);
      }
      writer.writeRaw(payload, 0, payloadBytes);
    }
  }

  private final ByteWriter buffer;

  /**
   * @param buffer is used only during {@link #send}, so a node's connections can share it
   */
  CompressedConnection(Connection connection, ByteWriter buffer) {
    super(connection);
    this.buffer = buffer;
  }

  @Override
  public void send(Message message) {
    buffer.truncate(0);
    message.encode(buffer);
    int plainBytes = buffer.getSize();
    if (plainBytes >= MIN_COMPRESSED_BYTES) {
      byte[] block =
          LZ4Factory.fastestInstance().fastCompressor().compress(buffer.getArray(), 0, plainBytes);
      if (block.length < plainBytes) {
        super.send(new Frame(message.getType(), plainBytes, block, block.length));
        return;
      }
    }
    super.send(new Frame(message.getType(), plainBytes, buffer.getArray(), plainBytes));
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type != FrameTypes.COMPRESSED) {
      super.onFrame(type, body);
      return;
    }
    int plainType = body.readByte();
    int plainBytes = body.readVarInt();
    if (plainBytes > MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "plainBytes of a compressed frame is %d; the limit is %d"
              .formatted(plainBytes, MAX_FRAME_BYTES));
    }
    byte[] plain = new byte[plainBytes];
    int byteCount;
    try {
      byteCount =
          LZ4Factory.fastestInstance()
              .safeDecompressor()
              .decompress(body.getArray(), body.getOffset(), body.getRemaining(), plain, 0);
    } catch (LZ4Exception e) {
      throw new MalformedDataException(
          "compressed frame is not a valid LZ4 block: " + e.getMessage());
    }
    super.onFrame(plainType, new ByteReader(plain, 0, byteCount));
  }
}
