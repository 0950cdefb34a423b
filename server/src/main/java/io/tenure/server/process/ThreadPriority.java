package io.tenure.server.process;

import io.tenure.transport.NettyEventLoop;
import java.util.Arrays;
import java.util.List;

/**
 * How a node's thread ranks when it competes for a CPU. An unprivileged process cannot raise a
 * priority again, so each one keeps a share that suffices for progress beside a busy process.
 *
 * <p>A safepoint stops the event loop until every thread that runs Java has had a CPU, so such a
 * thread has at least a third of the normal weight. Only native threads rank lower.
 */
enum ThreadPriority {
  /** Requests wait for the thread. */
  NORMAL(0, 0.4),

  /**
   * The collector and the optimizing compiler, whose backlog slows every thread, and the live feed,
   * whose backlog slows the writers.
   */
  REDUCED(5, 0.5, "ZWorker", "C2 Compiler", "feed-live"),

  /** The feed's sockets, which are written in bursts of several milliseconds. */
  FEED_SOCKETS(5, 0.5, NettyEventLoop.OFFLOAD_THREAD_NAME),

  /** The thread has a backlog of seconds or minutes, and is limited by {@link CpuYielder}. */
  BACKGROUND(
      5,
      0.5,
      "feed-",
      "archive-",
      "state-writer",
      "state-flusher",
      "state-collector",
      "state-digester",
      "huge-pages"),

  /**
   * A native thread with a backlog of seconds. The heavier it is, the more often a waking normal
   * thread has to wait for the next scheduler tick.
   */
  NATIVE_LOW(13, 0.5, "rocksdb:high"),

  /**
   * A native thread with a backlog of minutes. It gets what the others leave, and its backlog slows
   * the writers.
   */
  NATIVE_LOWEST(19, 0.5, "rocksdb:low", "rocksdb:bottom");

  /** Added to the nice value with which the process started. */
  final int niceIncrement;

  /** A thread that waits for a CPU for a larger fraction of the time is starving. */
  final double maxQueueFraction;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> namePrefixes;

  ThreadPriority(int niceIncrement, double maxQueueFraction, String... namePrefixes) {
    this.niceIncrement = niceIncrement;
    this.maxQueueFraction = maxQueueFraction;
    this.namePrefixes = List.of(namePrefixes);
  }

  /** Returns whether the thread gives up its CPU at yield points. */
  boolean isYielding() {
    return this == FEED_SOCKETS || this == BACKGROUND;
  }

  /**
   * Returns the thread's time slice, or 0 for the kernel's. A yield forfeits the rest of a slice,
   * so only a short one preserves the thread's share.
   */
  long getSliceNanos() {
    return this == FEED_SOCKETS ? SchedulingAttributes.SHORT_SLICE_NANOS * 4 / 3 : 0;
  }

  /** Returns the first priority that lists a prefix of {@code threadName}, or {@link #NORMAL}. */
  static ThreadPriority selectForThread(String threadName) {
    return Arrays.stream(values())
        .filter(priority -> priority.namePrefixes.stream().anyMatch(threadName::startsWith))
        .findFirst()
        .orElse(NORMAL);
  }
}
