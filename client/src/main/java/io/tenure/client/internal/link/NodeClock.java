package io.tenure.client.internal.link;

import io.tenure.protocol.Limits;

/** A lower bound of one node process's monotonic clock. */
final class NodeClock {
  private long nodeNanos;
  private long sampleNanos;

  /** Starts from a reading that the node took before local time {@code nowNanos}. */
  NodeClock(long nodeNanos, long nowNanos) {
    this.nodeNanos = nodeNanos;
    this.sampleNanos = nowNanos;
  }

  void addSample(long sampledNodeNanos, long nowNanos) {
    nodeNanos = Math.max(sampledNodeNanos, getLowerBound(nowNanos));
    sampleNanos = nowNanos;
  }

  /**
   * Returns a time that the node's clock has reached when the local clock shows {@code localNanos}.
   */
  long getLowerBound(long localNanos) {
    return nodeNanos + Limits.discountDrift(localNanos - sampleNanos);
  }
}
