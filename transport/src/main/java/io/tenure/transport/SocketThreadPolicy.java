package io.tenure.transport;

/**
 * Selects the number of {@link SocketThreads}. Each costs wake-ups, so one is added only near
 * saturation, and removed once the others have long had room for its work.
 */
final class SocketThreadPolicy {
  static final int SAMPLES_BEFORE_INCREASE = 2;
  static final int SAMPLES_BEFORE_DECREASE = 20;

  /** A loop serves several times the rate at which it is 70% busy, because its batches grow. */
  private static final double BUSY_CPUS = 0.9;

  private static final double CALM_CPUS = 0.6;

  /** The loop alone needs at most two thirds of the time that it needs with a thread. */
  private static final double CALM_TOTAL_CPUS = 1.1;

  private final int maxThreadCount;
  private int threadCount;
  private int busySampleCount;
  private int calmSampleCount;

  SocketThreadPolicy(int maxThreadCount) {
    this.maxThreadCount = maxThreadCount;
  }

  /**
   * Adds a sample, and returns the number of threads from now on.
   *
   * @param loopCpus the loop's CPU time per second since the last sample
   * @param threadCpus the same for all socket threads together
   */
  int computeThreadCount(double loopCpus, double threadCpus) {
    boolean busy = threadCount == 0 ? loopCpus > BUSY_CPUS : threadCpus > BUSY_CPUS * threadCount;
    boolean calm =
        threadCount <= 1
            ? loopCpus + threadCpus < CALM_TOTAL_CPUS
            : threadCpus < CALM_CPUS * (threadCount - 1);
    busySampleCount = busy && threadCount < maxThreadCount ? busySampleCount + 1 : 0;
    calmSampleCount = calm && threadCount > 0 ? calmSampleCount + 1 : 0;
    if (busySampleCount == SAMPLES_BEFORE_INCREASE) {
      busySampleCount = 0;
      // Sockets are most of a saturated loop's work, so a single thread would be saturated too.
      threadCount = Math.min(maxThreadCount, Math.max(2, threadCount + 1));
    } else if (calmSampleCount >= SAMPLES_BEFORE_DECREASE) {
      threadCount--;
    }
    return threadCount;
  }
}
