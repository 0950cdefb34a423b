package io.tenure.client.internal.link;

import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.channel.NodeClocks;
import io.tenure.protocol.channel.NodeClocksRequest;
import io.tenure.protocol.channel.StartedChannel;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.request.NodeClock;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the links that exist only while they have calls or streams: those on channels,
 * where the gateway and the node need no handshake. See journal/calls-without-sessions.md.
 */
final class OnDemandLinks {
  /** A kept channel is closed after one to two such intervals without use. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A call this soon after a response keeps its channel, because more will probably follow. */
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With the gateway's own interval, this is well below the age at which a write needs a probe. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final NodeClockTable clocks = new NodeClockTable();
  private final Set<NodeLink> openLinks = new LinkedHashSet<>(0);
  private @Nullable ScheduledTask idleTimer;
  private long nextRefreshNanos;

  OnDemandLinks(EventLoop loop) {
    this.loop = loop;
  }

  static boolean isSupported(@Nullable Welcome peer) {
    return peer != null && (peer.features() & WireSupport.CHANNEL_START) != 0;
  }

  /** Returns null if {@code link} needs a handshake, or a connection to its gateway. */
  @Nullable StartedChannel tryStartChannel(
      NodeLink link, GatewayConnector connector, long nowNanos) {
    NodeClockTable.Entry entry = clocks.findEntry(link.getNodeId());
    if (entry == null) {
      return null;
    }
    Multiplexer multiplexer = connector.addUser(link, nowNanos);
    if (multiplexer == null) {
      return null;
    }
    Channel channel =
        multiplexer.startChannel(
            new ChannelStart(entry.node(), entry.features(), link.isUrgent()), link);
    return keepIfBusy(
        new StartedChannel(channel, entry.node(), entry.features(), entry.createClock()), nowNanos);
  }

  /** Returns null if {@code link} needs a handshake. */
  @Nullable StartedChannel tryStartChannel(NodeLink link, ChannelProvider provider, long nowNanos) {
    StartedChannel started =
        provider.tryStartChannel(link.getNodeId(), link.getAddress(), link.isUrgent(), link);
    return started == null ? null : keepIfBusy(started, nowNanos);
  }

  private StartedChannel keepIfBusy(StartedChannel started, long nowNanos) {
    NodeClockTable.Entry entry = clocks.findEntry(started.node().nodeId());
    if (entry != null
        && entry.fromResponse()
        && nowNanos - entry.receiveNanos() < BUSY_INTERVAL_NANOS) {
      started.channel().keepOpen();
    }
    return started;
  }

  /** Call it before each call, whose packet the request for new samples then shares. */
  void refreshClocksIfDue(Link gateway, long nowNanos) {
    if (nowNanos >= nextRefreshNanos && isSupported(gateway.getWelcome())) {
      nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
      gateway.sendFrame(new NodeClocksRequest());
    }
  }

  void addSamples(NodeClocks samples) {
    long nowNanos = loop.getNanos();
    nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
    clocks.addSamples(samples, nowNanos);
  }

  /** Keeps the latest sample of a link that ends. */
  void saveClock(Welcome node, NodeClock clock) {
    clocks.addEntry(
        new NodeClockTable.Entry(
            node.sender(),
            node.features(),
            clock.getLatestSampleNanos(),
            clock.getLatestReceiveNanos(),
            /* fromResponse= */ true));
  }

  void discardClock(int nodeId) {
    clocks.removeEntry(nodeId);
  }

  /** Releases {@code link} once it is idle, unless it is removed before. */
  void addLink(NodeLink link) {
    openLinks.add(link);
    scheduleIdleCheck();
  }

  void removeLink(NodeLink link) {
    openLinks.remove(link);
    if (openLinks.isEmpty() && idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
  }

  private void scheduleIdleCheck() {
    if (idleTimer == null && !openLinks.isEmpty()) {
      idleTimer = loop.schedule(IDLE_INTERVAL_NANOS, this::releaseIdleLinks);
    }
  }

  private void releaseIdleLinks() {
    idleTimer = null;
    long idleStartNanos = loop.getNanos() - IDLE_INTERVAL_NANOS;
    for (NodeLink link : List.copyOf(openLinks)) {
      if (link.isUnused() && link.isIdleSince(idleStartNanos)) {
        link.releaseChannel();
      }
    }
    scheduleIdleCheck();
  }
}
