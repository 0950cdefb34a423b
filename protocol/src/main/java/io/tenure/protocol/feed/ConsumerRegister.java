package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Records with the managers that the consumer {@code name} may exist from now on. A {@link
 * ConsumerRegistered} or a refusal answers.
 */
public record ConsumerRegister(String name) implements Message {
  @Override
  public int getType() {
    return FrameTypes.CONSUMER_REGISTER;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(name);
  }

  public static ConsumerRegister decode(ByteReader reader) {
    return new ConsumerRegister(reader.readString());
  }
}
