package io.tenure.peers.tenure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.TenureDriver;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.cluster.ProcessGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A node and a manager on each server's CPUs, started by the product's own launcher. */
public final class TenureCluster extends Cluster {
  public static final int MAX_NODES_PER_SERVER = 3;

  private static final int MANAGER_PORT_OFFSET = 10;
  private static final int HTTP_PORT_OFFSET = 50;

  private static final int SERVER_HEAP_MIB = 4096;

  private final int nodesPerServer;
  private final List<String> nodeSettings;
  private final List<String> nodeJavaOptions;

  public TenureCluster(
      ClusterSpec spec,
      int nodesPerServer,
      List<String> nodeSettings,
      List<String> nodeJavaOptions) {
    super(spec);
    this.nodesPerServer = nodesPerServer;
    this.nodeSettings = nodeSettings;
    this.nodeJavaOptions = nodeJavaOptions;
  }

  @Override
  public void startProcesses() throws IOException, InterruptedException {
    // The launcher builds on first use, which must not count against the timeout of init.
    ProcessGroup.runCommand(spec.executable().toString(), "--help");
    String managers = "--managers=" + joinServers(i -> spec.formatAddress(MANAGER_PORT_OFFSET + i));
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      processes.startProcess(
          "manager-" + i,
          i,
          Map.of(),
          List.of(
              "manager",
              "run",
              "--data-dir=manager",
              "--http-listen=" + spec.formatAddress(HTTP_PORT_OFFSET + MANAGER_PORT_OFFSET + i),
              "--listen=" + spec.formatAddress(MANAGER_PORT_OFFSET + i)));
      startNodes(i, managers);
    }
    runJsonCommand(
        "init",
        managers,
        "--partitions=" + spec.partitionCount(),
        "--nodes=" + nodesPerServer * CpuSet.SERVER_COUNT);
  }

  /** A server's nodes share one process. */
  private void startNodes(int serverIndex, String managers) throws IOException {
    String name = getServerName(serverIndex);
    int portOffset = serverIndex * nodesPerServer;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "run",
                "--name=" + name,
                "--host=" + getServerName(serverIndex),
                "--data-dir=node",
                "--http-listen=" + spec.formatAddress(HTTP_PORT_OFFSET + portOffset),
                "--listen=" + spec.formatAddress(portOffset),
                managers));
    if (nodesPerServer > 1) {
      arguments.add("--nodes=" + nodesPerServer);
    }
    nodeSettings.forEach(setting -> arguments.add("--set=" + setting));
    String javaOptions =
        "-Xms%1$dm -Xmx%1$dm %2$s".formatted(SERVER_HEAP_MIB, String.join(" ", nodeJavaOptions));
    processes.startProcess(name, serverIndex, Map.of("TENURE_JAVA_OPTS", javaOptions), arguments);
  }

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {
    return new TenureDriver();
  }

  @Override
  protected boolean isHealthy() throws IOException, InterruptedException {
    return runJsonCommand("status", "--endpoints=" + getEndpoints())
        .path("health")
        .asText()
        .equals("healthy");
  }

  @Override
  public int findPrimary(String key) throws IOException, InterruptedException {
    String name =
        runJsonCommand("partition", "show", key, "--endpoints=" + getEndpoints())
            .path("primary")
            .asText();
    return Integer.parseInt(name.split("-", -1)[1]);
  }

  private JsonNode runJsonCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(spec.executable().toString());
    command.add("--json");
    return new ObjectMapper().readTree(ProcessGroup.runCommand(command.toArray(String[]::new)));
  }
}
