package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows the other site's map while this site is passive and has clients that ask for a map. The
 * other site's nodes give out their own map only while they are active, so map versions rise across
 * a promotion, and a client needs no rule but to keep the highest.
 */
final class ActiveMapFollower implements ConnectionHandler {
  /** A long poll is silent, so it moves to the next node in case its node has failed. */
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeContext context;
  private final ClusterMap localMap;
  private final Runnable changeListener;
  private ClusterMap map;
  private MapUpdateCache updates;
  private @Nullable Connection connection;
  private int pollCount;
  private long nextPollNanos;

  ActiveMapFollower(NodeContext context, ClusterMap localMap, Runnable changeListener) {
    this.context = context;
    this.localMap = localMap;
    this.changeListener = changeListener;
    map = new ClusterMap(localMap.getPartitionCount());
    updates = new MapUpdateCache(map);
    nextPollNanos = context.loop().getNanos();
  }

  /** Returns the map's updates. Its version is 0 until the other site has answered. */
  MapUpdateCache getUpdates() {
    return updates;
  }

  void pollIfDue() {
    long nowNanos = context.loop().getNanos();
    List<Address> endpoints = localMap.getMode().site().peerEndpoints();
    if (nowNanos >= nextPollNanos && !endpoints.isEmpty()) {
      closeConnection();
      nextPollNanos = nowNanos + POLL_NANOS;
      if (pollCount == 0) {
        pollCount = context.loop().getRandom().nextInt(endpoints.size());
      }
      connection =
          context
              .network()
              .connect(endpoints.get(Math.floorMod(++pollCount, endpoints.size())), this);
      connection.send(new Hello(context.clusterId(), Role.CLIENT, Member.NONE));
      connection.send(new MapRequest(map.getVersion()));
    }
  }

  /** Ends a poll that has run its time, and discards the map, which nothing keeps current. */
  void stopIfDue() {
    if (context.loop().getNanos() >= nextPollNanos
        && (connection != null || map.getVersion() > 0)) {
      closeConnection();
      map = new ClusterMap(localMap.getPartitionCount());
      updates = new MapUpdateCache(map);
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.MAP_UPDATE) {
      MapUpdate update = MapUpdate.decode(body);
      if (update.partitionCount() != map.getPartitionCount()) {
        throw new MalformedDataException(
            "the other site has %d partitions; expected %d"
                .formatted(update.partitionCount(), map.getPartitionCount()));
      }
      map.applyUpdate(update);
      Objects.requireNonNull(connection).send(new MapRequest(map.getVersion()));
      changeListener.run();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    connection = null;
    nextPollNanos = context.loop().getNanos() + RETRY_NANOS;
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
