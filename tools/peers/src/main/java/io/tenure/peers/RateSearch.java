package io.tenure.peers;

import java.io.IOException;

/** Searches for the highest rate that meets a latency limit, to within an eighth of that rate. */
final class RateSearch {
  private static final int BISECTION_COUNT = 3;

  private RateSearch() {}

  /** Runs a load at a rate. */
  @FunctionalInterface
  interface Probe {
    boolean meetsLimits(double rate) throws IOException, InterruptedException;
  }

  /**
   * Doubles or halves {@code initialRate} until the outcome changes, then bisects. Returns 0 if no
   * rate down to {@code minRate} meets the limits.
   */
  static double findHighestRate(double initialRate, double minRate, Probe probe)
      throws IOException, InterruptedException {
    double passedRate = 0;
    double failedRate = 0;
    int bisectionCount = 0;
    double rate = Math.max(initialRate, minRate);
    while (rate >= minRate && bisectionCount <= BISECTION_COUNT) {
      if (probe.meetsLimits(rate)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate = failedRate == 0 ? 2 * passedRate : (passedRate + failedRate) / 2;
      if (passedRate > 0 && failedRate > 0) {
        bisectionCount++;
      }
    }
    return passedRate;
  }
}
