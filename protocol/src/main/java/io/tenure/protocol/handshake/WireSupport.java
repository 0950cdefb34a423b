package io.tenure.protocol.handshake;

import org.jspecify.annotations.Nullable;

/**
 * The wire versions and the optional features that one end of a connection supports.
 *
 * @param features one bit for each group of optional frames; both ends need it
 */
public record WireSupport(int minVersion, int maxVersion, long features) {
  /** The feature of a server that accepts the heartbeats of a node's heartbeat thread. */
  public static final long THREAD_HEARTBEATS = 1L << 0;

  /** The feature of a node that accepts the commit indexes of many partitions in one frame. */
  public static final long COMMIT_NOTICES = 1L << 4;

  /** The feature of a node that replicates in both directions on one connection. */
  public static final long SHARED_CONNECTION = 1L << 5;

  /** The feature of a node that answers grant queries on its replication connections. */
  public static final long GRANT_QUERIES = 1L << 6;

  /** The feature of channels without a handshake, and of a gateway's samples of node clocks. */
  public static final long CHANNEL_START = 1L << 7;

  /** The feature of a node that hands caught-up feed subscriptions to a gateway. */
  public static final long FEED_HAND_OFF = 1L << 12;

  public static final WireSupport CURRENT =
      new WireSupport(
          2,
          2,
          THREAD_HEARTBEATS
              | COMMIT_NOTICES
              | SHARED_CONNECTION
              | GRANT_QUERIES
              | CHANNEL_START
              | FEED_HAND_OFF);

  /** Returns the highest version and the features that both ends support, or null. */
  public @Nullable WireSupport negotiateWith(WireSupport peer) {
    int version = Math.min(maxVersion, peer.maxVersion);
    return version < Math.max(minVersion, peer.minVersion)
        ? null
        : new WireSupport(version, version, features & peer.features);
  }

  String formatVersions() {
    return minVersion == maxVersion
        ? Integer.toString(maxVersion)
        : minVersion + " to " + maxVersion;
  }
}
