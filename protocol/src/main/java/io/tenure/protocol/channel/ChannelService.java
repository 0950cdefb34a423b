package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;

/**
 * A node's end of gateways' connections. Each channel goes through the node's ordinary handshake,
 * so the node sees one connection for each caller of a gateway.
 */
public final class ChannelService implements Acceptor.Service {
  private final EventLoop loop;
  private final Acceptor acceptor;

  public ChannelService(EventLoop loop, Acceptor acceptor) {
    this.loop = loop;
    this.acceptor = acceptor;
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    return new GatewaySession(connection);
  }

  private final class GatewaySession implements ConnectionHandler {
    private final Connection connection;
    private final Multiplexer multiplexer;

    GatewaySession(Connection connection) {
      if (connection instanceof Channel) {
        throw new MalformedDataException("a channel cannot carry channels");
      }
      this.connection = connection;
      this.multiplexer = new Multiplexer(loop, connection);
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (multiplexer.handleFrame(type, body)) {
        return;
      }
      switch (type) {
        case FrameTypes.CHANNEL_OPEN -> {
          Channel channel =
              multiplexer.acceptChannel(
                  ChannelOpen.decode(body),
                  Principal.getPeer(connection),
                  Multiplexer.MAX_CHANNELS);
          channel.setHandler(acceptor.startHandshake(channel));
        }
        case FrameTypes.CLOCK_PROBE ->
            connection.send(new ClockProbe(ClockProbe.decode(body).clientNanos(), loop.getNanos()));
        default ->
            throw new MalformedDataException(
                "frame type %d is not valid from a gateway".formatted(type));
      }
    }

    @Override
    public void onWritable() {
      multiplexer.handleWritable();
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      multiplexer.handleClose(reason, detail);
    }
  }
}
