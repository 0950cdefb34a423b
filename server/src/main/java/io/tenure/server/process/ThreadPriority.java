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

  /**
   * Feed readers wait for the thread, and its backlog slows the writers. It outweighs all lower
   * threads together, because a checkpoint runs them at once.
   */
  FEED(7, 0.5),

  /**
   * The thread has a backlog of seconds. Its weight is a twentieth of a normal thread's. The
   * heavier it is, the more often a waking normal thread has to wait for the next scheduler tick.
   */
  LOW(13, 0.5),

  /**
   * The thread has a backlog of minutes. It gets what the others leave, and its backlog slows the
   * writers.
   */
  LOWEST(19, 0.5);

  private static final List<String> LOW_PREFIXES =
      List.of("rocksdb:high", "feed-", "archive-", "state-writer", "state-flusher");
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
    if (threadName.equals(NettyEventLoop.OFFLOAD_THREAD_NAME)
        || threadName.startsWith("feed-live")) {
      return FEED;
    }
    return LOW_PREFIXES.stream().anyMatch(threadName::startsWith) ? LOW : NORMAL;
  }
}
