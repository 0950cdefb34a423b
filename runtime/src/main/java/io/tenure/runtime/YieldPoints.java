package io.tenure.runtime;

/**
 * The points in long background tasks at which a thread may give up its CPU. They have no effect
 * until a process sets a handler.
 */
public final class YieldPoints {
  private static volatile Runnable handler = () -> {};

  private YieldPoints() {}

  /** Sets what every thread of the process runs at a yield point. */
  public static void setHandler(Runnable newHandler) {
    handler = newHandler;
  }

  /** Call it at least every 100 µs of CPU time, and never under a lock that a request needs. */
  public static void yieldIfDue() {
    handler.run();
  }
}
