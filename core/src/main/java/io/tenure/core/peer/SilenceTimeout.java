package io.tenure.core.peer;

import io.tenure.core.NodeSettings;

/**
 * How long a peer may be silent: the settings, unless the manager leader tolerates more because
 * most nodes have recently been delayed.
 */
public final class SilenceTimeout {
  private final NodeSettings settings;
  private long toleratedNanos;

  SilenceTimeout(NodeSettings settings) {
    this.settings = settings;
  }

  public void setToleratedNanos(long newToleratedNanos) {
    toleratedNanos = settings.adaptiveTimeouts ? newToleratedNanos : 0;
  }

  /** Returns how long a secondary may acknowledge nothing before that is reported as a stall. */
  public long getReplicaTimeoutNanos() {
    return Math.max(settings.replicaTimeout.toNanos(), toleratedNanos);
  }

  /** Returns how long a peer may send nothing before it is reported as a suspect. */
  public long getFailureTimeoutNanos() {
    return Math.max(settings.failureTimeout.toNanos(), 2 * toleratedNanos);
  }
}
