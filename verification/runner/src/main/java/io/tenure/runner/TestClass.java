package io.tenure.runner;

/**
 * The unit of scheduling.
 *
 * @param realTime whether it uses processes, sockets or waits on the system clock
 * @param recordedSeconds its duration in {@link Durations}, or {@link Durations#UNKNOWN_SECONDS}
 */
record TestClass(TestModule module, String name, boolean realTime, int recordedSeconds) {
  /** A real-time class usually runs a cluster, whose timeouts need spare CPU time. */
  private static final int REAL_TIME_CPU_COUNT = 3;

  int getReservedCpuCount() {
    return realTime ? REAL_TIME_CPU_COUNT : 1;
  }
}
