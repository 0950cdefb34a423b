package io.tenure.peers.oxia;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tenure.bench.driver.Driver;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Three Oxia data servers, and one coordinator on the first server's CPUs. */
public final class OxiaCluster extends Cluster {
  private static final int COORDINATOR_INDEX = CpuSet.SERVER_COUNT;
  private static final int INTERNAL_PORT_OFFSET = 10;
  private static final int METRICS_PORT_OFFSET = 20;

  private boolean notificationsEnabled;

  public OxiaCluster(ClusterSpec spec) {
    super(spec);
  }

  @Override
  public void startProcesses() throws IOException {
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      processes.startProcess(
          getServerName(i),
          i,
          GO_SERVER_ENVIRONMENT,
          listArguments("server", i, "--db-cache-size-mb=1024"));
    }
    Files.writeString(
        processes.createWorkingDirectory("coordinator").resolve("cluster.yaml"),
        """
        namespaces:
          - {name: default, initialShardCount: %s, replicationFactor: 3, notificationsEnabled: %s}
        loadBalancer: {scheduleInterval: 1s, quarantineTime: 2s}
        servers: [%s]
        """
            .formatted(
                spec.partitionCount(),
                notificationsEnabled,
                joinServers(
                    i ->
                        "{public: '%s', internal: '%s'}"
                            .formatted(
                                spec.formatAddress(i),
                                spec.formatAddress(INTERNAL_PORT_OFFSET + i)))));
    processes.startProcess(
        "coordinator",
        0,
        Map.of(),
        listArguments("coordinator", COORDINATOR_INDEX, "--file-clusters-status-path=status.yaml"));
  }

  /**
   * Notifications add work to every write, so only the case that reads them gets a cluster with
   * them.
   */
  @Override
  public void prepareCase(BenchmarkCase benchmarkCase) throws IOException {
    boolean needsNotifications = benchmarkCase == BenchmarkCase.READERS;
    // After the preceding pause, Oxia may take minutes to balance its leaders again.
    if (notificationsEnabled != needsNotifications
        || benchmarkCase == BenchmarkCase.PRIMARY_KILLED) {
      notificationsEnabled = needsNotifications;
      processes.resetProcesses();
      startProcesses();
    }
  }

  private List<String> listArguments(String subcommand, int index, String option) {
    return List.of(
        subcommand,
        option,
        "--log-level=warn",
        "--public-addr=" + spec.formatAddress(index),
        "--internal-addr=" + spec.formatAddress(INTERNAL_PORT_OFFSET + index),
        "--metrics-addr=" + spec.formatAddress(METRICS_PORT_OFFSET + index));
  }

  /**
   * The client takes one address, from which it follows the shard assignments. No fault affects
   * this server.
   */
  @Override
  public String getEndpoints() {
    return spec.formatAddress(0);
  }

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {

    return new PeerDriver("oxia", (connection, _) -> new OxiaClient(connection));
  }

  /** Also requires the servers to lead equal numbers of shards. */
  @Override
  protected boolean isHealthy() throws IOException {
    List<String> leaders = readLeaders();
    return leaders.size() == spec.partitionCount()
        && IntStream.range(0, CpuSet.SERVER_COUNT)
            .allMatch(
                i ->
                    Collections.frequency(leaders, spec.formatAddress(i))
                        >= spec.partitionCount() / CpuSet.SERVER_COUNT);
  }

  /** Returns a server that leads some shard, other than the client's endpoint. */
  @Override
  public int findPrimary(String key) throws IOException {
    List<String> leaders = readLeaders();
    return IntStream.range(1, CpuSet.SERVER_COUNT)
        .filter(i -> leaders.contains(spec.formatAddress(i)))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the shards' leaders are %s; expected server 1 or 2 among them"
                        .formatted(leaders)));
  }

  private List<String> readLeaders() throws IOException {
    return new YAMLMapper()
            .readTree(
                processes.createWorkingDirectory("coordinator").resolve("status.yaml").toFile())
            .findValues("leader")
            .stream()
            .flatMap(leader -> leader.findValuesAsText("public").stream())
            .toList();
  }
}
