package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.SiteExchange;
import io.tenure.core.manager.proto.SiteExchangeReply;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's connection to the other site, through any of that site's nodes. It only carries
 * exchanges, whose loss, delay and repetition {@link SiteController} tolerates.
 */
final class SiteLink {
  /** Exceeds the time in which a node reports that it has no leader. */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private static final int MAX_PENDING_EXCHANGES = 16;

  interface Listener {
    void onReply(SiteExchange request, long sendNanos, SiteExchangeReply reply);
  }

  private record PendingExchange(SiteExchange request, long sendNanos) {}

  private final EventLoop loop;
  private final Network network;
  private final Listener listener;
  private final NavigableMap<Long, PendingExchange> exchangesBySequence = new TreeMap<>();
  private @Nullable Connection connection;
  private String endpoint = "";
  private int nextEndpointIndex;
  private long lastSequence;
  private String error = "";

  SiteLink(EventLoop loop, Network network, Listener listener) {
    this.loop = loop;
    this.network = network;
    this.listener = listener;
  }

  /** Returns why the last exchange failed, or the empty string. */
  String getError() {
    return error;
  }

  boolean isConnected() {
    return connection != null;
  }

  /** Sends {@code request} to one of the peer endpoints of {@code site}, which must have some. */
  void sendExchange(SiteRecord site, SiteExchange request) {
    if (!exchangesBySequence.isEmpty()
        && loop.getNanos() - exchangesBySequence.firstEntry().getValue().sendNanos()
            > REPLY_TIMEOUT_NANOS) {
      fail("no answer within %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(REPLY_TIMEOUT_NANOS)));
    }
    if (!site.getPeerEndpointsList().contains(endpoint)) {
      close();
    }
    if (connection == null) {
      nextEndpointIndex %= site.getPeerEndpointsCount();
      endpoint = site.getPeerEndpoints(nextEndpointIndex++);
      connection = network.connect(Address.parse(endpoint), new Handler());
      connection.send(new Hello(UUID.fromString(site.getClusterId()), Role.SITE, Member.NONE));
    }
    if (exchangesBySequence.size() < MAX_PENDING_EXCHANGES) {
      exchangesBySequence.put(++lastSequence, new PendingExchange(request, loop.getNanos()));
      connection.send(
          new AdminMessage(
              lastSequence,
              AdminRequest.newBuilder().setSiteExchange(request).build().toByteArray()));
    }
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    exchangesBySequence.clear();
  }

  private void fail(String reason) {
    error = "%s: %s".formatted(endpoint, reason);
    close();
  }

  private void handleReply(AdminMessage message) {
    PendingExchange exchange = exchangesBySequence.remove(message.sequence());
    AdminReply reply = ManagerMessages.parseMessage(AdminReply.parser(), message.payload());
    if (exchange == null || !reply.hasSiteExchange()) {
      fail(reply.hasError() ? reply.getError().getMessage() : "the reply belongs to no exchange");
    } else {
      error = "";
      listener.onReply(exchange.request(), exchange.sendNanos(), reply.getSiteExchange());
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      switch (type) {
        case FrameTypes.WELCOME -> {}
        case FrameTypes.REFUSAL -> fail(Refusal.decode(body).message());
        case FrameTypes.ADMIN -> handleReply(AdminMessage.decode(body));
        default ->
            throw new MalformedDataException(
                "frame type %d is not valid from the other site".formatted(type));
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      fail(detail);
    }
  }
}
