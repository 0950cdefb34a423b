package io.tenure.gateway.forward;

import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.manager.proto.GatewayReport;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.SecurityStatus;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.Release;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A standalone gateway. Real and simulated processes share it. Every method runs on its event loop.
 */
public final class Gateway {
  private final EventLoop loop;
  private final NodeConnections nodes;
  private final MapFollower mapFollower;
  private final Acceptor acceptor;
  private final MemoryBudget memory;
  private final CompletableFuture<UUID> clusterId = new CompletableFuture<>();
  private @Nullable Forwarder forwarder;
  private volatile List<Address> nodeAddresses = List.of();

  /**
   * Creates a gateway.
   *
   * @param endpoints the addresses of some nodes
   * @param memoryBytes the capacity of its {@link MemoryBudget}, whose buffers hold the frames that
   *     wait for slow clients and nodes
   */
  public Gateway(EventLoop loop, Network network, List<Address> endpoints, long memoryBytes) {
    this.loop = loop;
    this.nodes = new NodeConnections(loop, network, new GatewayCounters());
    this.mapFollower = new MapFollower(loop, nodes, endpoints, this::handleMapChange);
    this.acceptor = new Acceptor(loop, Hello.ANY_CLUSTER);
    this.memory = new MemoryBudget(memoryBytes);
  }

  /**
   * Starts to listen. Clients are refused as unavailable until the result completes, with the first
   * map.
   *
   * @throws IOException if {@code listenAddress} cannot be bound
   */
  public CompletableFuture<UUID> start(Address listenAddress) throws IOException {
    nodes.getNetwork().listen(listenAddress, acceptor::startHandshake);
    mapFollower.startPoll();
    return clusterId;
  }

  /**
   * Refuses new clients and asks the others to move. Runs {@code callback} once the last has left,
   * or after {@code timeout}.
   */
  public void drain(Duration timeout, Runnable callback) {
    if (forwarder == null) {
      callback.run();
    } else {
      forwarder.drain(timeout.toNanos(), callback);
    }
  }

  /** Lists this gateway in {@code tenure status} as {@code address}. */
  public void startReporting(String address, Supplier<SecurityStatus> securitySupplier) {
    mapFollower.setReportSupplier(
        () ->
            GatewayReport.newBuilder()
                .setAddress(address)
                .setVersion(Release.VERSION)
                .setSecurity(securitySupplier.get())
                .setClientCount(measureUsage().clientCount())
                .build());
  }

  /**
   * Sets the receiver of the revocations that the managers store. It needs {@link #startReporting}.
   */
  public void setRevocationListener(Consumer<Revocations> revocationListener) {
    mapFollower.setRevocationListener(revocationListener);
  }

  /** Returns why the gateway should get no new client, or null if it is ready. */
  public @Nullable String findReadinessError() {
    return forwarder != null && forwarder.isDraining()
        ? "the gateway is stopping"
        : mapFollower.findError();
  }

  public GatewayCounters getCounters() {
    return nodes.getCounters();
  }

  public Forwarder.Usage measureUsage() {
    return forwarder == null
        ? new Forwarder.Usage(0, 0, 0, 0, 0, 0, 0, 0)
        : forwarder.measureUsage();
  }

  /** Returns those of the nodes that are up. Thread-safe. */
  public List<Address> listNodeAddresses() {
    return nodeAddresses;
  }

  /** Returns 0 until the first map has arrived. */
  public int getPartitionCount() {
    return forwarder == null ? 0 : forwarder.getMaps().getMap().getPartitionCount();
  }

  private void handleMapChange(UUID mapClusterId, ClusterMap map) {
    nodeAddresses = map.getNodes().stream().filter(NodeInfo::up).map(NodeInfo::address).toList();
    if (forwarder == null) {
      forwarder = new Forwarder(loop, nodes, map, memory, /* insideNode= */ false);
      Forwarder created = forwarder;
      nodes.setCutOffListener(() -> created.askClientsToMove(0));
      acceptor.setClusterId(mapClusterId);
      acceptor.addService(Role.CLIENT, forwarder.createRequestService());
      acceptor.addService(Role.FORWARDING, forwarder.createRequestService());
      acceptor.addService(Role.FEED, forwarder.createFeedService());
      clusterId.complete(mapClusterId);
    }
    forwarder.getMaps().answerRequests();
    forwarder.getRouteWatches().answerFromMap();
  }
}
