package io.tenure.cli.server;

import io.tenure.cli.backup.RestoreOptions;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterBootstrap;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.local.PublishedHost;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.Credentials;
import io.tenure.client.TenureException;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.server.process.DataDirectory;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure dev}. */
@Command(
    name = "dev",
    description = {
      "Run a local cluster until Ctrl-C.",
      "On an existing --data-dir it resumes that cluster, whose layout replaces the defaults."
    },
    sortOptions = false)
public final class DevCommand implements ServerCommand {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes. 1 keeps a single copy. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--managers",
      paramLabel = "N",
      description = "The number of managers. Default: 3, or 1 with one node.")
  @Nullable Integer managerCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "The number of gateways. Gateway i listens on PORT + 450 + i. Default: 0.")
  int gatewayCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The number of partitions. Default: 64.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--data-dir",
      defaultValue = ".tenure/dev",
      paramLabel = "DIR",
      description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
  Path dataDirectory;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Node i listens on PORT + i. Default: 7400.")
  @Nullable Integer basePort;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description =
          "Serve every call at HOST:PORT, and HTTP at PORT + 500, such as 0.0.0.0 in a container."
              + " Node i then listens on PORT + 200 + i.")
  @Nullable String listenHost;

  @Option(
      names = "--http-allowed-host",
      paramLabel = "NAME",
      split = ",",
      description = "With --listen, a further host name of this machine. Repeatable.")
  List<String> httpHostNames = new ArrayList<>();

  @Option(
      names = "--secure",
      description = "Require TLS and credentials, which are created in DIR/security.")
  boolean secure;

  @Option(
      names = "--standby-of",
      paramLabel = "HOST:PORT,...",
      description =
          "Create the standby of the cluster at these endpoints. It is ready once it could be"
              + " promoted.")
  @Nullable String activeEndpoints;

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "With --standby-of, the security directory of a secure active site, which both then use.")
  @Nullable Path sharedSecurityPath;

  @Mixin SettingsOptions settingsOptions;

  @Mixin RestoreOptions restoreOptions;

  @Option(
      names = "--node-java-option",
      paramLabel = "OPTION",
      description = "A JVM option for the nodes, such as -Xmx4g. Repeatable.")
  List<String> nodeJavaOptions = new ArrayList<>();

  @Spec CommandSpec spec;

  private boolean exitClaimed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (listenHost == null && !httpHostNames.isEmpty()) {
      throw new IllegalArgumentException("--http-allowed-host needs --listen");
    }
    PublishedHost publishedHost =
        listenHost == null ? null : new PublishedHost(listenHost, httpHostNames);
    ActiveSite activeSite = activeEndpoints == null ? null : findActiveSite(activeEndpoints);
    if (activeSite != null) {
      partitionCount = activeSite.getPartitionCount(partitionCount);
    } else if (activeEndpoints == null && sharedSecurityPath != null) {
      throw new IllegalArgumentException("--security-dir needs --standby-of");
    }
    ClusterLayout defaults =
        LocalCluster.readLayout(dataDirectory)
            .orElse(
                Objects.equals(nodeCount, ClusterSettings.SINGLE_COPY_NODE_COUNT)
                    ? ClusterLayout.SINGLE_COPY
                    : ClusterLayout.DEFAULT);
    ClusterLayout layout =
        new ClusterLayout(
            Objects.requireNonNullElse(nodeCount, defaults.nodeCount()),
            Objects.requireNonNullElse(managerCount, defaults.managerCount()),
            Objects.requireNonNullElse(partitionCount, defaults.partitionCount()),
            Objects.requireNonNullElse(basePort, defaults.basePort()));
    try (LocalCluster cluster =
        LocalCluster.open(
            dataDirectory,
            layout,
            settingsOptions.readValues(),
            nodeJavaOptions,
            secure,
            publishedHost)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(cluster), "shutdown"));
      try {
        runCluster(cluster, layout, publishedHost, activeSite);
      } finally {
        // After a signal this blocks until the JVM halts, so stopped processes are not reported.
        claimExit();
      }
    }
    return ExitCodes.SUCCESS;
  }

  /** Returns null if an existing cluster resumes without the active site, or in another role. */
  private @Nullable ActiveSite findActiveSite(String endpoints)
      throws IOException, InterruptedException {
    restoreOptions.checkUnused("--standby-of");
    SecurityDirectory ownSecurity = LocalCluster.getSecurityDirectory(dataDirectory);
    SecurityDirectory security =
        sharedSecurityPath == null
            ? ownSecurity
            : new SecurityDirectory(sharedSecurityPath.toAbsolutePath());
    boolean secured = sharedSecurityPath != null || FileStatus.exists(ownSecurity.path());
    if (secure && !secured) {
      throw new IllegalArgumentException("a secure standby needs the active site's --security-dir");
    }
    try {
      ActiveSite site =
          ActiveSite.fetchSite(
              endpoints,
              secured
                  ? Credentials.certificate(
                      security.getCaFile(), security.getCertificateFile(SecurityDirectory.ADMIN))
                  : null);
      if (secured && !FileStatus.exists(ownSecurity.path())) {
        try (var _ = DataDirectory.lockDirectory(dataDirectory)) {
          Files.createSymbolicLink(ownSecurity.path(), security.path());
        }
      }
      return site;
    } catch (TenureException | CommandException exception) {
      if (LocalCluster.readLayout(dataDirectory).isEmpty()) {
        throw exception;
      }
      return null;
    }
  }

  private @Nullable ClusterBootstrap createBootstrap(
      ClusterLayout layout, @Nullable ActiveSite activeSite)
      throws IOException, InterruptedException {
    if (activeEndpoints != null) {
      return activeSite == null
          ? null
          : activeSite.createBootstrap(layout.nodeCount(), ClusterSettings.DEFAULT_SCATTER_WIDTH);
    }
    ClusterSettings settings =
        restoreOptions.createSettings(
            layout.partitionCount(), layout.nodeCount(), ClusterSettings.DEFAULT_SCATTER_WIDTH);
    return new ClusterBootstrap(
        null,
        settings.toBootstrapCommand(),
        stored -> restoreOptions.isEquivalent(settings, stored));
  }

  private void runCluster(
      LocalCluster cluster,
      ClusterLayout layout,
      @Nullable PublishedHost publishedHost,
      @Nullable ActiveSite activeSite)
      throws IOException, InterruptedException {
    cluster.addGateways(gatewayCount);
    PrintWriter errorWriter = spec.commandLine().getErr();
    errorWriter.printf("Starting a cluster in %s; Ctrl-C stops it.%n", dataDirectory);
    boolean canBeSite =
        activeEndpoints != null || LocalCluster.readLayout(dataDirectory).isPresent();
    cluster.start(
        createBootstrap(layout, activeSite),
        canBeSite ? new SiteReadiness(cluster, activeEndpoints != null, errorWriter) : _ -> true);
    SecurityDirectory security = cluster.findSecurityDirectory();
    if (layout.hasSingleCopy()) {
      errorWriter.println("warning: " + ClusterSettings.SINGLE_COPY_WARNING);
    }
    if (publishedHost != null && security == null) {
      errorWriter.printf(
          "warning: without --secure, everyone who reaches %s has full access%n",
          publishedHost.host());
    }
    errorWriter.println(
        "HTTP API and status page: "
            + (publishedHost == null
                    ? layout.listHttpAddresses()
                    : List.of(publishedHost.getHttpEndpoint(layout)))
                .stream()
                    .map(address -> (security == null ? "http://" : "https://") + address)
                    .collect(Collectors.joining(" ")));
    if (security != null) {
      errorWriter.printf(
          "To connect as the admin:%n  export TENURE_CA_FILE=%s TENURE_CERTIFICATE_FILE=%s"
              + " TENURE_SECURITY_DIR=%s%n",
          LocalProcess.quoteArgument(security.getCaFile().toString()),
          LocalProcess.quoteArgument(
              security.getCertificateFile(SecurityDirectory.ADMIN).toString()),
          LocalProcess.quoteArgument(security.path().toString()));
    }
    spec.commandLine()
        .getOut()
        .printf(
            "ready endpoints=%s partitions=%d%s%s%n",
            publishedHost == null ? cluster.getEndpoints() : publishedHost.getEndpoint(layout),
            layout.partitionCount(),
            gatewayCount == 0 ? "" : " gateways=" + cluster.getGatewayEndpoints(),
            layout.hasSingleCopy() ? " copies=1" : "");
    for (LocalProcess process : cluster.getProcesses()) {
      // A report blocks during the shutdown, which needs the threads of the common pool.
      CompletableFuture<Integer> exitCode = process.getExitCode();
      Thread.ofPlatform().daemon().start(() -> reportExit(process, exitCode.join()));
    }
    Thread.currentThread().join();
  }

  private synchronized void reportExit(LocalProcess process, int exitCode) {
    spec.commandLine()
        .getErr()
        .printf(
            "%s exited with code %d; its log is %s. To restart it, run %s%n",
            process.getName(), exitCode, process.getLogFile(), process.getCommandFile());
  }

  private synchronized void claimExit() {
    exitClaimed = true;
  }

  private synchronized void stopOnSignal(LocalCluster cluster) {
    if (!exitClaimed) {
      cluster.close();
      Runtime.getRuntime().halt(ExitCodes.SUCCESS);
    }
  }
}
