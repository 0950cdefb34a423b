package io.tenure.bench.load;

import io.tenure.bench.measure.TimelineRow;

/** Follows a run. It is called on the thread that started the run. */
public interface ProgressListener {
  /**
   * Reports a step such as the preload: at its start, periodically, and once with {@code doneCount
   * == totalCount}.
   */
  default void onProgress(String step, long doneCount, long totalCount) {}

  /** Reports a second of load that has just ended. */
  default void onSecond(TimelineRow row) throws InterruptedException {}
}
