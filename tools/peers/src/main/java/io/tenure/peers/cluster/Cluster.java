package io.tenure.peers.cluster;

import io.tenure.bench.driver.Driver;
import io.tenure.peers.BenchmarkCase;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three servers of one system on loopback. Server {@code i} serves clients at port offset {@code
 * i}.
 */
public abstract class Cluster implements AutoCloseable {
  /** GOGC trades memory for less garbage collection, as the JVM servers' 4 GiB heaps do. */
  protected static final Map<String, String> GO_SERVER_ENVIRONMENT = Map.of("GOGC", "400");

  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  protected final ClusterSpec spec;
  protected final ProcessGroup processes;

  protected Cluster(ClusterSpec spec) {
    this.spec = spec;
    this.processes = new ProcessGroup(spec);
  }

  /**
   * Starts the processes. The names of those that hold a server's data start with {@link
   * #getServerName}.
   */
  public abstract void startProcesses() throws IOException, InterruptedException;

  /** Reconfigures the servers, if {@code benchmarkCase} needs that. */
  public void prepareCase(BenchmarkCase benchmarkCase) throws IOException {}

  /** Returns a driver with the configuration that suits {@code benchmarkCase} best. */
  public abstract Driver createDriver(BenchmarkCase benchmarkCase);

  /** Returns whether all replicas serve. An {@link IOException} means that they do not. */
  protected abstract boolean isHealthy() throws IOException, InterruptedException;

  /** Returns the index of the server that orders the writes of {@code key}. */
  public int findPrimary(String key) throws IOException, InterruptedException {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " has no failover");
  }

  public String getEndpoints() {
    return joinServers(spec::formatAddress);
  }

  public final ProcessGroup getProcesses() {
    return processes;
  }

  public final void awaitHealthy() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    IOException lastFailure = null;
    while (System.nanoTime() - startNanos < HEALTH_TIMEOUT.toNanos()) {
      processes.checkAlive();
      try {
        if (isHealthy()) {
          return;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException(
        "the cluster is not healthy after %d s; its logs are in %s"
            .formatted(HEALTH_TIMEOUT.toSeconds(), spec.directory()),
        lastFailure);
  }

  public static String getServerName(int serverIndex) {
    return "server-" + serverIndex;
  }

  /** Returns a comma-separated list with one element for each server index. */
  protected static String joinServers(IntFunction<String> formatter) {
    return IntStream.range(0, CpuSet.SERVER_COUNT)
        .mapToObj(formatter)
        .collect(Collectors.joining(","));
  }

  @Override
  public final void close() {
    processes.close();
  }
}
