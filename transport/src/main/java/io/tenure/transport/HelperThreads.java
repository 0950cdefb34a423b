package io.tenure.transport;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The daemon threads for blocking work that the event loops of a JVM share. An idle one is kept
 * only while a loop has a thread, so that none outlives the last client.
 */
public final class HelperThreads {
  private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final ThreadPoolExecutor RESOLVERS = createPool("tenure-resolver");
  private static final ThreadPoolExecutor CALLBACKS = createPool("tenure-callback");
  private static int runningLoopCount;

  private HelperThreads() {}

  /** Returns the executor for user code. It starts every task at once. */
  public static Executor getCallbackExecutor() {
    return CALLBACKS;
  }

  /** Returns the executor for host name lookups and certificate reloads. */
  static Executor getResolverExecutor() {
    return RESOLVERS;
  }

  static synchronized void addRunningLoops(int loopCount) {
    runningLoopCount += loopCount;
    for (ThreadPoolExecutor pool : List.of(RESOLVERS, CALLBACKS)) {
      pool.setKeepAliveTime(runningLoopCount > 0 ? KEEP_ALIVE_NANOS : 0, TimeUnit.NANOSECONDS);
    }
  }

  private static ThreadPoolExecutor createPool(String threadName) {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        0,
        TimeUnit.NANOSECONDS,
        new SynchronousQueue<>(),
        task -> {
          Thread thread = new Thread(task, threadName);
          thread.setDaemon(true);
          return thread;
        });
  }
}
