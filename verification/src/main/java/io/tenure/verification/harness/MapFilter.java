package io.tenure.verification.harness;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ConnectionHandler;
import java.util.BitSet;
import java.util.List;

/**
 * Removes the partitions that were never assigned to one node from the map updates that it has
 * received. A thousand complete maps would make garbage collection the limit of a measurement.
 */
final class MapFilter {
  private final String nodeName;
  private final BitSet keptPartitions = new BitSet();
  private int nodeId = PartitionConfig.NO_NODE;

  MapFilter(String nodeName) {
    this.nodeName = nodeName;
  }

  ConnectionHandler wrapHandler(ConnectionHandler handler) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        handler.onFrame(
            type, type == FrameTypes.MAP_UPDATE ? filterUpdate(MapUpdate.decode(body)) : body);
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        handler.onClose(reason, detail);
      }
    };
  }

  private ByteReader filterUpdate(MapUpdate update) {
    for (NodeInfo node : update.nodes()) {
      nodeId = node.name().equals(nodeName) ? node.id() : nodeId;
    }
    for (PartitionConfig config : update.configs()) {
      if (config.assigned().contains(nodeId)) {
        keptPartitions.set(config.partition());
      }
    }
    List<PartitionConfig> configs =
        update.configs().stream().filter(config -> keptPartitions.get(config.partition())).toList();
    ByteWriter writer = new ByteWriter();
    new MapUpdate(
            update.baseVersion(),
            update.version(),
            update.partitionCount(),
            update.nodes(),
            configs,
            update.mode())
        .encode(writer);
    return new ByteReader(writer.toByteArray());
  }
}
