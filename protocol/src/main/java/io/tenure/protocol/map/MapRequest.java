package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Asks a node for one {@link MapUpdate} as soon as its map is newer than {@code knownVersion}. It
 * replaces the connection's earlier request.
 *
 * @param routesOnly whether a {@link RouteUpdate} is enough
 */
public record MapRequest(long knownVersion, boolean routesOnly) implements Message {
  public MapRequest(long knownVersion) {
    this(knownVersion, false);
  }

  @Override
  public int getType() {
    return FrameTypes.MAP_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(knownVersion);
    writer.writeBoolean(routesOnly);
  }

  public static MapRequest decode(ByteReader reader) {
    return new MapRequest(reader.readVarLong(), reader.readBoolean());
  }
}
