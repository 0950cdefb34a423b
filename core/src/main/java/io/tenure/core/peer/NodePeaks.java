package io.tenure.core.peer;

/**
 * The decaying peaks of a duration on the two nodes where it was longest. The second peak shows a
 * delay that is common to several nodes, because no single node can raise it.
 */
final class NodePeaks {
  private final double decayNanos;
  private int longestNodeId;
  private long longestNanos;
  private long secondNanos;

  NodePeaks(double decayNanos) {
    this.decayNanos = decayNanos;
  }

  void addSample(int nodeId, long sampleNanos) {
    if (nodeId != longestNodeId) {
      secondNanos = Math.max(secondNanos, Math.min(sampleNanos, longestNanos));
    }
    if (sampleNanos > longestNanos) {
      longestNodeId = nodeId;
      longestNanos = sampleNanos;
    }
  }

  void decayPeaks(long elapsedNanos) {
    double factor = Math.max(0, 1 - elapsedNanos / decayNanos);
    longestNanos = (long) (longestNanos * factor);
    secondNanos = (long) (secondNanos * factor);
  }

  long getSecondPeakNanos() {
    return secondNanos;
  }
}
