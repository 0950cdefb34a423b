package io.tenure.client.internal.link;

/** How soon silence on a link causes a probe, by what waits for it. */
public enum ProbePriority {
  /** A renewal, a lock wait, or every call of a gateway's client. Its probes need no token. */
  HIGH(1),

  /**
   * Only watches or feed streams depend on a gateway. Silence is then normal, so probes are as rare
   * as a move within a second allows. They need no token.
   */
  STREAM(2),

  /**
   * An ordinary call. Its age already starts a route watch, and a probe or a reconnect from every
   * client would overload a node that is merely slow.
   */
  NORMAL(4),

  /** A route watch. Every client may watch the secondaries that a hot partition's writes need. */
  LOW(16);

  /** The silence before a probe, in timeouts of the {@link DelayEstimator}. */
  final int probeTimeoutCount;

  ProbePriority(int probeTimeoutCount) {
    this.probeTimeoutCount = probeTimeoutCount;
  }

  /** Returns whether probes and reconnects need no token, and probes keep their interval. */
  boolean isFree() {
    return this == HIGH || this == STREAM;
  }

  /** Returns the ticks for which a probe may stay unanswered before the connection is closed. */
  int getDisconnectTicks() {
    return (int) (probeTimeoutCount * DelayEstimator.MAX_TIMEOUT_NANOS / DelayEstimator.TICK_NANOS);
  }
}
