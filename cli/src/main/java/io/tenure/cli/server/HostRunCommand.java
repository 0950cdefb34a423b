package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.HostSupervisor;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tenure host run}. */
@Command(
    name = "run",
    description =
        "Run a host's nodes, manager and gateway until SIGTERM, and restart those that exit.",
    sortOptions = false)
final class HostRunCommand implements ServerCommand {
  @Mixin HostArguments arguments;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (HostSupervisor supervisor =
        new HostSupervisor(
            arguments.clusterFile, arguments.name, spec.commandLine().getErr()::println)) {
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
