package io.tenure.core.manager.health;

/** The health of a partition or a cluster, from best to worst. */
public enum HealthState {
  HEALTHY,
  /** Serving, but with less fault tolerance than configured. */
  DEGRADED,
  /** The manager leader hears no replica, so it cannot tell an outage from its own isolation. */
  UNKNOWN,
  UNAVAILABLE
}
