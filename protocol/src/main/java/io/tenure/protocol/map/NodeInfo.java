package io.tenure.protocol.map;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;

/**
 * A registered node. Ids are small, start at 0 and are never reused.
 *
 * @param up false while the manager considers the node failed or stopping
 * @param suppressed whether the node is slow or has failed repeatedly. It is then a primary or in
 *     sync only where no other replica can be
 */
public record NodeInfo(
    int id,
    String name,
    Address address,
    String host,
    String zone,
    long incarnation,
    boolean up,
    Lifecycle lifecycle,
    boolean suppressed) {
  /** The operator's intent for a node. The ordinal is the wire value. */
  public enum Lifecycle {
    ACTIVE,
    DRAINING,
    REMOVED
  }

  /** Creates a node that is not suppressed. */
  public NodeInfo(
      int id,
      String name,
      Address address,
      String host,
      String zone,
      long incarnation,
      boolean up,
      Lifecycle lifecycle) {
    this(id, name, address, host, zone, incarnation, up, lifecycle, false);
  }

  public Member toMember() {
    return new Member(id, incarnation);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    writer.writeString(address.host());
    writer.writeVarInt(address.port());
    writer.writeString(host);
    writer.writeString(zone);
    writer.writeVarLong(incarnation);
    writer.writeBoolean(up);
    writer.writeEnum(lifecycle);
    writer.writeBoolean(suppressed);
  }

  public static NodeInfo decode(ByteReader reader) {
    try {
      return new NodeInfo(
          reader.readVarInt(),
          reader.readString(),
          new Address(reader.readString(), reader.readVarInt()),
          reader.readString(),
          reader.readString(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readEnum(Lifecycle.values()),
          reader.readBoolean());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("node has an invalid address: " + e.getMessage());
    }
  }
}
