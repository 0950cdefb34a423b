package io.tenure.core.manager.cluster;

import com.google.protobuf.ByteString;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.core.manager.proto.WindowRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The codec of the map in a manager's snapshot. It is independent of the wire's, and its layout is
 * fixed: a new field goes into {@code StateSnapshot}.
 */
final class StoredMap {
  private StoredMap() {}

  static ByteString encodeMap(MapUpdate map) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(map.baseVersion());
    writer.writeVarLong(map.version());
    writer.writeVarInt(map.partitionCount());
    writer.writeList(map.nodes(), StoredMap::encodeNode);
    writer.writeList(map.configs(), StoredMap::encodeConfig);
    return ByteString.copyFrom(writer.getArray(), 0, writer.getSize());
  }

  static MapUpdate decodeMap(StateSnapshot snapshot, ClusterMode mode) {
    ByteReader reader = new ByteReader(snapshot.getMap().toByteArray());
    return new MapUpdate(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readList(nodeReader -> decodeNode(nodeReader, snapshot)),
        addRecoveryStates(reader.readList(StoredMap::decodeConfig), snapshot),
        mode);
  }

  static List<WindowRecord> encodeWindows(MapUpdate map) {
    return map.configs().stream().map(config -> encodeWindow(config.window())).toList();
  }

  private static List<PartitionConfig> addRecoveryStates(
      List<PartitionConfig> configs, StateSnapshot snapshot) {
    List<PartitionConfig> result = new ArrayList<>();
    for (PartitionConfig config : configs) {
      result.add(
          config.withRecoveryState(
              config.generationIndex() > snapshot.getBootstrap().getBaseIndex(),
              snapshot.getWindowsCount() == 0
                  ? config.window()
                  : decodeWindow(snapshot.getWindows(result.size()))));
    }
    return result;
  }

  static WindowRecord encodeWindow(IndexWindow window) {
    return WindowRecord.newBuilder()
        .setBaseIndex(window.baseIndex())
        .setLimitIndex(window.limitIndex())
        .addAllRecoveries(encodeRecoveries(window.recoveries()))
        .addAllEarlierRecoveries(encodeRecoveries(window.earlierRecoveries()))
        .build();
  }

  private static List<WindowRecord.Recovery> encodeRecoveries(List<RecoveryPoint> points) {
    return points.stream()
        .map(
            point ->
                WindowRecord.Recovery.newBuilder()
                    .setPrimaryEpoch(point.primaryEpoch())
                    .setLastPrimaryEpoch(point.lastPrimaryEpoch())
                    .setLastIndex(point.lastIndex())
                    .build())
        .toList();
  }

  static IndexWindow decodeWindow(WindowRecord record) {
    return new IndexWindow(
        record.getBaseIndex(),
        record.getLimitIndex(),
        decodeRecoveries(record.getRecoveriesList()),
        decodeRecoveries(record.getEarlierRecoveriesList()));
  }

  private static List<RecoveryPoint> decodeRecoveries(List<WindowRecord.Recovery> points) {
    return points.stream()
        .map(
            point ->
                new RecoveryPoint(
                    point.getPrimaryEpoch(), point.getLastPrimaryEpoch(), point.getLastIndex()))
        .toList();
  }

  private static void encodeNode(NodeInfo node, ByteWriter writer) {
    writer.writeVarInt(node.id());
    writer.writeString(node.name());
    writer.writeString(node.address().host());
    writer.writeVarInt(node.address().port());
    writer.writeString(node.host());
    writer.writeString(node.zone());
    writer.writeVarLong(node.incarnation());
    writer.writeBoolean(node.up());
    writer.writeEnum(node.lifecycle());
  }

  private static NodeInfo decodeNode(ByteReader reader, StateSnapshot snapshot) {
    int nodeId = reader.readVarInt();
    return new NodeInfo(
        nodeId,
        reader.readString(),
        new Address(reader.readString(), reader.readVarInt()),
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readEnum(NodeInfo.Lifecycle.values()),
        snapshot.getNodes(nodeId).getSuppressed());
  }

  private static void encodeConfig(PartitionConfig config, ByteWriter writer) {
    writer.writeVarInt(config.partition());
    writer.writeVarLong(config.epoch());
    writer.writeVarLong(config.primaryEpoch());
    config.primary().encode(writer);
    writer.writeList(config.inSync(), Member::encode);
    writer.writeList(config.assigned(), (nodeId, target) -> target.writeVarInt(nodeId));
    writer.writeVarInt(config.handoverTarget() + 1);
    writer.writeBoolean(config.handedOver());
    writer.writeVarLong(config.generationIndex());
    writer.writeBoolean(config.holdersStopped());
  }

  private static PartitionConfig decodeConfig(ByteReader reader) {
    return new PartitionConfig(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        Member.decode(reader),
        reader.readList(Member::decode),
        reader.readList(ByteReader::readVarInt),
        reader.readVarInt() - 1,
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readBoolean());
  }
}
