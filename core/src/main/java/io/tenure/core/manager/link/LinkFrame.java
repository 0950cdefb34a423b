package io.tenure.core.manager.link;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** The frame that carries a {@link LinkMessage}. */
public record LinkFrame(LinkMessage message) implements Message {
  public LinkFrame(LinkMessage.Builder builder) {
    this(builder.build());
  }

  @Override
  public int getType() {
    return FrameTypes.MANAGER_LINK;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBytes(message.toByteArray());
  }

  public static LinkMessage decodeMessage(ByteReader reader) {
    return ManagerMessages.parseMessage(LinkMessage.parser(), reader.readBytes());
  }

  /** Like {@link #decodeMessage}, but leaves {@code body} unread. */
  public static LinkMessage peekMessage(ByteReader body) {
    return decodeMessage(new ByteReader(body.getArray(), body.getOffset(), body.getRemaining()));
  }
}
