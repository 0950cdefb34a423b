package io.tenure.client.internal.link;

import io.tenure.runtime.ByteReader;

/** Receives what nodes push on the links that {@link NodeLink#sendStreamFrame} uses. */
public interface PushListener {
  /** Handles a frame whose type the link does not know. {@code body} is valid during the call. */
  void onPushFrame(NodeLink link, int type, ByteReader body);

  /**
   * Reports that the connection of a retained link has ended, and with it the node's state for that
   * connection.
   */
  void onDisconnect(NodeLink link);

  /** Reports that a primary or an address may have changed. */
  void onRoutesChanged();

  /** Reports, at each tick, that a retained link has failed or is silent. */
  void onSuspicion(NodeLink link);
}
