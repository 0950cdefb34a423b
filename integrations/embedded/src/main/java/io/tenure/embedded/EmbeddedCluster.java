package io.tenure.embedded;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.server.process.ManagerConfig;
import io.tenure.server.process.ManagerProcess;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.server.process.PortReservation;
import io.tenure.server.process.ServerProcess;
import io.tenure.server.raft.GroupClient;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.disk.FileOperations;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three nodes and a manager in this JVM, on free loopback ports and in a temporary directory. They
 * run the production code. A fatal error stops only that server, and {@link #checkServers} and
 * {@link #close} report it.
 */
public final class EmbeddedCluster implements AutoCloseable {
  public static final int NODE_COUNT = 3;
  public static final int DEFAULT_PARTITION_COUNT = 8;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONNECT_RETRY_DELAY = Duration.ofMillis(20);

  private final PortReservation ports;
  private final Path directory;
  private final List<NodeConfig> nodeConfigs = new ArrayList<>();
  private final Map<String, ServerProcess> serversByName = new LinkedHashMap<>();
  private final CompletableFuture<IllegalStateException> firstFailure = new CompletableFuture<>();

  private EmbeddedCluster() throws IOException {
    ports = PortReservation.reservePorts(IntStream.rangeClosed(0, NODE_COUNT).toArray());
    directory = Files.createTempDirectory("tenure-embedded-");
  }

  public static EmbeddedCluster start() throws IOException, InterruptedException {
    return start(DEFAULT_PARTITION_COUNT, Map.of());
  }

  /**
   * Returns once every partition serves.
   *
   * @param settings node and manager settings by configuration key, such as {@code retention}
   */
  public static EmbeddedCluster start(int partitionCount, Map<String, String> settings)
      throws IOException, InterruptedException {
    Limits.checkRange("partitionCount", partitionCount, 1, Limits.MAX_PARTITIONS);
    NodeSettings nodeSettings = new NodeSettings();
    nodeSettings.journalSegmentBytes = 8 << 20;
    nodeSettings.stateMemoryBytes = 32 << 20;
    nodeSettings.rowCacheBytes = 16 << 20;
    nodeSettings.diskReserveBytes = 64 << 20;
    ManagerSettings managerSettings = new ManagerSettings();
    SettingsBinder.bindValues(settings, nodeSettings, managerSettings);
    EmbeddedCluster cluster = new EmbeddedCluster();
    try {
      cluster.startServers(
          new ClusterSettings(partitionCount, NODE_COUNT), nodeSettings, managerSettings);
      cluster.awaitServing();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      try (cluster) {
        throw exception;
      }
    }
  }

  /** Returns the nodes' addresses as {@code HOST:PORT,...}. */
  public String getEndpoints() {
    return nodeConfigs.stream()
        .map(config -> config.listenAddress().toString())
        .collect(Collectors.joining(","));
  }

  /** Returns a new client, which the caller closes. */
  public TenureClient connectClient() {
    return TenureClient.connect(getEndpoints());
  }

  /**
   * Stops a node, which first hands its primaries over. With two nodes stopped, the cluster is
   * unavailable.
   */
  public synchronized void stopNode(int nodeIndex) {
    ServerProcess node = serversByName.remove(getNodeConfig(nodeIndex).name());
    if (node != null) {
      node.close();
    }
  }

  /** Starts a stopped node, which rejoins in the background. */
  public synchronized void startNode(int nodeIndex) throws IOException {
    NodeConfig config = getNodeConfig(nodeIndex);
    if (serversByName.isEmpty() || serversByName.containsKey(config.name())) {
      throw new IllegalStateException(config.name() + " is running, or its cluster is closed");
    }
    addServer(config.name(), NodeProcess.start(config));
  }

  /** Throws {@link IllegalStateException} if a server has had a fatal error. */
  public void checkServers() {
    if (firstFailure.isDone()) {
      IllegalStateException failure = firstFailure.join();
      throw new IllegalStateException(failure.getMessage(), failure.getCause());
    }
  }

  /** Stops the servers, deletes their data, and then acts like {@link #checkServers}. */
  @Override
  public synchronized void close() throws IOException {
    serversByName.values().forEach(ServerProcess::abort);
    serversByName.values().forEach(ServerProcess::close);
    serversByName.clear();
    ports.close();
    FileOperations.deleteTree(directory);
    checkServers();
  }

  Path getDirectory() {
    return directory;
  }

  private NodeConfig getNodeConfig(int nodeIndex) {
    Limits.checkRange("nodeIndex", nodeIndex, 0, NODE_COUNT - 1L);
    return nodeConfigs.get(nodeIndex);
  }

  private void startServers(
      ClusterSettings clusterSettings, NodeSettings nodeSettings, ManagerSettings managerSettings)
      throws IOException {
    List<Address> managers = List.of(ports.getAddress(NODE_COUNT));
    addServer(
        "manager",
        ManagerProcess.start(
            new ManagerConfig(directory.resolve("manager"), managers.getFirst(), managerSettings)));
    try (NettyEventLoop loop = NettyEventLoop.start("bootstrap")) {
      CompletableFuture.anyOf(
              firstFailure,
              new GroupClient(loop, loop.getNetwork())
                  .bootstrap(managers, _ -> clusterSettings.toBootstrapCommand(), START_TIMEOUT))
          .join();
    }
    for (int i = 0; i < NODE_COUNT; i++) {
      String name = "node-" + i;
      Address address = ports.getAddress(i);
      nodeConfigs.add(
          new NodeConfig(
              name, directory.resolve(name), address, address, name, "", managers, nodeSettings));
      startNode(i);
    }
  }

  private void addServer(String name, ServerProcess server) {
    serversByName.put(name, server);
    var _ =
        server
            .getTermination()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    firstFailure.complete(
                        new IllegalStateException(
                            "%s of the embedded cluster has failed: %s"
                                .formatted(name, failure.getCause()),
                            failure.getCause()));
                  }
                });
  }

  private void awaitServing() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      checkServers();
      try (TenureClient client =
          TenureClient.connect(
              ClientOptions.endpoints(getEndpoints()).callTimeout(Duration.ofSeconds(2)))) {
        client.scan("").nextPage(); // Reads every partition.
        return;
      } catch (TenureException exception) {
        if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw exception;
        }
        Thread.sleep(CONNECT_RETRY_DELAY);
      }
    }
  }
}
