package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Tells what may have lost a consumer that has no definition.
 *
 * @param recoveryIndex the index after which its partition continued in a forced recovery that
 *     followed an earlier registration, or 0
 * @param restoreIndex the base index of a restored cluster whose operator has not allowed new
 *     consumers, or 0
 */
public record ConsumerRegistered(long recoveryIndex, long restoreIndex) implements Message {
  @Override
  public int getType() {
    return FrameTypes.CONSUMER_REGISTERED;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(recoveryIndex);
    writer.writeVarLong(restoreIndex);
  }

  public static ConsumerRegistered decode(ByteReader reader) {
    return new ConsumerRegistered(reader.readVarLong(), reader.readVarLong());
  }
}
