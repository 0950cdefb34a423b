package io.tenure.bench.workload;

/**
 * When operations start: at Poisson arrivals ({@code rate}, open loop) or as others complete
 * ({@code inFlight}, closed loop).
 */
public abstract class ArrivalSpec {
  public double rate;
  public int inFlight;

  public boolean isActive() {
    return rate > 0 || inFlight > 0;
  }

  void validateArrivals(String path, double scale) {
    RangeChecks.checkNumber(path + "rate * scale", rate * scale, 0, Workload.MAX_RATE);
    RangeChecks.checkNumber(
        path + "in_flight * scale", inFlight * scale, 0, Workload.MAX_IN_FLIGHT);
    if (rate > 0 && inFlight > 0) {
      throw new IllegalArgumentException(
          "%srate and %sin_flight are both set; set rate for an open loop or in_flight for a closed loop"
              .formatted(path, path));
    }
  }
}
