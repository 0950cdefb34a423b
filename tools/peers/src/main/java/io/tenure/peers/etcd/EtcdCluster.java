package io.tenure.peers.etcd;

import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.tenure.bench.driver.Driver;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Three etcd members with the default heartbeat and election timeout. */
public final class EtcdCluster extends Cluster {
  private static final int PEER_PORT_OFFSET = 10;

  /**
   * A member whose leader has failed holds a proposal for 7 s, so a client must time out earlier.
   */
  private static final Duration FAILOVER_ATTEMPT_TIMEOUT = Duration.ofMillis(250);

  public EtcdCluster(ClusterSpec spec) {
    super(spec);
  }

  @Override
  public void startProcesses() throws IOException {
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      processes.startProcess(
          getServerName(i),
          i,
          GO_SERVER_ENVIRONMENT,
          List.of(
              "--name=" + getServerName(i),
              "--listen-client-urls=" + formatUrl(i),
              "--advertise-client-urls=" + formatUrl(i),
              "--listen-peer-urls=" + formatUrl(PEER_PORT_OFFSET + i),
              "--initial-advertise-peer-urls=" + formatUrl(PEER_PORT_OFFSET + i),
              "--initial-cluster="
                  + joinServers(
                      member -> getServerName(member) + "=" + formatUrl(PEER_PORT_OFFSET + member)),
              "--quota-backend-bytes=" + (8L << 30),
              "--log-level=error"));
    }
  }

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {
    return new PeerDriver(
        "etcd",
        (connection, clientId) ->
            new EtcdClient(
                connection,
                clientId,
                benchmarkCase.hasFault() ? FAILOVER_ATTEMPT_TIMEOUT : connection.callTimeout()));
  }

  @Override
  protected boolean isHealthy() throws IOException {
    return findPrimary("") >= 0;
  }

  @Override
  public int findPrimary(String key) throws IOException {
    int leaderIndex = -1;
    for (int i = 0; i < CpuSet.SERVER_COUNT; i++) {
      ManagedChannel channel = EtcdClient.openChannel(spec.formatAddress(i));
      try {
        StatusResponse status =
            MaintenanceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(Duration.ofSeconds(5))
                .status(StatusRequest.getDefaultInstance());
        if (status.getLeader() == status.getHeader().getMemberId()) {
          leaderIndex = i;
        }
      } catch (StatusRuntimeException e) {
        throw new IOException("cannot read the status of " + getServerName(i), e);
      } finally {
        channel.shutdownNow();
      }
    }
    return leaderIndex;
  }

  private String formatUrl(int portOffset) {
    return "http://" + spec.formatAddress(portOffset);
  }
}
