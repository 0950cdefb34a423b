package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.Message;

/**
 * Asks a node for one {@link MapUpdate} as soon as its map is newer than {@code knownVersion}. It
 * replaces the connection's earlier request.
 *
 * @param routesOnly whether a {@link RouteUpdate} is enough
 * @param local whether a passive site answers with its own map, and not with the active site's
 */
public record MapRequest(long knownVersion, boolean routesOnly, boolean local) implements Message {
  private static final int LOCAL_TAG = 95;

  public MapRequest(long knownVersion, boolean routesOnly) {
    this(knownVersion, routesOnly, false);
  }

  /** Returns a request for the whole map of the first site that serves after {@code term}. */
  public static MapRequest forTermAfter(long term, boolean routesOnly) {
    return new MapRequest(SiteState.getFirstNumber(term + 1), routesOnly);
  }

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
    Extensions.writeVarLong(writer, LOCAL_TAG, local ? 1 : 0);
  }

  public static MapRequest decode(ByteReader reader) {
    return new MapRequest(
        reader.readVarLong(),
        reader.readBoolean(),
        Extensions.decode(reader).getVarLong(LOCAL_TAG) != 0);
  }
}
