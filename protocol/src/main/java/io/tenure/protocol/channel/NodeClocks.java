package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * A gateway's latest samples of the clocks of the nodes that accept a {@link ChannelStart}. With
 * them, a client's first call to a node has a deadline and an origin on that node's clock (R10).
 */
public record NodeClocks(List<Sample> samples) implements Message {
  /**
   * One reading of a node's clock.
   *
   * @param features the optional features that the gateway and {@code node} have in common
   * @param ageMillis a lower bound of the time since the reading, so that no delay or freeze of the
   *     gateway can extend a deadline
   */
  public record Sample(Member node, long features, long clockMillis, int ageMillis) {
    private void encode(ByteWriter writer) {
      node.encode(writer);
      writer.writeVarLong(features);
      writer.writeVarLong(clockMillis);
      writer.writeVarInt(ageMillis);
    }

    private static Sample decode(ByteReader reader) {
      return new Sample(
          Member.decode(reader), reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.NODE_CLOCKS;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(samples, Sample::encode);
  }

  public static NodeClocks decode(ByteReader reader) {
    return new NodeClocks(reader.readList(Sample::decode));
  }
}
