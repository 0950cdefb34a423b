package io.tenure.cli.server;

import io.tenure.cli.backup.RestoreOptions;
import io.tenure.cli.common.CredentialArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.local.ClusterBootstrap;
import io.tenure.cli.local.ClusterFile;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Create a cluster on running, empty managers. Run it once.")
public final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--cluster-file",
      paramLabel = "FILE",
      description =
          "The cluster file, which replaces --managers, --partitions, --nodes and --scatter-width.")
  @Nullable Path clusterFile;

  @Option(
      names = "--managers",
      paramLabel = "HOST:PORT,...",
      description = "Every manager, at the address by which nodes and the other managers reach it.")
  @Nullable String managers;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      defaultValue = "1024",
      description = "The number of partitions, which never changes. Default: ${DEFAULT-VALUE}.")
  int partitionCount;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      defaultValue = "3",
      description =
          "How many nodes must be up before partitions are placed. Default: ${DEFAULT-VALUE}.")
  int nodeCount;

  @Option(
      names = "--scatter-width",
      paramLabel = "N",
      description =
          "With how many peers a node shares partitions; 0 for no bound. Default:"
              + " ${DEFAULT-VALUE}.")
  int scatterWidth = ClusterSettings.DEFAULT_SCATTER_WIDTH;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long to wait for the managers. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--standby-of",
      paramLabel = "HOST:PORT,...",
      description =
          "Create the standby of the cluster at these endpoints, with its id and number of"
              + " partitions.")
  @Nullable String activeEndpoints;

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  @Mixin CredentialArguments credentialArguments;

  @Mixin RestoreOptions restoreOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (clusterFile != null) {
      for (String option : List.of("--managers", "--partitions", "--nodes", "--scatter-width")) {
        if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
          throw new IllegalArgumentException(option + " cannot be combined with --cluster-file");
        }
      }
      ClusterFile file = ClusterFile.readFile(clusterFile);
      partitionCount = file.partitions;
      nodeCount = file.countNodes();
      scatterWidth = file.scatterWidth;
      createCluster(file.listManagerAddresses());
    } else if (managers != null) {
      createCluster(Address.parseList(managers));
    } else {
      throw new IllegalArgumentException("expected --cluster-file or --managers");
    }
    return ExitCodes.SUCCESS;
  }

  private void createCluster(List<Address> addresses) throws IOException, InterruptedException {
    Limits.checkRange("nodes", nodeCount, ClusterSettings.REPLICA_COUNT, ClusterSettings.MAX_NODES);
    UUID clusterId;
    try (NettyEventLoop loop = NettyEventLoop.start("tenure-init")) {
      GroupClient group = new GroupClient(loop, credentialArguments.createNetwork(loop));
      clusterId = createBootstrap(group, addresses).createGroup(group, addresses, timeout).join();
    }
    if (json) {
      spec.commandLine()
          .getOut()
          .println(
              JsonLines.createObject()
                  .put("cluster_id", clusterId.toString())
                  .put("partitions", partitionCount)
                  .put("nodes", nodeCount)
                  .put("scatter_width", scatterWidth));
    } else {
      spec.commandLine()
          .getOut()
          .printf(
              "created %s %s; its %d partitions are placed once %d nodes are up%n",
              activeEndpoints == null ? "cluster" : "the standby of cluster",
              clusterId,
              partitionCount,
              nodeCount);
    }
  }

  private ClusterBootstrap createBootstrap(GroupClient group, List<Address> addresses)
      throws IOException, InterruptedException {
    if (activeEndpoints != null) {
      restoreOptions.checkUnused("--standby-of");
      ActiveSite site =
          ActiveSite.fetchSite(activeEndpoints, credentialArguments.loadCredentials());
      boolean explicit =
          clusterFile != null
              || spec.commandLine().getParseResult().hasMatchedOption("--partitions");
      partitionCount = site.getPartitionCount(explicit ? partitionCount : null);
      return site.createBootstrap(nodeCount, scatterWidth);
    }
    ClusterSettings settings =
        restoreOptions.createSettings(
            partitionCount,
            nodeCount,
            scatterWidth,
            () -> group.fetchClockOffset(addresses, timeout).join());
    return new ClusterBootstrap(
        null,
        settings.toBootstrapCommand(),
        stored -> restoreOptions.isEquivalent(settings, stored));
  }
}
