package io.tenure.protocol.channel;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.Message;

/**
 * A received frame that is sent on without being decoded. One instance serves many frames, because
 * {@link Connection#send} encodes at once.
 */
public final class RawFrame implements Message {
  private static final ByteReader EMPTY = new ByteReader(new byte[0]);

  private int type;
  private ByteReader body = EMPTY;

  /** Sends the unread part of {@code frameBody} on {@code connection}. */
  public void send(Connection connection, int frameType, ByteReader frameBody) {
    type = frameType;
    body = frameBody;
    connection.send(this);
    body = EMPTY;
  }

  @Override
  public int getType() {
    return type;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeRaw(body.getArray(), body.getOffset(), body.getRemaining());
  }
}
