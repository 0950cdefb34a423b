package io.tenure.core.manager.link;

import io.tenure.core.heartbeat.Heartbeats;
import java.util.concurrent.TimeUnit;

/**
 * The intervals on which a node and the manager agree. They grow with the cluster, so that the
 * leader receives at most 1,000 periodic heartbeats per second.
 */
public final class LinkTiming {
  private static final long MIN_HEARTBEAT_INTERVAL_MILLIS = 100;
  private static final long TIMEOUT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private LinkTiming() {}

  public static long getHeartbeatIntervalNanos(int nodeCount) {
    return TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_HEARTBEAT_INTERVAL_MILLIS, nodeCount));
  }

  /** Returns the interval at which a busy node's heartbeat thread writes to the leader. */
  public static long getBusyIntervalNanos(int nodeCount) {
    return Math.max(Heartbeats.INTERVAL_NANOS, getHeartbeatIntervalNanos(nodeCount) / 4);
  }

  /** Returns how long a node may be silent before the leader considers it unlinked. */
  public static long getSilenceTimeoutNanos(int nodeCount) {
    return 2 * getHeartbeatIntervalNanos(nodeCount) + TIMEOUT_MARGIN_NANOS;
  }
}
