package io.tenure.gateway.forward;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's long poll at the standby. It answers after its promotion, of which a failed or
 * cut-off active site cannot tell.
 */
final class OtherSitePoll implements ConnectionHandler {
  private final NodeConnections nodes;
  private final Consumer<MapUpdate> listener;
  private @Nullable Connection connection;
  private int pollCount;

  OtherSitePoll(NodeConnections nodes, Consumer<MapUpdate> listener) {
    this.nodes = nodes;
    this.listener = listener;
  }

  /**
   * Moves the poll to the next node of the site that is not that of {@code map}, if there is one.
   */
  void restartPoll(ClusterMap map) {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    SiteState site = map.getMode().site();
    List<Address> endpoints = site.peerEndpoints();
    if (site.isPaired() && !endpoints.isEmpty()) {
      connection =
          nodes
              .getNetwork()
              .connect(endpoints.get(Math.floorMod(pollCount++, endpoints.size())), this);
      connection.send(nodes.createHello(Role.CLIENT));
      connection.send(MapRequest.forTermAfter(site.term(), /* routesOnly= */ false));
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.MAP_UPDATE) {
      listener.accept(MapUpdate.decode(body));
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {}
}
