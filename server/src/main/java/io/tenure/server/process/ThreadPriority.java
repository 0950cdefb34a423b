package io.tenure.server.process;

import io.tenure.transport.NettyEventLoop;
import java.util.List;

/**
 * How a node's thread ranks when it competes for a CPU. An unprivileged process cannot raise a
 * priority again, so each one keeps a share that suffices for progress beside a busy process.
 */
enum ThreadPriority {
  /** Requests wait for the thread. */
  NORMAL(0, 0.4),

  /**
   * The collector and the optimizing compiler, whose backlog slows every thread. Its weight is a
   * third of a normal thread's.
   */
  JVM(5, 0.5),

  /** The thread has a backlog of seconds. Its weight is a tenth of a normal thread's. */
  LOW(10, 0.5),

  /**
   * The thread has a backlog of minutes. It gets what the others leave, and its backlog slows the
   * writers.
   */
  LOWEST(18, 0.5);

  private static final List<String> LOW_PREFIXES =
      List.of(
          "rocksdb:high",
          NettyEventLoop.OFFLOAD_THREAD_NAME,
          "feed-",
          "archive-",
          "state-writer",
          "state-collector",
          "state-flusher");
  private static final List<String> LOWEST_PREFIXES =
      List.of("rocksdb:low", "rocksdb:bottom", "state-collector", "state-digester", "huge-pages");

  /** Added to the nice value with which the process started. */
  final int niceIncrement;

  /** A thread that waits for a CPU for a larger fraction of the time is starving. */
  final double maxQueueFraction;

  ThreadPriority(int niceIncrement, double maxQueueFraction) {
    this.niceIncrement = niceIncrement;
    this.maxQueueFraction = maxQueueFraction;
  }

  /** Returns the priority of the thread that the kernel knows as {@code threadName}. */
  static ThreadPriority selectForThread(String threadName) {
    if (LOWEST_PREFIXES.stream().anyMatch(threadName::startsWith)) {
      return LOWEST;
    }
    if (threadName.startsWith("ZWorker") || threadName.startsWith("C2 Compiler")) {
      return JVM;
    }
    return LOW_PREFIXES.stream().anyMatch(threadName::startsWith) ? LOW : NORMAL;
  }
}
