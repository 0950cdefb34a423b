package io.tenure.core.fence;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Answers the {@link GrantQuery} with the same first three fields.
 *
 * @param confirmed false proves nothing, so it does not mean that the token is stale
 */
public record GrantAnswer(Member origin, long sequence, Member target, boolean confirmed)
    implements Message {
  @Override
  public int getType() {
    return FrameTypes.GRANT_ANSWER;
  }

  @Override
  public void encode(ByteWriter writer) {
    origin.encode(writer);
    writer.writeVarLong(sequence);
    target.encode(writer);
    writer.writeBoolean(confirmed);
  }

  public static GrantAnswer decode(ByteReader reader) {
    return new GrantAnswer(
        Member.decode(reader), reader.readVarLong(), Member.decode(reader), reader.readBoolean());
  }
}
