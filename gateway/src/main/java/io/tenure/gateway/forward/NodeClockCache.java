package io.tenure.gateway.forward;

import io.tenure.protocol.channel.NodeClocks;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Supplies a gateway's clients with {@link NodeClocks}, whose cost is then independent of them. */
final class NodeClockCache {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final EventLoop loop;
  private final NodeConnections nodes;
  private final ClusterMap map;
  private @Nullable EncodedFrame frame;
  private long frameNanos;
  private long nextRefreshNanos;

  NodeClockCache(EventLoop loop, NodeConnections nodes, ClusterMap map) {
    this.loop = loop;
    this.nodes = nodes;
    this.map = map;
  }

  /** Returns a frame that was encoded at most a tick ago. */
  Message getFrame() {
    long nowNanos = loop.getNanos();
    if (frame == null || nowNanos - frameNanos >= NodeConnections.TICK_NANOS) {
      frameNanos = nowNanos;
      NodeClocks clocks =
          new NodeClocks(
              map.getNodes().stream()
                  .map(node -> nodes.getConnection(node, /* urgent= */ false).findSample(nowNanos))
                  .filter(Objects::nonNull)
                  .toList());
      frame = new EncodedFrame(clocks, new ByteWriter());
    }
    return frame;
  }

  /** Keeps both connections to each node open, and their samples recent. */
  void refreshIfDue() {
    long nowNanos = loop.getNanos();
    if (nowNanos >= nextRefreshNanos) {
      nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
      for (var node : map.getNodes()) {
        if (node.up()) {
          nodes.getConnection(node, /* urgent= */ false).refreshClock();
          nodes.getConnection(node, /* urgent= */ true).refreshClock();
        }
      }
    }
  }
}
