package io.tenure.cli.server;

import io.tenure.core.NodeSettings;
import io.tenure.gateway.forward.Forwarder;
import io.tenure.http.HttpConfig;
import io.tenure.http.HttpService;
import io.tenure.runtime.Address;
import io.tenure.server.process.HugePages;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.server.process.ThreadScheduler;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.state.NativeLibraries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

  @Mixin ServerSecurityOptions securityOptions;

  @Mixin HttpOptions httpOptions;

  @Mixin SettingsOptions settingsOptions;

  @Override
  public Integer call() throws IOException {
    Address address = Objects.requireNonNullElse(advertisedAddress, listenAddress);
    if (address.isWildcard()) {
      throw new IllegalArgumentException(
          "peers cannot connect to %s; pass a reachable address as --advertise".formatted(address));
    }
    NodeSettings settings = new NodeSettings();
    SettingsBinder.bindValues(settingsOptions.readValues(), settings);
    NodeConfig config =
        new NodeConfig(
            name,
            dataDirectory,
            listenAddress,
            address,
            Objects.requireNonNullElse(host, address.host()),
            zone,
            managers,
            settings);
    Optional<HttpConfig> http = httpOptions.toConfig(listenAddress, securityOptions.toConfig());
    LogQueue.installQueues();
    HugePages.startCollapsingHeap();
    NativeLibraries.loadLibraries();
    NodeProcess process =
        NodeProcess.start(
            config,
            securityOptions.toConfig(),
            parts -> Forwarder.attachToNode(parts.assembly().node(), parts.context()));
    ThreadScheduler.startScheduling(process);
    return ForegroundServer.runUntilTerminated(
        process, () -> http.map(httpConfig -> HttpService.serveNode(httpConfig, process, config)));
  }
}
