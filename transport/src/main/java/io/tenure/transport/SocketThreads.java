package io.tenure.transport;

import io.tenure.runtime.Connection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Further threads for the socket calls and the encryption of a loop's accepted connections. They
 * are used only while the loop would be saturated without them. Handlers and outbound connections
 * stay on the loop, on which all methods run. See journal/gateway-threads.md.
 */
final class SocketThreads {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NettyEventLoop loop;
  private final SocketThreadPolicy policy;
  private final List<SocketThread> threads = new ArrayList<>();

  /** The connections on other threads whose handlers wait for {@code onWritable}. */
  private final Set<MovableConnection> unwritableConnections = new LinkedHashSet<>();

  private int activeCount;
  private int generation;
  private int connectionCount;
  private long sampleNanos;
  private long loopCpuNanos;
  private long threadCpuNanos;

  SocketThreads(NettyEventLoop loop, int maxThreadCount) {
    this.loop = loop;
    this.policy = new SocketThreadPolicy(maxThreadCount);
  }

  /** Lets the number of threads follow the load. */
  void startSampling() {
    sampleNanos = loop.getNanos();
    loopCpuNanos = loop.getCpuNanos();
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::sampleLoad);
  }

  Connection wrapConnection(NettyConnection connection) {
    return new MovableConnection(this, loop, connection);
  }

  /** Returns a number for {@link #findThread}. Consecutive ones spread evenly over the threads. */
  int createConnectionNumber() {
    connectionCount = connectionCount % Integer.MAX_VALUE + 1;
    return connectionCount;
  }

  /** Returns the thread that should have a connection, or null for the loop. */
  @Nullable SocketThread findThread(int connectionNumber) {
    return activeCount == 0 ? null : threads.get(connectionNumber % activeCount);
  }

  /** Returns a number that changes whenever the connections should check their threads. */
  int getGeneration() {
    return generation;
  }

  /**
   * Each connection moves with its next frame, so an idle one costs nothing. One that cannot move
   * then tries again after the next call.
   */
  void setActiveCount(int threadCount) {
    while (threads.size() < threadCount) {
      threads.add(new SocketThread(loop, "sockets-" + threads.size()));
    }
    activeCount = threadCount;
    generation += threads.isEmpty() ? 0 : 1;
  }

  void awaitWritable(MovableConnection connection) {
    if (unwritableConnections.isEmpty()) {
      loop.schedule(SocketThread.BACKLOG_POLL_NANOS, this::checkUnwritableConnections);
    }
    unwritableConnections.add(connection);
  }

  /** Waits for the threads' end. Call it once the loop has stopped. */
  void close() {
    threads.forEach(SocketThread::close);
  }

  private void checkUnwritableConnections() {
    List<MovableConnection> connections = List.copyOf(unwritableConnections);
    unwritableConnections.clear();
    connections.forEach(MovableConnection::reportIfWritable);
  }

  private void sampleLoad() {
    double elapsedNanos = Math.max(1, loop.getNanos() - sampleNanos);
    long previousThreadNanos = threadCpuNanos;
    threadCpuNanos = threads.stream().mapToLong(SocketThread::getCpuNanos).sum();
    setActiveCount(
        policy.computeThreadCount(
            (loop.getCpuNanos() - loopCpuNanos) / elapsedNanos,
            (threadCpuNanos - previousThreadNanos) / elapsedNanos));
    startSampling();
  }
}
