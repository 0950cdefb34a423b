package io.tenure.protocol.channel;

import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Connects one caller to nodes over connections that it shares with the process's other callers.
 */
public interface ChannelProvider {
  /** Opens a channel with the caller's credential. {@code urgent} is true for its renewals. */
  Connection openChannel(int nodeId, Address address, boolean urgent, ConnectionHandler handler);

  /** Like {@link #openChannel}, without a handshake. Returns null if one is needed. */
  default @Nullable StartedChannel tryStartChannel(
      int nodeId, Address address, boolean urgent, ConnectionHandler handler) {
    return null;
  }

  /** Runs after the caller's last channel is closed. */
  void close();
}
