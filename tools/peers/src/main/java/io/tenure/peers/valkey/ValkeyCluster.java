package io.tenure.peers.valkey;

import io.tenure.bench.driver.Driver;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerDriver;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Shards of a primary and two replicas, each on a different server. A Valkey process executes
 * commands on one thread, so only several shards can use all cores. There is no failover.
 */
public final class ValkeyCluster extends Cluster {
  public ValkeyCluster(ClusterSpec spec) {
    super(spec);
  }

  @Override
  public void startProcesses() throws IOException {
    Limits.checkRange(
        "--partitions of valkey",
        spec.partitionCount(),
        1,
        ClusterSpec.PORT_COUNT / CpuSet.SERVER_COUNT);
    for (int replica = 0; replica < CpuSet.SERVER_COUNT; replica++) {
      for (int shard = 0; shard < spec.partitionCount(); shard++) {
        String name = "shard-" + shard + "-replica-" + replica;
        Files.write(
            processes.createWorkingDirectory(name).resolve("valkey.conf"),
            List.of(
                "bind 127.0.0.1",
                "port " + (spec.basePort() + replica * spec.partitionCount() + shard),
                "appendonly yes",
                "appendfsync always",
                "auto-aof-rewrite-percentage 0",
                "save \"\"",
                "repl-diskless-sync-delay 0",
                "client-output-buffer-limit pubsub 256mb 0 0",
                replica == 0 ? "" : "replicaof 127.0.0.1 " + (spec.basePort() + shard)));
        processes.startProcess(
            name, (shard + replica) % CpuSet.SERVER_COUNT, Map.of(), List.of("valkey.conf"));
      }
    }
  }

  /** Returns the primary of each shard. */
  @Override
  public String getEndpoints() {
    return IntStream.range(0, spec.partitionCount())
        .mapToObj(spec::formatAddress)
        .collect(Collectors.joining(","));
  }

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {
    return new PeerDriver("valkey", (connection, _) -> new ValkeyClient(connection));
  }

  @Override
  protected boolean isHealthy() throws IOException {
    for (int index = 0; index < CpuSet.SERVER_COUNT * spec.partitionCount(); index++) {
      try (Jedis server = new Jedis(HostAndPort.from(spec.formatAddress(index)))) {
        if (server.info("replication").contains("link_status:down")) {
          return false;
        }
      } catch (JedisException e) {
        throw new IOException("cannot read the status of " + spec.formatAddress(index), e);
      }
    }
    return true;
  }
}
