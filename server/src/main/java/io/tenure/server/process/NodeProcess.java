package io.tenure.server.process;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.manager.link.RedundancyClient;
import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.manager.proto.RedundancyRequest;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.node.Replicas;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.runtime.Address;
import io.tenure.runtime.Network;
import io.tenure.runtime.Release;
import io.tenure.server.process.ReadFailureRecovery.Action;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.ReadFault;
import io.tenure.storage.log.DiskFullException;
import io.tenure.storage.log.DiskLogStore;
import io.tenure.transport.NettyEventLoop;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node with real disk, network and clock. It replaces damaged stores by itself (R16). */
public final class NodeProcess extends ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(2);
  private static final RedundancyReply NO_MANAGER_REPLY =
      RedundancyReply.newBuilder().setRefusal("no manager leader answers").build();

  private final NodeConfig config;
  private final NodeDirectory directory;
  private final Consumer<Parts> startListener;
  private volatile @Nullable Parts parts;
  private volatile ServerReport report = ServerReport.getDefaultInstance();

  /** Is set from a failed read until the stores have opened again. */
  private @Nullable ReadFailureRecovery readRecovery;

  /** What monitoring may read, on {@code loop} only. */
  public record Parts(
      NettyEventLoop loop, int loopThreadId, NodeContext context, NodeAssembly assembly) {}

  private NodeProcess(
      NodeConfig config,
      @Nullable ServerSecurity security,
      NodeDirectory directory,
      Consumer<Parts> startListener) {
    super(security);
    this.startListener = startListener;
    this.config = config;
    this.directory = directory;
  }

  /** Starts without security, which only a loopback address permits. */
  public static NodeProcess start(NodeConfig config) throws IOException {
    return start(config, SecurityConfig.LOOPBACK_ONLY);
  }

  /** Locks the data directory and starts in the background; see {@link #getTermination}. */
  public static NodeProcess start(NodeConfig config, SecurityConfig securityConfig)
      throws IOException {
    return start(config, securityConfig, _ -> {});
  }

  /** Starts a node that runs {@code startListener} on its loop after each start of its stores. */
  public static NodeProcess start(
      NodeConfig config, SecurityConfig securityConfig, Consumer<Parts> startListener)
      throws IOException {
    ServerSecurity security =
        securityConfig.loadSecurity(
            CertificateKind.NODE, config.listenAddress(), config.advertisedAddress().host());
    Ports.checkAvailable(config.listenAddress());
    NodeDirectory directory =
        openWithDiskSpace(() -> NodeDirectory.open(config.dataDirectory(), config.name()));
    NodeProcess process = new NodeProcess(config, security, directory, startListener);
    process.startThread(config.name(), directory);
    return process;
  }

  /** Returns whether a node has used {@code dataDirectory}. */
  public static boolean hasIdentity(Path dataDirectory) throws IOException {
    return FileStatus.exists(dataDirectory.resolve(NodeDirectory.IDENTITY_FILE));
  }

  /** Returns {@code dataDirectory} or the store in it whose disk has the least share free. */
  public static File findFullestDirectory(Path dataDirectory) {
    return Stream.concat(
            Stream.of(dataDirectory),
            NodeDirectory.STORE_DIRECTORIES.stream().map(dataDirectory::resolve))
        .map(Path::toFile)
        .filter(file -> file.getTotalSpace() > 0)
        .min(
            Comparator.comparingDouble(
                file -> (double) file.getUsableSpace() / file.getTotalSpace()))
        .orElse(dataDirectory.toFile());
  }

  /** Returns null until the process has started. */
  public @Nullable Parts findParts() {
    return parts;
  }

  @Override
  protected void serveUntilStopped(
      ServerRuntime runtime, CompletableFuture<?> stopRequest, List<Closeable> resources)
      throws IOException {
    NettyEventLoop loop = runtime.getLoop();
    Network network = runtime.createNetwork(findSecurity());
    ManagerAddressFile managers = new ManagerAddressFile(config.dataDirectory(), config.managers());
    NodeConfig startConfig = config.withManagers(managers.getAddresses());
    ClusterDiscovery discovery =
        new ClusterDiscovery(loop, network, startConfig.managers(), directory.getClusterId());
    CompletableFuture<UUID> clusterId = discovery.discoverClusterId();
    runtime.awaitAny(clusterId, stopRequest);
    if (stopRequest.isDone()) {
      return;
    }

    NodeContext context =
        new NodeContext(clusterId.join(), config.settings(), loop, network, runtime, new Counters())
            .withHeartbeatThread(runtime.startHeartbeatThread(findSecurity()));
    if (readRecovery != null) {
      resolveReadFailure(readRecovery, runtime, context, startConfig.managers());
      if (stopRequest.isDone()) {
        return;
      }
    }
    long openStartNanos = BootClock.getNanos();
    directory.completeLoad(context.clusterId());
    CompletableFuture<LinuxThread> loopThread = loop.submit(LinuxThread::getCurrentThread);
    CompletableFuture<NodeAssembly> assembly =
        loop.submit(
            () -> {
              NodeAssembly node =
                  NodeAssembly.startNode(context, startConfig, directory, resources);
              updateReport();
              node.managerLink().setReportSupplier(() -> addSecurityStatus(report));
              ServerSecurity security = findSecurity();
              if (security != null) {
                node.managerLink().setRevocationListener(security::setClusterRevocations);
              }
              return node;
            });
    runtime.awaitAny(assembly);
    runtime.awaitAny(loopThread);
    Parts started = new Parts(loop, loopThread.join().threadId(), context, assembly.join());
    loop.execute(() -> startListener.accept(started));
    parts = started;
    readRecovery = null;
    LOG.info(
        "{} of cluster {} has opened its stores in {}, which took {} ms",
        config.name(),
        context.clusterId(),
        config.dataDirectory(),
        TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos() - openStartNanos));
    RecoveryEventLog eventLog = new RecoveryEventLog(context.counters());
    while (!stopRequest.isDone()) {
      runtime.awaitAny(
          stopRequest,
          new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS));
      directory.checkPath();
      loop.execute(eventLog::logNewEvents);
      managers.saveAddresses(assembly.join().managerLink().getManagerAddresses());
      updateReport();
      if (directory.needsSpaceOfDamagedCopies(config.settings())) {
        CompletableFuture<Optional<ClusterMap>> map =
            loop.submit(() -> copyCurrentMap(assembly.join()));
        runtime.awaitAny(map);
        if (map.join().isPresent()) {
          directory.reclaimDamagedCopies(map.join().orElseThrow());
        }
      }
    }

    if (isAborted()) {
      return;
    }
    CompletableFuture<Boolean> handover = new CompletableFuture<>();
    loop.execute(() -> assembly.join().node().shutDown(() -> handover.complete(true)));
    runtime.awaitAny(
        handover.completeOnTimeout(false, HANDOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    if (!handover.join()) {
      LOG.warn(
          "Stopping with primaries that were not handed over within {} s",
          HANDOVER_TIMEOUT.toSeconds());
    }
  }

  /** Returns once the stores are to be opened again, or have been recorded as damaged. */
  private void resolveReadFailure(
      ReadFailureRecovery recovery,
      ServerRuntime runtime,
      NodeContext context,
      List<Address> managers)
      throws IOException {
    RedundancyRequest.Builder request =
        RedundancyRequest.newBuilder()
            .setNodeName(config.name())
            .setRetentionMillis(config.settings().retention.toMillis())
            .putAllSettings(SettingsBinder.formatSharedValues(config.settings()));
    DiskLogStore logStore = directory.findLastLogStore();
    if (logStore != null) {
      request
          .getStoredLogsBuilder()
          .putAllIntactIndexesByPartition(logStore.getIntactIndexesByPartition());
    }
    NettyEventLoop loop = runtime.getLoop();
    CompletableFuture<RedundancyClient> client =
        loop.submit(() -> new RedundancyClient(context, managers, request.build()));
    runtime.awaitAny(client);
    Action action = Action.WAIT;
    while (action == Action.WAIT && !isStopping()) {
      runtime.awaitAny(
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, READ_RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
      // A failed stat can name a lock file, whose lock the probe's descriptor would release.
      ReadFault fault =
          recovery.getFile().endsWith(LockFile.NAME)
              ? ReadFault.NONE
              : ReadFault.probeFile(recovery.getFile());
      long nowNanos = BootClock.getNanos();
      CompletableFuture<RedundancyReply> reply = new CompletableFuture<>();
      loop.execute(() -> client.join().sendRequest(reply::complete));
      runtime.awaitAny(
          reply.completeOnTimeout(
              NO_MANAGER_REPLY, MANAGER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
      action = recovery.selectAction(fault, reply.join(), nowNanos);
    }
    loop.execute(() -> client.join().close());
    if (action == Action.REPLACE_STORES) {
      UnreadableDataException failure = recovery.getFailure();
      directory.recordDamage(
          new DataDamagedException(String.valueOf(failure.getMessage()), failure));
      readRecovery = null;
    }
  }

  /** Returns true if a failed read of existing stores caused {@code failure}. */
  private boolean recordReadFailure(Throwable failure) {
    UnreadableDataException readFailure = ReadFailureRecovery.findReadFailure(failure);
    if (readFailure == null || (directory.isLoaded() && directory.getStoreId() == null)) {
      return false;
    }
    if (readRecovery == null || !readRecovery.getFile().equals(readFailure.getFile())) {
      LOG.error("The node stops serving, and repeats a failed read: {}", readFailure.getMessage());
      readRecovery = new ReadFailureRecovery(readFailure, BootClock.getNanos());
    }
    return true;
  }

  private void updateReport() throws IOException {
    ServerSecurity security = findSecurity();
    report =
        ServerReport.newBuilder()
            .setVersion(Release.VERSION)
            .setRevocations(
                security == null ? Revocations.getDefaultInstance() : security.getRevocations())
            .putAllSettings(SettingsBinder.formatSharedValues(config.settings()))
            .addAllDamagedCopies(directory.listDamagedCopies())
            .build();
  }

  /**
   * Returns a copy of the node's map, unless the lack of a manager link may have left it outdated.
   */
  private static Optional<ClusterMap> copyCurrentMap(NodeAssembly assembly) {
    Replicas replicas = assembly.node().getReplicas();
    if (replicas == null || !assembly.managerLink().isAttached()) {
      return Optional.empty();
    }
    ClusterMap copy = new ClusterMap(replicas.getMap().getPartitionCount());
    copy.applyUpdate(replicas.getMap().createUpdate(0));
    return Optional.of(copy);
  }

  @Override
  boolean prepareRestart(Throwable failure) throws IOException {
    boolean wasStarting = parts == null;
    parts = null;
    return NodeAssembly.recordDamage(directory, failure)
        || recordReadFailure(failure)
        || ((wasStarting || needsReopening(failure)) && awaitDiskSpace(failure));
  }

  /** Returns whether a store has stopped for lack of space, as RocksDB does at a quota. */
  private static boolean needsReopening(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof DiskFullException || needsReopening(failure.getCause()));
  }
}
