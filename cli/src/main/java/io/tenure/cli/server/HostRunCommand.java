package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterFile;
import io.tenure.cli.local.HostSupervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure host run}. */
@Command(
    name = "run",
    description =
        "Run a host's nodes, manager and gateway until SIGTERM, and restart those that exit.",
    sortOptions = false)
final class HostRunCommand implements Callable<Integer> {
  @Option(
      names = "--cluster-file",
      required = true,
      paramLabel = "FILE",
      description = "The YAML file that describes the cluster.")
  Path clusterFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "This host's name in the cluster file.")
  String name;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.readFile(clusterFile);
    try (HostSupervisor supervisor =
        new HostSupervisor(file, file.getHost(name), spec.commandLine().getErr()::println)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(supervisor), "shutdown"));
      supervisor.superviseProcesses();
    }
    return ExitCodes.SUCCESS;
  }

  private static void stopOnSignal(HostSupervisor supervisor) {
    if (!supervisor.isClosed()) {
      supervisor.close();
      Runtime.getRuntime().halt(ExitCodes.SUCCESS);
    }
  }
}
