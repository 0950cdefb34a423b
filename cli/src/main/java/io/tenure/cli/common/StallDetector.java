package io.tenure.cli.common;

import java.time.Duration;

/** Ends a copy that makes no progress. It counts only the time in the caller's polls. */
public final class StallDetector {
  private final Duration timeout;
  private Duration stalledTime = Duration.ZERO;

  public StallDetector(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns whether the polls since the last progress or stall have taken the timeout. */
  public boolean recordPoll(boolean progressed, long pollStartNanos) {
    stalledTime =
        progressed ? Duration.ZERO : stalledTime.plusNanos(System.nanoTime() - pollStartNanos);
    boolean stalled = stalledTime.compareTo(timeout) >= 0;
    stalledTime = stalled ? Duration.ZERO : stalledTime;
    return stalled;
  }

  public CommandException createException() {
    return new CommandException(
        ExitCodes.UNAVAILABLE,
        "no progress for %d ms; 'tenure status' shows unavailable partitions"
            .formatted(timeout.toMillis()));
  }
}
