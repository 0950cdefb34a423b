package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.cli.local.ClusterFile;
import io.tenure.cli.local.HostCheck;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure host check}. */
@Command(
    name = "check",
    description = "Validate a cluster file, and print each host's processes. It changes nothing.",
    sortOptions = false)
final class HostCheckCommand implements Callable<Integer> {
  @Option(
      names = "--cluster-file",
      required = true,
      paramLabel = "FILE",
      description = "The YAML file that describes the cluster.")
  Path clusterFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "This host's name, to check its address, memory, security files and JVM options too.")
  @Nullable String name;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.readFile(clusterFile);
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("HOST", "ADDRESS", "ZONE", "NODES", "NODE HEAP", "MANAGER", "GATEWAY"));
    for (ClusterFile.Host host : file.hosts) {
      OptionalLong heapBytes =
          new HostCheck(file, host, host.name.equalsIgnoreCase(name)).checkSettings();
      rows.add(
          List.of(
              host.name,
              PlainText.escapeText(host.getAddress()),
              host.zone.isEmpty() ? "-" : PlainText.escapeText(host.zone),
              file.countNodes(host),
              heapBytes.isPresent() ? (heapBytes.getAsLong() >> 20) + " MiB" : "-",
              host.manager ? "yes" : "-",
              host.gateway ? "yes" : "-"));
    }
    if (name != null) {
      HostCheck check = new HostCheck(file, file.getHost(name), /* local= */ true);
      check.checkMachine();
      check
          .findIdleCpuWarning(Runtime.getRuntime().availableProcessors())
          .ifPresent(spec.commandLine().getErr()::println);
    }
    PrintWriter out = spec.commandLine().getOut();
    PlainText.printTable(out, rows);
    warnOfManagerMajority(file);
    out.printf(
        "%s is valid: %d nodes, %d managers and %d partitions%n",
        clusterFile, file.countNodes(), file.listManagerAddresses().size(), file.partitions);
    return ExitCodes.SUCCESS;
  }

  private void warnOfManagerMajority(ClusterFile file) {
    file.hosts.stream()
        .filter(host -> host.manager && !host.zone.isEmpty())
        .collect(Collectors.groupingBy(host -> host.zone, TreeMap::new, Collectors.counting()))
        .forEach(
            (zone, managerCount) -> {
              if (2 * managerCount > file.listManagerAddresses().size()) {
                spec.commandLine()
                    .getErr()
                    .printf(
                        "warning: zone '%s' has a majority of the managers, so no partition can"
                            + " fail over without it%n",
                        PlainText.escapeText(zone));
              }
            });
  }
}
