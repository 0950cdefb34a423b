package io.tenure.protocol.map;

import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes an update once for all receivers that have the same version of a map. */
public final class MapUpdateCache {
  private static final int MAX_CACHED_UPDATES = 8;

  private final ClusterMap map;
  private final Map<MapRequest, EncodedUpdate> updatesByRequest = new HashMap<>();
  private long cachedVersion;

  /** Null until a client asks for routes. */
  private @Nullable RouteLog routeLog;

  public MapUpdateCache(ClusterMap map) {
    this.map = map;
  }

  public long getVersion() {
    return map.getVersion();
  }

  public EncodedUpdate getUpdate(long baseVersion) {
    return getUpdate(new MapRequest(baseVersion));
  }

  public EncodedUpdate getUpdate(MapRequest request) {
    if (cachedVersion != map.getVersion() || updatesByRequest.size() > MAX_CACHED_UPDATES) {
      cachedVersion = map.getVersion();
      updatesByRequest.clear();
    }
    return updatesByRequest.computeIfAbsent(request, this::encodeUpdate);
  }

  private EncodedUpdate encodeUpdate(MapRequest request) {
    if (!request.routesOnly()) {
      return new EncodedUpdate(map.createUpdate(request.knownVersion()));
    }
    if (routeLog == null) {
      routeLog = new RouteLog(map);
    }
    return new EncodedUpdate(routeLog.createUpdate(request.knownVersion()));
  }

  /** The bytes of a {@link MapUpdate} or a {@link RouteUpdate}. */
  public static final class EncodedUpdate implements Message {
    private final int type;
    private final byte[] bytes;

    private EncodedUpdate(Message update) {
      type = update.getType();
      ByteWriter writer = new ByteWriter();
      update.encode(writer);
      bytes = writer.toByteArray();
    }

    public int getSize() {
      return bytes.length;
    }

    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(bytes, 0, bytes.length);
    }
  }
}
