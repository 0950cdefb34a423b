package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** The answer to a {@link RouteWatch}. */
public record RouteNotice(PartitionConfig config, NodeInfo primary) implements Message {
  @Override
  public int getType() {
    return FrameTypes.ROUTE_NOTICE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeStructure(config, PartitionConfig::encode);
    writer.writeStructure(primary, NodeInfo::encode);
  }

  public static RouteNotice decode(ByteReader reader) {
    return new RouteNotice(
        PartitionConfig.decode(reader.readStructure()), NodeInfo.decode(reader.readStructure()));
  }
}
