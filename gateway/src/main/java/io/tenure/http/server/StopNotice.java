package io.tenure.http.server;

import java.time.Duration;

/**
 * Decides how long a stopping server keeps accepting requests. Closing the listener resets the
 * connections that are just arriving, so it waits until its load balancer has noticed the failing
 * probe and sends none. Thread-safe.
 */
final class StopNotice {
  static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  /** By default, HAProxy removes a server within 6 s. */
  static final long MAX_NANOS = Duration.ofSeconds(7).toNanos();

  /** A server without a probe for this long is assumed to have no load balancer. */
  static final long MAX_PROBE_AGE_NANOS = Duration.ofSeconds(30).toNanos();

  private long lastProbeNanos;
  private long lastRequestNanos;

  StopNotice(long nowNanos) {
    lastProbeNanos = nowNanos - MAX_PROBE_AGE_NANOS;
    lastRequestNanos = nowNanos;
  }

  synchronized void recordRequest(boolean probe, long nowNanos) {
    if (probe) {
      lastProbeNanos = nowNanos;
    } else {
      lastRequestNanos = nowNanos;
    }
  }

  synchronized boolean hasEnded(long stopNanos, long nowNanos) {
    boolean balanced = stopNanos - lastProbeNanos < MAX_PROBE_AGE_NANOS;
    long elapsedNanos = nowNanos - stopNanos;
    return elapsedNanos >= MAX_NANOS
        || (elapsedNanos >= QUIET_NANOS
            && (!balanced || nowNanos - lastRequestNanos >= QUIET_NANOS));
  }
}
