package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * The nodes and configurations that changed after {@code baseVersion}, as of {@code version}. Base
 * version 0 gives the whole map.
 */
public record MapUpdate(
    long baseVersion,
    long version,
    int partitionCount,
    List<NodeInfo> nodes,
    List<PartitionConfig> configs,
    ClusterMode mode)
    implements Message {
  public MapUpdate(
      long baseVersion,
      long version,
      int partitionCount,
      List<NodeInfo> nodes,
      List<PartitionConfig> configs) {
    this(baseVersion, version, partitionCount, nodes, configs, ClusterMode.SERVING);
  }

  @Override
  public int getType() {
    return FrameTypes.MAP_UPDATE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(baseVersion);
    writer.writeVarLong(version);
    writer.writeVarInt(partitionCount);
    writer.writeStructures(nodes, NodeInfo::encode);
    writer.writeStructures(configs, PartitionConfig::encode);
    writer.writeStructure(mode, ClusterMode::encode);
  }

  public static MapUpdate decode(ByteReader reader) {
    MapUpdate update =
        new MapUpdate(
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readStructures(NodeInfo::decode),
            reader.readStructures(PartitionConfig::decode),
            ClusterMode.decode(reader.readStructure()));
    if (update.partitionCount < 1
        || update.partitionCount > Limits.MAX_PARTITIONS
        || update.configs.stream()
            .anyMatch(config -> config.partition() >= update.partitionCount)) {
      throw new MalformedDataException(
          "partitionCount %d is out of range or does not cover the map's partitions"
              .formatted(update.partitionCount));
    }
    return update;
  }
}
