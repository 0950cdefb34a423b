package io.tenure.core.health;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.peer.PeerDelay;
import java.util.List;

/** Finds the peers whose acknowledgements take far longer than the others', whatever the cause. */
final class OutlierDetector {
  /** An outlier's delay exceeds this multiple of the other peers' median. */
  private static final int DELAY_FACTOR = 4;

  private OutlierDetector() {}

  /**
   * Returns the delay above which one of {@code delays} is an outlier. At most a tenth of them are,
   * so that a general overload evicts few nodes.
   *
   * @param ownSyncNanos this node's sync latency, or 0 if its journal is idle
   */
  static long computeThresholdNanos(List<PeerDelay> delays, long ownSyncNanos, long minDelayNanos) {
    if (delays.size() < 2) {
      return Long.MAX_VALUE;
    }
    long[] allNanos = delays.stream().mapToLong(PeerDelay::getAverageNanos).sorted().toArray();
    // An idle peer's delay lacks the sync, so it would make every busy one look slow.
    long[] syncingNanos =
        delays.stream()
            .filter(PeerDelay::isSyncing)
            .mapToLong(PeerDelay::getAverageNanos)
            .sorted()
            .toArray();
    long typicalNanos =
        Math.max(
            ownSyncNanos,
            getMedianWithoutSlowest(syncingNanos.length > 1 ? syncingNanos : allNanos));
    long slowestOtherNanos =
        allNanos[allNanos.length - 1 - ClusterSettings.getOutlierLimit(allNanos.length)];
    return Math.max(Math.max(minDelayNanos, DELAY_FACTOR * typicalNanos), slowestOtherNanos);
  }

  private static long getMedianWithoutSlowest(long[] sortedNanos) {
    return sortedNanos[(sortedNanos.length - 1) / 2];
  }
}
