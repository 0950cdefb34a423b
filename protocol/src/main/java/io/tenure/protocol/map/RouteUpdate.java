package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.List;
import java.util.Objects;

/**
 * What a client needs of a {@link MapUpdate}. It is a fraction of the size, and its routes are read
 * without an allocation, because thousands of clients fetch it when they start.
 *
 * @param standbyEndpoints nodes of the other site, which tell of its promotion
 */
@SuppressWarnings("ArrayRecordComponent")
public record RouteUpdate(
    long baseVersion,
    long version,
    int partitionCount,
    List<NodeInfo> nodes,
    byte[] routes,
    List<Address> standbyEndpoints)
    implements Message {
  private static final int STANDBY_TAG = 95;

  public RouteUpdate(
      long baseVersion, long version, int partitionCount, List<NodeInfo> nodes, byte[] routes) {
    this(baseVersion, version, partitionCount, nodes, routes, List.of());
  }

  /** Receives the route of one partition. A missing node is {@link PartitionConfig#NO_NODE}. */
  public interface RouteVisitor {
    /** {@code recoveryIndex} is the index after which a forced recovery continued, or 0. */
    void visitRoute(
        int partition,
        long primaryEpoch,
        int primary,
        int firstSecondary,
        int secondSecondary,
        long recoveryIndex);
  }

  public static RouteUpdate create(MapUpdate update) {
    ByteWriter writer = new ByteWriter();
    update.configs().forEach(config -> encodeRoute(config, writer));
    return new RouteUpdate(
        update.baseVersion(),
        update.version(),
        update.partitionCount(),
        update.nodes(),
        writer.toByteArray(),
        update.mode().site().peerEndpoints());
  }

  /** Appends one element of {@link #routes}. */
  static void encodeRoute(PartitionConfig config, ByteWriter writer) {
    visitConfig(
        config,
        (partition, primaryEpoch, primary, firstSecondary, secondSecondary, recoveryIndex) -> {
          writer.writeVarInt(partition);
          writer.writeVarLong(primaryEpoch);
          writer.writeVarInt(primary + 1);
          writer.writeVarInt(firstSecondary + 1);
          writer.writeVarInt(secondSecondary + 1);
          writer.writeVarLong(recoveryIndex);
        });
  }

  /** Passes the route of {@code config}, whose secondaries are in-sync members if it has enough. */
  public static void visitConfig(PartitionConfig config, RouteVisitor visitor) {
    int firstSecondary = findSecondary(config, PartitionConfig.NO_NODE);
    visitor.visitRoute(
        config.partition(),
        config.primaryEpoch(),
        config.primary().nodeId(),
        firstSecondary,
        findSecondary(config, firstSecondary),
        config.forciblyRecovered() ? config.generationIndex() : 0);
  }

  private static int findSecondary(PartitionConfig config, int excludedNodeId) {
    int primary = config.primary().nodeId();
    for (Member member : config.inSync()) {
      if (member.nodeId() != primary && member.nodeId() != excludedNodeId) {
        return member.nodeId();
      }
    }
    for (int nodeId : config.assigned()) {
      if (nodeId != primary && nodeId != excludedNodeId) {
        return nodeId;
      }
    }
    return PartitionConfig.NO_NODE;
  }

  public void visitRoutes(RouteVisitor visitor) {
    ByteReader reader = new ByteReader(routes);
    while (reader.getRemaining() > 0) {
      int partition = reader.readVarInt();
      if (partition >= partitionCount) {
        throw new MalformedDataException(
            "partition is %d; the map has %d partitions".formatted(partition, partitionCount));
      }
      visitor.visitRoute(
          partition,
          reader.readVarLong(),
          reader.readVarInt() - 1,
          reader.readVarInt() - 1,
          reader.readVarInt() - 1,
          reader.readVarLong());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.ROUTE_UPDATE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(baseVersion);
    writer.writeVarLong(version);
    writer.writeVarInt(partitionCount);
    writer.writeStructures(nodes, NodeInfo::encode);
    writer.writeBytes(routes);
    Extensions.writeValue(
        writer,
        STANDBY_TAG,
        standbyEndpoints.isEmpty() ? null : standbyEndpoints,
        SiteState::encodeAddresses);
  }

  public static RouteUpdate decode(ByteReader reader) {
    RouteUpdate update =
        new RouteUpdate(
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readStructures(NodeInfo::decode),
            reader.readBytes(),
            Objects.requireNonNullElse(
                Extensions.decode(reader).findValue(STANDBY_TAG, SiteState::decodeAddresses),
                List.of()));
    if (update.partitionCount < 1 || update.partitionCount > Limits.MAX_PARTITIONS) {
      throw new MalformedDataException(
          "partitionCount is %d; the limit is 1 to %d"
              .formatted(update.partitionCount, Limits.MAX_PARTITIONS));
    }
    return update;
  }
}
