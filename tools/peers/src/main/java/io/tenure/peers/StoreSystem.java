package io.tenure.peers;

import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.ProcessGroup;
import io.tenure.peers.etcd.EtcdCluster;
import io.tenure.peers.noop.NoopCluster;
import io.tenure.peers.oxia.OxiaCluster;
import io.tenure.peers.tenure.TenureCluster;
import io.tenure.peers.valkey.ValkeyCluster;
import io.tenure.peers.zookeeper.ZooKeeperCluster;
import java.nio.file.Path;
import java.util.Locale;

/** A compared system, with the concurrency that saturates it (journal/peer-comparison.md). */
enum StoreSystem {
  TENURE(4, 16384, 64),
  OXIA(2, 32768, 3),
  ETCD(2, 2048, 1),
  ZOOKEEPER(12, 2048, 1),
  VALKEY(4, 32768, 3),
  NOOP(4, 16384, 1);

  final int clientCount;
  final int inFlightCount;
  final int partitionCount;

  StoreSystem(int clientCount, int inFlightCount, int partitionCount) {
    this.clientCount = clientCount;
    this.inFlightCount = inFlightCount;
    this.partitionCount = partitionCount;
  }

  Path getExecutable(CompareOptions options) {
    Path executable =
        switch (this) {
          case TENURE -> options.tenureLauncher;
          case OXIA, ETCD -> options.peerDirectory.resolve(toString());
          case VALKEY -> options.peerDirectory.resolve("valkey-server");
          case ZOOKEEPER, NOOP -> ProcessGroup.JAVA_EXECUTABLE;
        };
    return executable.toAbsolutePath();
  }

  Cluster createCluster(ClusterSpec spec, CompareOptions options) {
    return switch (this) {
      case TENURE ->
          new TenureCluster(
              spec, options.nodesPerServer, options.nodeSettings, options.nodeJavaOptions);
      case OXIA -> new OxiaCluster(spec);
      case ETCD -> new EtcdCluster(spec);
      case ZOOKEEPER -> new ZooKeeperCluster(spec);
      case VALKEY -> new ValkeyCluster(spec);
      case NOOP -> new NoopCluster(spec);
    };
  }

  /** docs/peers.md gives the reason for each omission. */
  boolean supportsCase(BenchmarkCase benchmarkCase) {
    return switch (benchmarkCase) {
      case PUT, MIXED, SINGLE_PUT, LOCKS -> true;
      case MIXED_P99, READERS -> this != NOOP;
      case YCSB_A, YCSB_B, YCSB_C, INSERT -> this != ETCD && this != ZOOKEEPER;
      case FACTORY -> this == TENURE;
      case SECONDARY_PAUSED -> this == TENURE || this == ETCD || this == ZOOKEEPER;
      case PRIMARY_PAUSED, PRIMARY_KILLED -> this != NOOP && this != VALKEY;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
