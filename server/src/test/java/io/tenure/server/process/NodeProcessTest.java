package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.node.Replicas;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeProcessTest {
  @TempDir Path managerPath;
  @TempDir Path nodePath;
  private ManagerProcess manager;
  private NodeConfig config;

  @BeforeEach
  void startManager() throws Exception {
    Address managerAddress = findFreeAddress();
    manager =
        ManagerProcess.start(new ManagerConfig(managerPath, managerAddress, new ManagerSettings()));
    bootstrapGroup(managerAddress);
    Address address = findFreeAddress();
    config =
        new NodeConfig(
            "node-0",
            nodePath,
            address,
            address,
            "host",
            "",
            List.of(managerAddress),
            new NodeSettings());
  }

  static void bootstrapGroup(Address managerAddress) throws Exception {
    try (NettyEventLoop loop = NettyEventLoop.start("bootstrap")) {
      new GroupClient(loop, loop.getNetwork())
          .bootstrap(
              List.of(managerAddress),
              _ -> new ClusterSettings(1, 3).toBootstrapCommand(),
              Duration.ofSeconds(60))
          .get();
    }
  }

  @AfterEach
  void stopManager() {
    manager.close();
    assertThat(manager.getTermination()).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "state"})
  void startsEmptyUnderNewStoreIdAfterDamage(String storeName) throws Exception {
    UUID firstStoreId = runUntilStoreIdDiffers(null);
    Path storePath = nodePath.resolve(storeName);
    for (String name : FileSystemDirectory.open(storePath).listFiles()) {
      Files.writeString(storePath.resolve(name), "overwritten".repeat(100));
    }
    runUntilStoreIdDiffers(firstStoreId);
    assertThat(nodePath.resolve("damaged/1").resolve(storeName)).isNotEmptyDirectory();
  }

  @Test
  void reopensStoresThatNoOtherNodeHasAfterFailedRead(@TempDir Path directory) throws Exception {
    try (NodeProcess node = NodeProcess.start(config)) {
      awaitRegistration(node);
      UUID storeId = readStoreId();

      injectReadFailure(node, directory);

      assertThat(readStoreId()).isEqualTo(storeId);
    }
  }

  @Test
  void replacesStoresThatPeersHaveAfterLastingFailedRead(@TempDir Path directory) throws Exception {
    try (NodeProcess node = NodeProcess.start(config);
        NodeProcess _ = startPeer(directory.resolve("node-1"));
        NodeProcess _ = startPeer(directory.resolve("node-2"))) {
      awaitRegistration(node);
      UUID storeId = readStoreId();

      // The stores are reopened until the peers have joined.
      while (storeId.equals(readStoreId())) {
        injectReadFailure(node, directory);
      }

      assertThat(nodePath.resolve("damaged/1/journal")).isNotEmptyDirectory();
    }
  }

  /**
   * Fails a read, and returns once the node has started again. The first page of a process is not
   * mapped, so reading it always fails with EIO.
   */
  private static void injectReadFailure(NodeProcess node, Path directory) throws Exception {
    Path file = directory.resolve("unreadable");
    Files.deleteIfExists(file);
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
    NodeProcess.Parts parts = node.findParts();
    parts
        .loop()
        .execute(
            () -> {
              throw new UncheckedIOException(
                  new UnreadableDataException(file, file.toString(), new IOException()));
            });
    while (parts.equals(node.findParts()) && !node.isTerminated()) {
      Thread.sleep(20);
    }
    awaitRegistration(node);
  }

  private NodeProcess startPeer(Path path) throws IOException {
    String name = path.getFileName().toString();
    Address address = findFreeAddress();
    return NodeProcess.start(
        new NodeConfig(
            name, path, address, address, name, "", config.managers(), new NodeSettings()));
  }

  private UUID readStoreId() throws IOException {
    return NodeIdentity.readFile(nodePath.resolve("identity")).storeId();
  }

  @Test
  void failsOverABlockedLoopWhileItsProcessAndHeartbeatThreadRun(@TempDir Path directory)
      throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    try (NodeProcess first = NodeProcess.start(config);
        NodeProcess second = startPeer(directory.resolve("second"));
        NodeProcess third = startPeer(directory.resolve("third"))) {
      List<NodeProcess> nodes = new ArrayList<>(List.of(first, second, third));
      for (NodeProcess node : nodes) {
        awaitRegistration(node);
      }
      NodeProcess primary = awaitPrimary(nodes);
      nodes.remove(primary);
      try {
        var _ = primary.findParts().loop().submit(() -> release.await(1, TimeUnit.HOURS));

        assertThat(awaitPrimary(nodes).isTerminated()).isFalse();
      } finally {
        release.countDown();
      }
    }
  }

  /** Waits until one of {@code nodes} is the primary of the partition in its own map. */
  private static NodeProcess awaitPrimary(List<NodeProcess> nodes) throws Exception {
    while (true) {
      for (NodeProcess node : nodes) {
        NodeProcess.Parts parts = node.findParts();
        if (parts.loop().submit(() -> isPrimary(parts.assembly().node().getReplicas())).get()) {
          return node;
        }
      }
      Thread.sleep(20);
    }
  }

  private static boolean isPrimary(Replicas replicas) {
    PartitionConfig partition = replicas == null ? null : replicas.getMap().findConfig(0);
    return partition != null && partition.primary().nodeId() == replicas.getNodeId();
  }

  @Test
  void refusesManagersOfAnotherCluster() throws Exception {
    UUID otherClusterId = new UUID(1, 2);
    Files.write(
        nodePath.resolve("identity"), new NodeIdentity(otherClusterId, "node-0", null).encode());
    try (NodeProcess node = NodeProcess.start(config)) {
      assertThatThrownBy(() -> node.getTermination().get())
          .cause()
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("cluster id is " + otherClusterId);
    }
  }

  @Test
  void rejoinsThroughLearnedAddressAfterItsOnlyManagerWasReplaced(@TempDir Path successorPath)
      throws Exception {
    Address successorAddress = findFreeAddress();
    try (ManagerProcess _ =
            ManagerProcess.start(
                new ManagerConfig(successorPath, successorAddress, new ManagerSettings()));
        NettyEventLoop loop = NettyEventLoop.start("replace")) {
      try (NodeProcess node = NodeProcess.start(config)) {
        awaitRegistration(node);
        new GroupClient(loop, loop.getNetwork())
            .replaceManager(
                config.managers(),
                config.managers().getFirst(),
                successorAddress,
                Duration.ofSeconds(60))
            .get();
        while (!Files.exists(nodePath.resolve(ManagerAddressFile.NAME))) {
          Thread.sleep(20);
        }
      }
      manager.close();
      try (NodeProcess node = NodeProcess.start(config)) {
        awaitRegistration(node);
      }
    }
    List<Address> otherManagers = List.of(new Address("other", 7800));
    assertThat(new ManagerAddressFile(nodePath, otherManagers).getAddresses())
        .isEqualTo(otherManagers);
  }

  private static void awaitRegistration(NodeProcess node) throws Exception {
    NodeProcess.Parts parts;
    while ((parts = node.findParts()) == null
        || !parts.loop().submit(parts.assembly().managerLink()::isAttached).get()) {
      assertThat(node.getTermination()).isNotDone();
      Thread.sleep(20);
    }
  }

  private UUID runUntilStoreIdDiffers(UUID oldStoreId) throws Exception {
    Path identityFile = nodePath.resolve("identity");
    UUID storeId = null;
    NodeProcess node = NodeProcess.start(config);
    try (node) {
      while ((storeId == null || storeId.equals(oldStoreId)) && !node.getTermination().isDone()) {
        Thread.sleep(20);
        storeId = Files.exists(identityFile) ? NodeIdentity.readFile(identityFile).storeId() : null;
      }
    }
    assertThat(node.getTermination()).isCompleted();
    return storeId;
  }

  static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
