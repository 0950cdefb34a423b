package io.tenure.core.manager.classifier;

import java.util.concurrent.TimeUnit;

/**
 * Flap damping as in RFC 2439: each incident adds one to a value that decays. One incident is free,
 * and a second within the half-life damps for at least as long.
 */
public final class Penalty {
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

  public Penalty() {
    this(DEFAULT_HALF_LIFE_NANOS);
  }

  public Penalty(long halfLifeNanos) {
    this.halfLifeNanos = (double) halfLifeNanos;
  }

  /** Reports a symptom. A lasting one is reported again and again, and counts once. */
  public void recordSymptom(long nowNanos) {
    if (nowNanos - lastSymptomNanos >= INCIDENT_GAP_NANOS) {
      double newValue = Math.min(MAX_VALUE, getValue(nowNanos) + 1);
      setValue(newValue, newValue > SUPPRESS_THRESHOLD || isDamped(nowNanos), nowNanos);
    }
    lastSymptomNanos = nowNanos;
  }

  public double getValue(long nowNanos) {
    return value * Math.pow(0.5, (nowNanos - incidentNanos) / halfLifeNanos);
  }

  public boolean isDamped(long nowNanos) {
    return nowNanos < reuseNanos;
  }

  /** Returns when the last incident, or the damping that it caused, ends. */
  public long getEndNanos() {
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
