package io.tenure.peers.noop;

import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.measure.EpochClock;
import io.tenure.peers.BenchmarkCase;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerDriver;
import io.tenure.peers.driver.PeerLock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * No server: every call succeeds at once and stores nothing, so a run measures the generator alone.
 */
public final class NoopCluster extends Cluster {
  public NoopCluster(ClusterSpec spec) {
    super(spec);
  }

  @Override
  public void startProcesses() {}

  @Override
  public Driver createDriver(BenchmarkCase benchmarkCase) {
    return new PeerDriver("noop", (_, _) -> new NoopClient());
  }

  @Override
  protected boolean isHealthy() {
    return true;
  }

  private static final class NoopClient extends PeerClient {
    @Override
    public CompletableFuture<Reply> get(String key) {
      return CompletableFuture.completedFuture(EMPTY_REPLY);
    }

    @Override
    public CompletableFuture<Reply> put(String key, byte[] value) {
      return CompletableFuture.completedFuture(EMPTY_REPLY);
    }

    @Override
    public CompletableFuture<Reply> delete(String key) {
      return CompletableFuture.completedFuture(EMPTY_REPLY);
    }

    @Override
    public CompletableFuture<Reply> acquireLock(
        String name, Duration leasePeriod, Duration waitTime) {
      return CompletableFuture.completedFuture(
          Reply.ofLock(new PeerLock(EpochClock.getNanos(), () -> delete(name))));
    }

    @Override
    public void subscribeToChanges(String keyPrefix, IntConsumer listener) {
      throw createUnsupportedException("notifications");
    }

    @Override
    public void close() {}
  }
}
