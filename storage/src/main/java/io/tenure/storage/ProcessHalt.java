package io.tenure.storage;

/** Ends the process after a failure that cannot be thrown to a caller. */
public final class ProcessHalt {
  /** The code with which a server exits after a failure (R13). */
  private static final int EXIT_CODE = 3;

  private static volatile Runnable logFlusher = () -> {};

  private ProcessHalt() {}

  /** Sets the action that writes out queued log events. It must not block for long. */
  public static void setLogFlusher(Runnable flusher) {
    logFlusher = flusher;
  }

  public static void haltProcess() {
    try {
      logFlusher.run();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
