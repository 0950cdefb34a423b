package io.tenure.gateway.forward;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchClose;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.NodeClock;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins a client's channel to a channel of a node connection. It never retries a frame, changes its
 * target or changes a deadline, so a gateway that is paused or killed is only a slow network.
 */
final class ForwardedChannel implements ConnectionHandler {
  /** Only a longer response is ever replaced by a refusal. */
  private static final int MAX_SMALL_FRAME_BYTES = 1 << 10;

  private final WorkerSession session;
  private final Forwarder forwarder;
  private final Channel downstream;
  private final NodeConnection node;
  private final Connection upstream;

  /** The watches that are shared, or wait for the node to accept the channel. */
  private Map<Integer, WatchMember> watchesByStreamId = Map.of();

  // The node's windows, and the limit on both that the client has been told of.
  private int readWindowBytes = Credit.INITIAL_WINDOW_BYTES;
  private int writeWindowBytes = Credit.INITIAL_WINDOW_BYTES;
  private int maxWindowBytes = ChannelWindow.UNLIMITED;

  private long lastRound;
  private boolean accepted;
  private boolean closed;

  ForwardedChannel(WorkerSession session, Channel downstream, NodeConnection node) {
    this.session = session;
    this.forwarder = session.forwarder;
    this.downstream = downstream;
    this.node = node;
    ChannelStart start = downstream.findStart();
    if (start == null) {
      this.upstream =
          node.openChannel(session.getCredential(), session.peerAddress, new NodeHandler());
    } else {
      Channel started =
          node.startChannel(
              start,
              session.getCredential(),
              session.callerId,
              session.peerAddress,
              new NodeHandler());
      downstream.setKeepListener(started::keepOpen);
      this.upstream = started;
      this.accepted = true;
    }
  }

  long getUpstreamBytes() {
    return upstream.getQueuedBytes();
  }

  /** Handles a frame of the client. */
  @Override
  public void onFrame(int type, ByteReader body) {
    node.probeIfDue();
    if (type == FrameTypes.MAP_REQUEST && accepted) {
      MapRequest request = MapRequest.decode(body);
      if (forwarder.getMaps().isNewer(request)) {
        forwarder.getMaps().addRequest(session, downstream, request);
        return;
      }
      upstream.send(request);
    } else if (type == FrameTypes.REQUEST) {
      forwardRequest(body);
    } else if (type == DISCARDED_FRAME) {
      refuseDiscardedFrame(body);
    } else if (!upstream.isWritable() && !session.canQueue(body.getRemaining())) {
      close(CloseReason.RESET, session.createRefusal("unsent frames").message());
    } else if (type == FrameTypes.WATCH_OPEN) {
      openWatch(WatchOpen.decode(body));
    } else if (type == FrameTypes.WATCH_CLOSE) {
      WatchClose frame = WatchClose.decode(body);
      removeWatch(frame.streamId());
      upstream.send(frame);
    } else {
      forwarder.getRawFrame().send(upstream, type, body);
    }
    if (upstream.getQueuedBytes() > 0) {
      session.addBackloggedChannel(this);
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    close(reason, detail);
  }

  void sendToNode(Message frame) {
    upstream.send(frame);
  }

  /** Sends a copy of a shared watch's frame. A client without memory resumes from its position. */
  void sendWatchFrame(Message frame, int byteCount) {
    if (session.canQueue(byteCount)) {
      downstream.send(frame);
      session.updateCharge();
    } else {
      close(CloseReason.RESET, session.createRefusal("unread changes").message());
    }
  }

  void removeWatch(int streamId) {
    WatchMember member = watchesByStreamId.isEmpty() ? null : watchesByStreamId.remove(streamId);
    if (member != null) {
      session.removeSharedWatch();
      member.stop();
    }
  }

  private void openWatch(WatchOpen open) {
    FeedSubscribe subscription = open.subscription();
    if (subscription == null
        || !WatchMember.canShare(subscription)
        || watchesByStreamId.containsKey(open.streamId())
        || !session.tryAddSharedWatch()) {
      upstream.send(open);
      return;
    }
    if (watchesByStreamId.isEmpty()) {
      watchesByStreamId = new LinkedHashMap<>(2);
    }
    WatchMember member = new WatchMember(this, open, subscription);
    watchesByStreamId.put(open.streamId(), member);
    if (accepted) {
      startWatch(member);
    }
  }

  private void startWatch(WatchMember member) {
    if (!closed) {
      member.start(forwarder.getWatches(), session.getCredential(), node);
    }
  }

  private void forwardRequest(ByteReader body) {
    forwarder.getCounters().increment(GatewayCounters.Event.REQUESTS);
    NodeClock clock = node.findClock();
    if (clock != null && !session.canQueue(body.getRemaining())) {
      refuseRequest(body, clock);
      return;
    }
    lastRound = node.getChannelWindow().recordRequest(lastRound, body.getRemaining());
    updateWindows();
    // For R21 the gateway is the caller. A node that forwards may freeze with the primary.
    Request.replaceClockRange(
        body,
        clock == null || forwarder.isInsideNode()
            ? ClockRange.NONE
            : clock.createRange(forwarder.getLoop().getNanos()));
    forwarder.getRawFrame().send(upstream, FrameTypes.REQUEST, body);
  }

  private void updateWindows() {
    int newMaxBytes = node.getChannelWindow().getWindowBytes();
    if (newMaxBytes != maxWindowBytes) {
      maxWindowBytes = newMaxBytes;
      downstream.send(new Credit(/* forWrites= */ false, Math.min(readWindowBytes, newMaxBytes)));
      downstream.send(new Credit(/* forWrites= */ true, Math.min(writeWindowBytes, newMaxBytes)));
    }
  }

  private void forwardCredit(Credit credit) {
    if (credit.forWrites()) {
      writeWindowBytes = credit.windowBytes();
    } else {
      readWindowBytes = credit.windowBytes();
    }
    downstream.send(new Credit(credit.forWrites(), Math.min(credit.windowBytes(), maxWindowBytes)));
  }

  private void refuseDiscardedFrame(ByteReader prefix) {
    NodeClock clock = node.findClock();
    if (prefix.readByte() == FrameTypes.REQUEST && clock != null) {
      refuseRequest(prefix, clock);
    } else {
      close(CloseReason.RESET, session.createRefusal("an incomplete frame").message());
    }
  }

  /** An old reading of the node's clock only shortens the client's deadlines. */
  private void refuseRequest(ByteReader encodedRequest, NodeClock clock) {
    downstream.send(
        Request.createResponse(
            encodedRequest, session.createRefusal("a request"), clock.getLatestSampleNanos()));
  }

  private void forwardToClient(int type, ByteReader body) {
    int byteCount = body.getRemaining();
    boolean isSmall = byteCount <= MAX_SMALL_FRAME_BYTES;
    // Small responses are bounded by the requests, which are not read from an unwritable client.
    if ((type == FrameTypes.RESPONSE && isSmall) || session.canQueue(byteCount)) {
      forwarder.getRawFrame().send(downstream, type, body);
    } else if (type == FrameTypes.RESPONSE) {
      downstream.send(refuseRead(Response.decode(body)));
    } else {
      close(CloseReason.RESET, session.createRefusal("unread frames").message());
    }
    session.updateCharge();
  }

  /** A write has taken effect, so its result is delivered whatever its size. */
  private Response refuseRead(Response response) {
    return isReadResult(response.result())
        ? new Response(
            response.sequence(),
            response.attempt(),
            session.createRefusal("an unread result"),
            response.clockNanos())
        : response;
  }

  /** A transaction that has changed nothing has index 0. */
  private static boolean isReadResult(Result result) {
    return switch (result) {
      case Result.Found _,
          Result.KeyPage _,
          Result.KeyPages _,
          Result.LockPage _,
          Result.LeaseStatus _ ->
          true;
      case Result.Written written -> written.index() == 0 && !written.readRows().isEmpty();
      default -> false;
    };
  }

  private void close(CloseReason reason, String detail) {
    if (!closed) {
      closed = true;
      List.copyOf(watchesByStreamId.keySet()).forEach(this::removeWatch);
      upstream.close();

      downstream.close(reason, detail);
      forwarder.getMaps().removeRequest(downstream);
      session.removeChannel(this, node.getNodeId());
    }
  }

  private final class NodeHandler implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.REFUSAL) {
        session.handleRefusal(Refusal.decode(body), ErrorCode.NOT_AUTHENTICATED, downstream);
      } else if (type == FrameTypes.CREDIT) {
        forwardCredit(Credit.decode(body));
      } else if (type != FrameTypes.RELAY_HINT) {
        // Relays save packets, which the shared connection already does without their extra hops.
        forwardToClient(type, body);
      }
      if (type == FrameTypes.WELCOME && !accepted) {
        accepted = true;
        updateWindows();
        List.copyOf(watchesByStreamId.values()).forEach(ForwardedChannel.this::startWatch);
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      close(reason, detail);
    }
  }
}
