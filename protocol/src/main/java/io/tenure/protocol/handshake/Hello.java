package io.tenure.protocol.handshake;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.UUID;

/**
 * The first frame on a connection. It starts with the highest version, where a server of wire
 * version 1 expects its own, so that one refuses it with a clear message.
 *
 * @param clusterId the expected cluster, or {@link #ANY_CLUSTER}
 * @param sender the connecting node, or {@link Member#NONE}
 * @param targetNodeId the expected node, or {@link PartitionConfig#NO_NODE} for any
 * @param restoreId the run of a restore that this connection belongs to, or 0
 */
public record Hello(
    UUID clusterId, Role role, Member sender, WireSupport support, int targetNodeId, long restoreId)
    implements Message {
  public static final UUID ANY_CLUSTER = new UUID(0, 0);

  public Hello(UUID clusterId, Role role, Member sender) {
    this(clusterId, role, sender, WireSupport.CURRENT, PartitionConfig.NO_NODE, 0);
  }

  public Hello withRestoreId(long newRestoreId) {
    return new Hello(clusterId, role, sender, support, targetNodeId, newRestoreId);
  }

  public Hello withTargetNodeId(int newTargetNodeId) {
    return new Hello(clusterId, role, sender, support, newTargetNodeId, restoreId);
  }

  @Override
  public int getType() {
    return FrameTypes.HELLO;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(support.maxVersion());
    writer.writeUuid(clusterId);
    writer.writeEnum(role);
    sender.encode(writer);
    writer.writeVarInt(support.minVersion());
    writer.writeVarLong(support.features());
    writer.writeVarInt(targetNodeId + 1);
    writer.writeVarLong(restoreId);
  }

  /** Decodes the frame of any version. That of version 1 ends after the sender. */
  public static Hello decode(ByteReader reader) {
    int maxVersion = reader.readInt();
    UUID clusterId = reader.readUuid();
    Role role = reader.readEnum(Role.values());
    Member sender = Member.decode(reader);
    if (maxVersion == 1) {
      return new Hello(
          clusterId, role, sender, new WireSupport(1, 1, 0), PartitionConfig.NO_NODE, 0);
    }
    WireSupport support = new WireSupport(reader.readVarInt(), maxVersion, reader.readVarLong());
    return new Hello(
        clusterId, role, sender, support, reader.readVarInt() - 1, reader.readVarLong());
  }
}
