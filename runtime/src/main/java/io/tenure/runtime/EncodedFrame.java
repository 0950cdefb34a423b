package io.tenure.runtime;

/** A message that is encoded once for many connections, which may send its array without a copy. */
public final class EncodedFrame implements Message {
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private final byte[] bytes;

  /** Encodes {@code message} in {@code buffer}, whose content is lost. */
  public EncodedFrame(Message message, ByteWriter buffer) {
    buffer.truncate(0);
    writeFrame(message, buffer);
    bytes = buffer.toByteArray();
  }

  /** Appends the length, the type and the body of {@code message}, or nothing if that fails. */
  public static void writeFrame(Message message, ByteWriter writer) {
    int frameOffset = writer.getSize();
    try {
      writer.writeInt(0);
      writer.writeByte(message.getType());
      message.encode(writer);
      int frameBytes = writer.getSize() - frameOffset - Integer.BYTES;
      if (frameBytes > Connection.MAX_FRAME_BYTES) {
        throw new IllegalArgumentException(
            "frame of type %d has %d bytes; the limit is %d"
                .formatted(message.getType(), frameBytes, Connection.MAX_FRAME_BYTES));
      }
      writer.setInt(frameOffset, frameBytes);
    } catch (RuntimeException | Error exception) {
      writer.truncate(frameOffset);
      throw exception;
    }
  }

  /** Returns the whole frame. The caller must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int getType() {
    return bytes[Integer.BYTES] & 0xFF;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeRaw(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
  }
}
