package io.tenure.core.manager.placement;

import java.util.concurrent.TimeUnit;

/**
 * Flap damping as in RFC 2439: each incident adds one to a value that decays. One incident is free,
 * and a second within the half-life damps for at least as long.
 */
final class Penalty {
  private static final long DEFAULT_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double MAX_VALUE = 12;
  private static final double SUPPRESS_THRESHOLD = 1.5;
  private static final double REUSE_THRESHOLD = 0.75;

  /** Symptoms that follow each other within this time belong to one incident. */
  private static final long INCIDENT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final double halfLifeNanos;
  private double value;
  private long incidentNanos;
  private long lastSymptomNanos = -INCIDENT_GAP_NANOS;
  private long reuseNanos;

  Penalty() {
    this(DEFAULT_HALF_LIFE_NANOS);
  }

  Penalty(long halfLifeNanos) {
    this.halfLifeNanos = (double) halfLifeNanos;
  }

  /** Returns the penalty of a node that an earlier leader has suppressed. */
  static Penalty createDamped(long nowNanos) {
    Penalty penalty = new Penalty();
    penalty.lastSymptomNanos = nowNanos;
    penalty.setValue(SUPPRESS_THRESHOLD, true, nowNanos);
    return penalty;
  }

  /** Reports a symptom. A lasting one is reported again and again, and counts once. */
  void recordSymptom(long nowNanos) {
    if (nowNanos - lastSymptomNanos >= INCIDENT_GAP_NANOS) {
      double newValue = Math.min(MAX_VALUE, getValue(nowNanos) + 1);
      setValue(newValue, newValue > SUPPRESS_THRESHOLD || isDamped(nowNanos), nowNanos);
    }
    lastSymptomNanos = nowNanos;
  }

  double getValue(long nowNanos) {
    return value * Math.pow(0.5, (nowNanos - incidentNanos) / halfLifeNanos);
  }

  boolean isDamped(long nowNanos) {
    return nowNanos < reuseNanos;
  }

  /** Returns when the last incident, or the damping that it caused, ends. */
  long getEndNanos() {
    return Math.max(reuseNanos, lastSymptomNanos);
  }

  private void setValue(double newValue, boolean damped, long nowNanos) {
    value = newValue;
    incidentNanos = nowNanos;
    if (damped) {
      reuseNanos =
          nowNanos + (long) (halfLifeNanos * Math.log(value / REUSE_THRESHOLD) / Math.log(2));
    }
  }
}
