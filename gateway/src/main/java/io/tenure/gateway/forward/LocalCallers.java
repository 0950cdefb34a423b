package io.tenure.gateway.forward;

import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Address;
import io.tenure.runtime.ChannelProvider;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import io.tenure.runtime.Network;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls of callers inside this process, such as HTTP connections, on the same shared
 * node connections and credential bindings as a {@link Forwarder} uses for remote ones.
 */
public final class LocalCallers {
  private final NodeConnections nodes;
  private final CredentialTable credentials;

  /** {@code network} presents this process's own credential. */
  public LocalCallers(EventLoop loop, Network network) {
    this.nodes = new NodeConnections(loop, network, new GatewayCounters());
    this.credentials = new CredentialTable(loop, nodes);
  }

  /** Returns the channels of a new caller. Thread-safe; the result is used on the event loop. */
  public ChannelProvider createCaller(Authenticate frame, String callerAddress) {
    return new ChannelProvider() {
      private @Nullable CallerCredential credential;

      @Override
      public Connection openChannel(
          int nodeId, Address address, boolean urgent, ConnectionHandler handler) {
        if (credential == null) {
          credential = credentials.addLocalHolder(frame);
        }
        NodeConnection node = nodes.getConnection(nodeId, address, urgent);
        ConnectionFilter channel =
            new ConnectionFilter(node.openChannel(credential, callerAddress, handler)) {
              @Override
              public void send(Message message) {
                node.probeIfDue();
                super.send(message);
              }
            };
        channel.setHandler(handler);
        return channel;
      }

      @Override
      public void close() {
        if (credential != null) {
          credentials.removeLocalHolder(credential);
          credential = null;
        }
      }
    };
  }
}
