package io.tenure.gateway.forward;

import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.channel.StartedChannel;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.request.NodeClock;
import io.tenure.runtime.Address;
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
      private long callerId;

      @Override
      public Connection openChannel(
          int nodeId, Address address, boolean urgent, ConnectionHandler handler) {
        NodeConnection node = nodes.getConnection(nodeId, address, urgent);
        ConnectionFilter channel =
            new ConnectionFilter(node.openChannel(getCredential(), callerAddress, handler)) {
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
      public @Nullable StartedChannel tryStartChannel(
          int nodeId, Address address, boolean urgent, ConnectionHandler handler) {
        NodeConnection node = nodes.getConnection(nodeId, address, urgent);
        Welcome welcome = node.findStartWelcome();
        NodeClock clock = node.findClock();
        if (welcome == null || clock == null) {
          return null;
        }
        ChannelStart start = new ChannelStart(welcome.sender(), welcome.features(), urgent);
        CallerCredential held = getCredential();
        Channel channel = node.startChannel(start, held, callerId, callerAddress, handler);
        channel.setSendListener(node::probeIfDue);
        return new StartedChannel(channel, start.target(), start.features(), clock.createCopy());
      }

      private CallerCredential getCredential() {
        if (credential == null) {
          credential = credentials.addLocalHolder(frame);
          callerId = nodes.createCallerId();
        }
        return credential;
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
