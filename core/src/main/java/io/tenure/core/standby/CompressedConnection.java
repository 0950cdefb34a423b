package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.Message;
import net.jpountz.lz4.LZ4Factory;

/** Compresses the larger frames of a connection between the sites, each as one LZ4 block. */
final class CompressedConnection extends ConnectionFilter {
  private static final int MIN_COMPRESSED_BYTES = 512;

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
    byte[] block =
        plainBytes < MIN_COMPRESSED_BYTES
            ? null
            : LZ4Factory.fastestInstance()
                .fastCompressor()
                .compress(buffer.getArray(), 0, plainBytes);
    super.send(
        block != null && block.length < plainBytes
            ? new CompressedFrame(message.getType(), plainBytes, block)
            : message);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.COMPRESSED) {
      CompressedFrame frame = CompressedFrame.decode(body);
      super.onFrame(frame.plainType(), frame.openBody());
    } else {
      super.onFrame(type, body);
    }
  }
}
