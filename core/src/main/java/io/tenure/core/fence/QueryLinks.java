package io.tenure.core.fence;

import io.tenure.core.NodeContext;
import io.tenure.core.peer.Peers;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes grant queries. Those for a replication peer share its connection and packets. Links to the
 * neighbors in the {@link RelayGrid} stay open. Any other node gets a <i>shortcut</i> while it is
 * asked repeatedly, and is otherwise reached through a neighbor, so that no query waits for the
 * handshake of a shortcut. See journal/fence-check-in-one-round-trip.md.
 */
final class QueryLinks {
  /** No further shortcut opens while this many links exist. */
  private static final int MAX_LINK_COUNT = 256;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long NEVER = Long.MAX_VALUE;

  private final NodeContext context;
  private final Member self;
  private final ClusterMap map;
  private final Peers peers;
  private final RelayGrid grid;
  private final Consumer<ByteReader> answerListener;
  private final Map<Member, Link> linksByMember = new LinkedHashMap<>();

  /** When each member without a link was last asked through a neighbor. */
  private final Map<Member, Long> relayNanosByMember = new HashMap<>();

  /** Shortcuts open one at a time, because a handshake takes the event loop's time. */
  private @Nullable Link lastShortcut;

  private long tickNanos;
  private long nextReviewNanos;

  QueryLinks(
      NodeContext context,
      Member self,
      ClusterMap map,
      Peers peers,
      Consumer<ByteReader> answerListener) {
    this.peers = peers;
    this.context = context;
    this.self = self;
    this.map = map;
    this.grid = new RelayGrid(self.nodeId(), map);
    this.answerListener = answerListener;
    this.tickNanos = context.loop().getNanos();
  }

  /** Sends this node's own {@code query}, or returns false if its target has no usable route. */
  boolean sendQuery(GrantQuery query) {
    Member target = query.target();
    if (peers.trySendGrantQuery(target, query)) {
      return true;
    }
    Link link = linksByMember.get(target);
    if (link != null && link.established) {
      return link.sendQuery(query);
    }
    Member nextHop = grid.findNextHop(target);
    if (link == null && !nextHop.equals(target)) {
      openShortcutIfUseful(target);
    }
    return sendToMember(nextHop, query);
  }

  /** Like {@link #sendQuery}, but on a link to {@code member}, which is opened if necessary. */
  boolean sendToMember(Member member, GrantQuery query) {
    return peers.trySendGrantQuery(member, query)
        || (isRunning(member) && linksByMember.computeIfAbsent(member, Link::new).sendQuery(query));
  }

  void handleTick(long nowNanos) {
    tickNanos = nowNanos;
    if (nowNanos >= nextReviewNanos) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      List.copyOf(linksByMember.values()).forEach(Link::reviewLink);
      relayNanosByMember.values().removeIf(nanos -> nowNanos - nanos >= IDLE_TIMEOUT_NANOS);
    }
  }

  private void openShortcutIfUseful(Member target) {
    if (relayNanosByMember.put(target, tickNanos) != null
        && linksByMember.size() < MAX_LINK_COUNT
        && (lastShortcut == null || lastShortcut.established || !lastShortcut.connection.isOpen())
        && isRunning(target)) {
      lastShortcut = linksByMember.computeIfAbsent(target, Link::new);
    }
  }

  private boolean isRunning(Member member) {
    NodeInfo node = map.findNode(member.nodeId());
    return node != null && map.isRunning(member);
  }

  /** A failed link stays in the map until it may be opened again. */
  private final class Link implements ConnectionHandler {
    private final Member member;
    private final Connection connection;
    private boolean established;
    private long lastQueryNanos = tickNanos;
    private long awaitingSinceNanos = tickNanos;
    private long reconnectNanos = NEVER;

    Link(Member member) {
      this.member = member;
      connection =
          context.connectToNode(map.getNode(member.nodeId()), Role.GRANT_QUERY, self, this);
      connection.prioritizeInput();
    }

    boolean sendQuery(GrantQuery query) {
      if (!connection.isOpen() || !connection.isWritable()) {
        return false;
      }
      lastQueryNanos = tickNanos;
      awaitingSinceNanos = Math.min(awaitingSinceNanos, tickNanos);
      connection.send(query);
      return true;
    }

    void reviewLink() {
      boolean open = connection.isOpen();
      if (!isRunning(member)
          || tickNanos >= reconnectNanos
          || (open
              && tickNanos - lastQueryNanos >= IDLE_TIMEOUT_NANOS
              && !grid.isNeighbor(member.nodeId()))) {
        closeLink(0);
        linksByMember.remove(member);
      } else if (open && connection.getPhase() != Connection.Phase.ESTABLISHED) {
        awaitingSinceNanos = tickNanos; // The transport has its own timeouts.
      } else if (open && tickNanos - awaitingSinceNanos >= SILENCE_TIMEOUT_NANOS) {
        closeLink(tickNanos + RECONNECT_DELAY_NANOS);
      }
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      awaitingSinceNanos = NEVER;
      switch (type) {
        case FrameTypes.WELCOME -> established = true;
        case FrameTypes.GRANT_ANSWER -> answerListener.accept(body);
        // A build without this role refuses the hello as invalid, until it restarts.
        case FrameTypes.REFUSAL ->
            closeLink(
                Refusal.decode(body).code() == ErrorCode.INVALID_ARGUMENT
                    ? NEVER
                    : tickNanos + RECONNECT_DELAY_NANOS);
        default ->
            throw new MalformedDataException(
                "frame type %d is not a valid answer to a grant query".formatted(type));
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      closeLink(tickNanos + RECONNECT_DELAY_NANOS);
    }

    private void closeLink(long newReconnectNanos) {
      connection.close();
      established = false;
      reconnectNanos = newReconnectNanos;
    }
  }
}
