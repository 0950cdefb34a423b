package io.tenure.bench.workload;

import java.time.Duration;

/** A group of feed readers with the same behavior. Zero disables each impairment. */
public final class ReaderSpec {
  public int count = 1;
  public Duration saveInterval = Duration.ofSeconds(1);

  /** A slow reader's limit in changes per second. */
  public double maxRate;

  /** A backlogged reader opens its stream this long after the load starts. */
  public Duration startDelay = Duration.ZERO;

  /** A stuck reader stops polling for {@link #pauseFor}, this long after the load starts. */
  public Duration pauseAt = Duration.ZERO;

  public Duration pauseFor = Duration.ZERO;

  /**
   * A crashing reader discards its unsaved state at this interval and resumes from its saved
   * cursor.
   */
  public Duration crashInterval = Duration.ZERO;

  public boolean isImpaired() {
    return maxRate > 0
        || startDelay.isPositive()
        || pauseFor.isPositive()
        || crashInterval.isPositive();
  }

  void validate(String path) {
    RangeChecks.checkNumber(path + "count", count, 0, 1000);
    RangeChecks.checkDuration(path + "save_interval", saveInterval, 1);
    RangeChecks.checkNumber(path + "max_rate", maxRate, 0, Workload.MAX_RATE);
    RangeChecks.checkDuration(path + "start_delay", startDelay, 0);
    RangeChecks.checkDuration(path + "pause_at", pauseAt, 0);
    RangeChecks.checkDuration(path + "pause_for", pauseFor, 0);
    RangeChecks.checkDuration(path + "crash_interval", crashInterval, 0);
  }
}
