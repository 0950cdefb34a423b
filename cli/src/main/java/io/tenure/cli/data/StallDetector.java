package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import java.time.Duration;

/** Ends a copy that makes no progress. It counts only the time in the caller's polls. */
final class StallDetector {
  private final Duration timeout;
  private Duration stalledTime = Duration.ZERO;

  StallDetector(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns whether the polls since the last progress or stall have taken the timeout. */
  boolean recordPoll(boolean progressed, long pollStartNanos) {
    stalledTime =
        progressed ? Duration.ZERO : stalledTime.plusNanos(System.nanoTime() - pollStartNanos);
    boolean stalled = stalledTime.compareTo(timeout) >= 0;
    stalledTime = stalled ? Duration.ZERO : stalledTime;
    return stalled;
  }

  CommandException createException() {
    return new CommandException(
        ExitCodes.UNAVAILABLE,
        "no progress for %d ms; 'tenure status' shows unavailable partitions"
            .formatted(timeout.toMillis()));
  }
}
