package io.tenure.runtime;

/**
 * Connects one caller to nodes over connections that it shares with the process's other callers.
 */
public interface ChannelProvider {
  /** Opens a channel with the caller's credential. {@code urgent} is true for its renewals. */
  Connection openChannel(int nodeId, Address address, boolean urgent, ConnectionHandler handler);

  /** Runs after the caller's last channel is closed. */
  void close();
}
