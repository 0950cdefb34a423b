package io.tenure.peers.zookeeper;

import io.tenure.bench.driver.Driver;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/**
 * A ZooKeeper ensemble that runs from this class path, with the timeouts of its sample
 * configuration.
 */
public final class ZooKeeperCluster extends Cluster {
  private static final int QUORUM_PORT_OFFSET = 10;
  private static final int ELECTION_PORT_OFFSET = 20;

  public ZooKeeperCluster(ClusterSpec spec) {
    super(spec);
  }

  @Override
  public void startProcesses() throws IOException {
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      Path directory = processes.createWorkingDirectory(getServerName(i));
      List<String> settings =
          new ArrayList<>(
              List.of(
                  "tickTime=2000",
                  "initLimit=10",
                  "syncLimit=5",
                  "dataDir=" + directory,
                  "clientPortAddress=127.0.0.1",
                  "clientPort=" + (spec.basePort() + i),
                  "maxClientCnxns=0",
                  "globalOutstandingLimit=20000",
                  "snapCount=1000000",
                  "admin.enableServer=false"));
      for (int member = 0; member < CpuSet.SERVER_COUNT; member++) {
        settings.add(
            "server."
                + (member + 1)
                + "="
                + spec.formatAddress(QUORUM_PORT_OFFSET + member)
                + ":"
                + (spec.basePort() + ELECTION_PORT_OFFSET + member));
      }
      Files.write(directory.resolve("zoo.cfg"), settings);
      Files.writeString(directory.resolve("myid"), Integer.toString(i + 1));
      processes.startProcess(
          getServerName(i),
          i,
          Map.of(),
          List.of(
              "-Xms4g",
              "-Xmx4g",
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=10",
              "-XX:+PerfDisableSharedMem",
              "-Dzookeeper.commitProcessor.numWorkerThreads=0",
              "-Dzookeeper.nio.numWorkerThreads=0",
              "-cp",
              System.getProperty("java.class.path"),
              QuorumPeerMain.class.getName(),
              "./zoo.cfg"));
    }
  }

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {
    return new PeerDriver(
        "zookeeper", (connection, _) -> new ZooKeeperClient(connection, benchmarkCase.hasFault()));
  }

  @Override
  protected boolean isHealthy() throws IOException {
    return fetchModes().stream()
        .sorted()
        .toList()
        .equals(List.of("Mode: follower", "Mode: follower", "Mode: leader"));
  }

  @Override
  public int findPrimary(String key) throws IOException {
    return fetchModes().indexOf("Mode: leader");
  }

  private List<String> fetchModes() throws IOException {
    List<String> modes = new ArrayList<>();
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      try {
        modes.add(
            FourLetterWordMain.send4LetterWord("127.0.0.1", spec.basePort() + i, "srvr")
                .lines()
                .filter(line -> line.startsWith("Mode: "))
                .findFirst()
                .orElse(""));
      } catch (X509Exception e) {
        throw new IOException("cannot read the mode of " + getServerName(i), e);
      }
    }
    return modes;
  }
}
