package io.tenure.client.internal.link;

import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.request.NodeClock;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;

/** Receives the events of one client's links. */
public interface LinkListener {
  /** Returns whether {@code call} may be sent now. Otherwise the call has left its link. */
  boolean tryAdmitAttempt(Call call, long nowNanos);

  /** Encodes the next attempt of {@code call}, which left the backlog. */
  Request createAttempt(Call call, NodeClock clock, long nowNanos);

  void onResponse(NodeLink link, Response response);

  /** Returns the version of the client's map if a node must confirm it before a write, or 0. */
  long findUnconfirmedMapVersion(long nowNanos);

  /** Reports that a node has sent its newer routes, or has none. */
  void onMapConfirmed(long nowNanos);

  void onMapUpdate(Link link, RouteUpdate update);

  void onRouteNotice(Link link, RouteNotice notice);

  void onRelayHint(RelayHint hint);

  /** Reports that no unanswered attempt on the link has reached its node. A disconnect follows. */
  void onAttemptsRejected(NodeLink link);

  /** Reports that the link has dropped its connection and its backlog. */
  void onDisconnect(Link link);

  /** Asks for ticks, because {@link NodeLinks#needsTicks} has become true. */
  void onTicksNeeded();
}
