package io.tenure.server.process;

import io.tenure.core.manager.leader.ManagerService;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.runtime.Directory;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import io.tenure.runtime.Release;
import io.tenure.server.raft.RaftManager;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.transport.NettyEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running manager: the manager service on its Raft group, with real disk, network and clock. */
public final class ManagerProcess extends ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ManagerProcess.class);

  private final ManagerConfig config;
  private final UnaryOperator<Directory> directoryDecorator;
  private volatile boolean storeOpeningAttempted;
  private volatile @Nullable Parts parts;
  private boolean diskWasFull;

  /** What monitoring may read, on {@code loop} only. */
  public record Parts(NettyEventLoop loop, RaftManager raft, ManagerService service) {}

  private ManagerProcess(
      ManagerConfig config,
      @Nullable ServerSecurity security,
      UnaryOperator<Directory> directoryDecorator) {
    super(security);
    this.directoryDecorator = directoryDecorator;
    this.config = config;
  }

  /** Starts without security, which only a loopback address permits. */
  public static ManagerProcess start(ManagerConfig config) throws IOException {
    return start(config, SecurityConfig.LOOPBACK_ONLY);
  }

  /** Locks the data directory and starts in the background; see {@link #getTermination}. */
  public static ManagerProcess start(ManagerConfig config, SecurityConfig securityConfig)
      throws IOException {
    return start(config, securityConfig, UnaryOperator.identity());
  }

  /** Starts a manager whose store is in the result of {@code directoryDecorator}. */
  static ManagerProcess start(
      ManagerConfig config,
      SecurityConfig securityConfig,
      UnaryOperator<Directory> directoryDecorator)
      throws IOException {
    ServerSecurity security =
        securityConfig.loadSecurity(CertificateKind.MANAGER, config.listenAddress());
    Ports.checkAvailable(config.listenAddress());
    if (FileStatus.exists(config.dataDirectory().resolve(NodeDirectory.IDENTITY_FILE))) {
      throw new ConfigurationException(
          "data directory %s belongs to a node".formatted(config.dataDirectory()));
    }
    ManagerProcess process = new ManagerProcess(config, security, directoryDecorator);
    process.startThread(
        "manager", openWithDiskSpace(() -> DataDirectory.lockDirectory(config.dataDirectory())));
    return process;
  }

  /**
   * Returns whether the first attempt to open the store has ended. Before that, the store's
   * revocations are not enforced.
   */
  public boolean hasAttemptedStoreOpening() {
    return storeOpeningAttempted;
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
    FileSystemDirectory raftDirectory =
        FileSystemDirectory.open(config.dataDirectory().resolve(ManagerConfig.RAFT_DIRECTORY));
    Directory directory = directoryDecorator.apply(raftDirectory);
    if (diskWasFull) {
      // A member that failed again at once would only disturb the group.
      RaftManager.checkDiskSpace(directory);
    }
    HeartbeatThread heartbeatThread = runtime.startHeartbeatThread(findSecurity());
    ServerReport report =
        ServerReport.newBuilder()
            .setVersion(Release.VERSION)
            .putAllSettings(SettingsBinder.formatSharedValues(config.settings()))
            .build();
    runtime.awaitAny(
        loop.submit(
            () -> {
              RaftManager raft = new RaftManager(loop, network, directory, config.settings());
              raft.setReportSupplier(() -> addSecurityStatus(report));
              raft.setHeartbeatThread(heartbeatThread);
              resources.add(raft);
              ManagerService service = new ManagerService(loop, network, raft, config.settings());
              ServerSecurity security = findSecurity();
              if (security != null) {
                service.setRevocationListener(security::setClusterRevocations);
              }
              raft.start(config.listenAddress(), service, service);
              parts = new Parts(loop, raft, service);
              return raft;
            }));
    storeOpeningAttempted = true;
    LOG.info("Listening on {} with data in {}", config.listenAddress(), config.dataDirectory());
    while (!stopRequest.isDone()) {
      runtime.awaitAny(
          stopRequest,
          new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS));
      // An empty manager touches no file, and so would not notice that its volume was mounted.
      raftDirectory.checkPath();
    }
  }

  @Override
  boolean prepareRestart(Throwable failure) throws IOException {
    parts = null;
    storeOpeningAttempted = true;
    diskWasFull = awaitDiskSpace(failure);
    return diskWasFull;
  }
}
