package io.tenure.cli.server;

import io.tenure.cli.local.NodeGroupLayout;
import io.tenure.core.NodeSettings;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.runtime.ProcessLimits;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.HugePages;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.server.process.ServerProcess;
import io.tenure.server.process.ThreadScheduler;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.state.NativeLibraries;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure node run}. */
@Command(
    name = "run",
    description = "Run a node. On SIGTERM it hands its primaries over and exits.",
    sortOptions = false)
final class NodeRunCommand implements ServerCommand {

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The node's unique, permanent name.")
  String name;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of the node's data. Created if absent.")
  Path dataDirectory;

  @Option(
      names = "--managers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The addresses of the managers.")
  List<Address> managers;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7400",
      paramLabel = "HOST:PORT",
      description = "The address to bind. Default: ${DEFAULT-VALUE}.")
  Address listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that peers and clients connect to. Default: --listen.")
  @Nullable Address advertisedAddress;

  @Option(
      names = "--host",
      paramLabel = "LABEL",
      description =
          "The machine's label; a partition's replicas have different ones. Default: the host of"
              + " --advertise.")
  @Nullable String host;

  @Option(
      names = "--zone",
      defaultValue = "",
      paramLabel = "LABEL",
      description = "The failure domain above the host.")
  String zone;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "Run N nodes in this process; use one for every two cores. Node i, from 0, is named"
              + " NAME-i, has its data in DIR/node-i, and adds i to every port.")
  @Nullable Integer nodeCount;

  @Spec CommandSpec spec;

  @Mixin ServerSecurityOptions securityOptions;

  @Mixin HttpOptions httpOptions;

  @Mixin SettingsOptions settingsOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (getAdvertisedAddress().isWildcard()) {
      throw new IllegalArgumentException(
          "peers cannot connect to %s; pass a reachable address as --advertise"
              .formatted(getAdvertisedAddress()));
    }
    return nodeCount == null ? runSingleNode() : runNodeGroup(nodeCount);
  }

  private int runSingleNode() throws IOException {
    NodeLauncher launcher = createLauncher(name, dataDirectory, /* portOffset= */ 0);
    Optional<HttpConfig> http = launcher.checkAddresses();
    prepareProcess();
    NodeProcess process = launcher.startNode();
    ThreadScheduler.startScheduling(() -> List.of(process));
    return ForegroundServer.runUntilTerminated(process, () -> launcher.serveHttp(http, process));
  }

  private int runNodeGroup(int count) throws IOException, InterruptedException {
    Limits.checkRange("--nodes", count, 1, NodeGroupLayout.MAX_NODE_COUNT);
    NodeGroupLayout layout = new NodeGroupLayout(dataDirectory);
    if (NodeProcess.hasIdentity(dataDirectory)) {
      throw new ConfigurationException(
          "data directory %s belongs to a single node; with --nodes, pass the directory that holds node-0"
              .formatted(dataDirectory));
    }
    ProcessLimits.setNodeCount(count);
    List<NodeLauncher> launchers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      launchers.add(
          createLauncher(
              NodeGroupLayout.formatNodeName(name, index), layout.getNodeDirectory(index), index));
    }
    httpOptions.checkPortRanges(listenAddress, count);
    prepareProcess();
    try (DataDirectory processDirectory =
        ServerProcess.lockWithDiskSpace(layout.getProcessDirectory())) {
      return new NodeGroup(launchers, this::reportFailure).superviseNodes(processDirectory);
    }
  }

  private Address getAdvertisedAddress() {
    return Objects.requireNonNullElse(advertisedAddress, listenAddress);
  }

  private NodeLauncher createLauncher(String nodeName, Path directory, int portOffset)
      throws IOException {
    NodeSettings settings = new NodeSettings();
    SettingsBinder.bindValues(settingsOptions.readValues(), settings);
    NodeConfig config =
        new NodeConfig(
            nodeName,
            directory,
            listenAddress.addPortOffset(portOffset),
            getAdvertisedAddress().addPortOffset(portOffset),
            Objects.requireNonNullElse(host, getAdvertisedAddress().host()),
            zone,
            managers,
            settings);
    return new NodeLauncher(
        config, securityOptions.toConfig(), httpOptions.addPortOffset(portOffset));
  }

  private static void prepareProcess() throws IOException {
    LogQueue.installQueues();
    HugePages.startCollapsingHeap();
    NativeLibraries.loadLibraries();
  }

  /**
   * Logs {@code failure} on its node's thread, and returns the exit code that it would give a
   * single node.
   */
  private int reportFailure(Exception failure) throws Exception {
    CommandLine command = spec.commandLine();
    StringWriter report = new StringWriter();
    int exitCode =
        command
            .getExecutionExceptionHandler()
            .handleExecutionException(
                failure,
                new CommandLine(CommandSpec.create()).setErr(new PrintWriter(report)),
                command.getParseResult());
    LoggerFactory.getLogger(NodeGroup.class).error("{}", report.toString().strip());
    return exitCode;
  }
}
