package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.request.RelayHint;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that many clients read, and selects a {@link GetRelay} for the excess of those
 * clients. A get on an otherwise idle connection costs three or four packets, so one such key can
 * saturate the network stack of its primary's machine. See journal/hot-keys.md.
 */
final class HotKeyDetector {
  private static final int WINDOWS_PER_SECOND = 10;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1) / WINDOWS_PER_SECOND;
  private static final int COUNTER_COUNT = 1024;

  /** More relays each take less load, but merge fewer gets. */
  private static final int RELAY_COUNT = 16;

  /** A prime above the node limit, so that its multiples reach every node id. */
  private static final long RELAY_ID_STRIDE = 1_000_003;

  private final NodeContext context;
  private final ClusterMap map;
  private final int nodeId;
  private final int[] getCountsByHash = new int[COUNTER_COUNT];
  private long windowEndNanos;

  HotKeyDetector(NodeContext context, ClusterMap map, int nodeId) {
    this.context = context;
    this.map = map;
    this.nodeId = nodeId;
  }

  /** Counts a get from an idle connection, and returns a hint if {@code key} is over its limit. */
  @Nullable RelayHint countGet(byte[] key) {
    long nowNanos = context.loop().getNanos();
    if (nowNanos >= windowEndNanos) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      Arrays.fill(getCountsByHash, 0);
    }
    int getCount = ++getCountsByHash[Math.floorMod(Arrays.hashCode(key), COUNTER_COUNT)];
    if (getCount <= context.settings().hotKeyGetsPerSecond / WINDOWS_PER_SECOND) {
      return null;
    }
    long relayNumber = 1L + context.loop().getRandom().nextInt(RELAY_COUNT);
    NodeInfo relay =
        map.findNode(Math.floorMod(nodeId + relayNumber * RELAY_ID_STRIDE, map.getNodes().size()));
    return relay != null && isUsableRelay(relay) ? new RelayHint(key, relay.id()) : null;
  }

  private boolean isUsableRelay(NodeInfo relay) {
    return relay.up()
        && relay.lifecycle() == NodeInfo.Lifecycle.ACTIVE
        && !relay.host().equals(map.getNode(nodeId).host());
  }
}
