package io.tenure.gateway;

import io.tenure.core.manager.proto.SecurityStatus;
import io.tenure.gateway.forward.Gateway;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.runtime.Network;
import io.tenure.server.process.Ports;
import io.tenure.server.process.SecurityConfig;
import io.tenure.server.process.ServerProcess;
import io.tenure.server.process.ServerRuntime;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running standalone gateway with a real network and clock. It stores nothing. */
public final class GatewayProcess extends ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayProcess.class);

  /** How long clients have to move to another gateway. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

  /** One CPU is the loop's, which more threads than eight would saturate. */
  private static final int MAX_SOCKET_THREADS =
      Math.min(8, Runtime.getRuntime().availableProcessors() - 1);

  private final Address listenAddress;
  private final List<Address> endpoints;
  private final CompletableFuture<UUID> clusterId = new CompletableFuture<>();
  private volatile @Nullable Parts parts;
  private volatile int partitionCount = Limits.MAX_PARTITIONS;

  /** What monitoring may read, on {@code loop} only. */
  public record Parts(NettyEventLoop loop, Gateway gateway) {}

  private GatewayProcess(
      Address listenAddress, List<Address> endpoints, @Nullable ServerSecurity security) {
    super(security);
    this.listenAddress = listenAddress;
    this.endpoints = List.copyOf(endpoints);
  }

  /** Starts in the background; see {@link #getClusterId} and {@link #getTermination}. */
  public static GatewayProcess start(
      Address listenAddress, List<Address> endpoints, SecurityConfig securityConfig, Closeable lock)
      throws IOException {
    ServerSecurity security = securityConfig.loadSecurity(CertificateKind.GATEWAY, listenAddress);
    Ports.checkAvailable(listenAddress);
    GatewayProcess process = new GatewayProcess(listenAddress, endpoints, security);
    process.startThread("gateway", lock);
    return process;
  }

  /** Returns a future that completes when the gateway first serves. */
  public CompletableFuture<UUID> getClusterId() {
    return clusterId.copy();
  }

  /** Returns the addresses of the nodes that the map shows as up, followed by the endpoints. */
  public List<Address> listNodeAddresses() {
    Parts started = parts;
    List<Address> addresses = started == null ? List.of() : started.gateway().listNodeAddresses();
    return Stream.concat(addresses.stream(), endpoints.stream()).distinct().toList();
  }

  /** Returns the cluster's partition count, or the limit until the first map has arrived. */
  public int getPartitionCount() {
    return partitionCount;
  }

  /** Returns null until the process has started. */
  public @Nullable Parts findParts() {
    return parts;
  }

  @Override
  protected void serveUntilStopped(
      ServerRuntime runtime, CompletableFuture<?> stopRequest, List<Closeable> resources) {
    NettyEventLoop loop = runtime.getLoop();
    Network network = runtime.createNetwork(findSecurity());
    CompletableFuture<Gateway> started =
        loop.submit(
            () -> {
              if (MAX_SOCKET_THREADS > 0) {
                loop.enableSocketThreads(MAX_SOCKET_THREADS);
              }
              Gateway gateway =
                  new Gateway(loop, network, endpoints, Runtime.getRuntime().maxMemory());
              var _ = gateway.start(listenAddress).thenAccept(id -> reportServing(gateway, id));
              ServerSecurity security = findSecurity();
              if (security != null) {
                gateway.setRevocationListener(security::setClusterRevocations);
              }
              gateway.startReporting(
                  formatAddress(),
                  security == null ? SecurityStatus::getDefaultInstance : security::getStatus);
              return gateway;
            });
    runtime.awaitAny(started);
    parts = new Parts(loop, started.join());
    runtime.awaitAny(stopRequest);
    if (!isAborted()) {
      CompletableFuture<Boolean> drained = new CompletableFuture<>();
      loop.execute(() -> started.join().drain(DRAIN_TIMEOUT, () -> drained.complete(true)));
      runtime.awaitAny(drained);
    }
  }

  /** Gateways on different machines may all listen on the wildcard address. */
  private String formatAddress() throws IOException {
    return listenAddress.isWildcard()
        ? Files.readString(Path.of("/proc/sys/kernel/hostname")).strip()
            + ":"
            + listenAddress.port()
        : listenAddress.toString();
  }

  private void reportServing(Gateway gateway, UUID id) {
    partitionCount = gateway.getPartitionCount();
    LOG.info("A gateway of cluster {} is listening on {}", id, listenAddress);
    clusterId.complete(id);
  }
}
