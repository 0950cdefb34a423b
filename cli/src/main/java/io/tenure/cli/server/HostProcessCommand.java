package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterFile;
import io.tenure.cli.local.HostCheck;
import io.tenure.cli.local.HostControl;
import io.tenure.server.security.CertificateKind;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure host stop}, {@code start} and {@code restart}. */
abstract class HostProcessCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PROCESS",
      description =
          "manager, gateway, a node, as node-0 or by its name in the cluster, or nodes for the"
              + " process that they share.")
  String processName;

  @Mixin HostArguments arguments;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Spec CommandSpec spec;

  private final boolean stops;
  private final boolean starts;

  private HostProcessCommand(boolean stops, boolean starts) {
    this.stops = stops;
    this.starts = starts;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.readFile(arguments.clusterFile);
    ClusterFile.Host host = file.getHost(arguments.name);
    HostControl control = new HostControl(file, host, processName, timeout);
    if (starts) {
      HostCheck check = new HostCheck(file, host, /* local= */ true); // Before anything is stopped.
      control.checkStartable();
      check.checkSettings();
      check.checkProcess(
          switch (control.getProcess().getName()) {
            case "manager" -> CertificateKind.MANAGER;
            case "gateway" -> CertificateKind.GATEWAY;
            default -> CertificateKind.NODE;
          });
    }
    if (stops) {
      control.stopProcess();
    }
    if (starts) {
      control.startProcess(spec.commandLine().getErr()::println);
    }
    spec.commandLine()
        .getOut()
        .printf("%s is %s%n", control.getProcess().getName(), starts ? "running" : "stopped");
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "stop",
      description = "Stop one process of 'host run' gracefully, and keep it down.")
  static final class Stop extends HostProcessCommand {
    Stop() {
      super(/* stops= */ true, /* starts= */ false);
    }
  }

  @Command(
      name = "start",
      description = "Start one process of 'host run' with the present cluster file.")
  static final class Start extends HostProcessCommand {
    Start() {
      super(/* stops= */ false, /* starts= */ true);
    }
  }

  @Command(
      name = "restart",
      description = "Stop one process of 'host run', and start it with the present cluster file.")
  static final class Restart extends HostProcessCommand {
    Restart() {
      super(/* stops= */ true, /* starts= */ true);
    }
  }
}
