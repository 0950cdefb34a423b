package io.tenure.server.process;

/**
 * Has a background thread offer its CPU to the others at short intervals. That ranks it below its
 * nice value, and it waits for the CPU in native code, where no safepoint waits for it. See
 * journal/thread-scheduling.md.
 */
final class CpuYielder {
  static final long MAX_RUN_NANOS = 250_000;

  private static final ThreadLocal<CpuYielder> CURRENT =
      ThreadLocal.withInitial(
          () -> new CpuYielder(Thread.currentThread().getName(), System.nanoTime()));

  private final boolean yielding;
  private long runStartNanos;

  CpuYielder(String threadName, long nowNanos) {
    this.yielding = ThreadPriority.selectForThread(threadName).isYielding();
    this.runStartNanos = nowNanos;
  }

  /** The handler of {@link io.tenure.runtime.YieldPoints}. */
  static void yieldIfDue() {
    CpuYielder yielder = CURRENT.get();
    if (yielder.isDue(System.nanoTime())) {
      yielder.yieldCpu();
    }
  }

  boolean isDue(long nowNanos) {
    return yielding && nowNanos - runStartNanos >= MAX_RUN_NANOS;
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void yieldCpu() {
    Thread.yield();
    runStartNanos = System.nanoTime();
  }
}
