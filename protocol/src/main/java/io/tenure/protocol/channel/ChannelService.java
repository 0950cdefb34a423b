package io.tenure.protocol.channel;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of gateways' connections. Each channel gets an ordinary session with its caller's
 * principal: after the node's handshake, or at once if it was started without one.
 */
public final class ChannelService implements Acceptor.Service {
  private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CREDENTIALS = 1 << 16;

  private final EventLoop loop;
  private final Acceptor acceptor;

  public ChannelService(EventLoop loop, Acceptor acceptor) {
    this.loop = loop;
    this.acceptor = acceptor;
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    if (connection instanceof Channel) {
      throw new MalformedDataException("a channel cannot carry channels");
    }
    return new GatewaySession(connection);
  }

  /** A caller's credential, and the principal with which its open channels run. */
  private static final class Binding {
    SecurePeer.CredentialCheck check;
    @Nullable Principal principal;
    String refusal = "";

    Binding(SecurePeer.CredentialCheck check) {
      this.check = check;
    }

    /** Returns whether the open channels have lost their principal or its permissions. */
    boolean recheck() {
      Principal previous = principal;
      try {
        principal = check.authenticate();
      } catch (AuthenticationException exception) {
        principal = null;
        refusal = String.valueOf(exception.getMessage());
      }
      return previous != null && !Objects.equals(previous, principal);
    }
  }

  private final class GatewaySession implements ConnectionHandler {
    private final Connection connection;
    private final Multiplexer multiplexer;
    private final Map<Integer, Binding> bindings = new HashMap<>();
    private boolean recheckScheduled;

    GatewaySession(Connection connection) {
      this.connection = connection;
      this.multiplexer = new Multiplexer(loop, connection);
      connection.prioritizeInput(); // It carries the calls of many clients.
      connection.countInputAsRequests();
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (multiplexer.handleFrame(type, body)) {
        return;
      }
      switch (type) {
        case FrameTypes.CHANNEL_OPEN -> acceptChannel(ChannelOpen.decode(body));
        case FrameTypes.CHANNEL_START -> startChannel(ChannelStart.decode(body));
        case FrameTypes.BIND_CREDENTIAL -> bindCredential(BindCredential.decode(body));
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
      bindings.clear();
      multiplexer.handleClose(reason, detail);
    }

    private void acceptChannel(ChannelOpen open) {
      Principal principal = Principal.getPeer(connection);
      String refusal = "";
      if (open.credentialIndex() != ChannelOpen.OWN_CREDENTIAL) {
        Binding binding = getBinding(open.credentialIndex());
        if (binding.recheck()) {
          closeChannels(Set.of(open.credentialIndex()));
        }
        principal = binding.principal;
        refusal = binding.refusal;
      }
      Channel channel =
          multiplexer.acceptChannel(
              open,
              Objects.requireNonNullElse(principal, Principal.ANONYMOUS),
              Multiplexer.MAX_CHANNELS);
      if (principal == null) {
        AuditLog.recordRefusedCredential(channel.getPeerAddress(), refusal);
        channel.send(new Refusal(ErrorCode.NOT_AUTHENTICATED, refusal));
        channel.close();
      } else {
        channel.setHandler(acceptor.startHandshake(channel));
      }
    }

    /** A call is as frequent as a start, so an accepted credential waits for its next recheck. */
    private void startChannel(ChannelStart start) {
      Principal principal = Principal.getPeer(connection);
      if (start.credentialIndex() != ChannelOpen.OWN_CREDENTIAL) {
        Binding binding = getBinding(start.credentialIndex());
        if (binding.principal == null) {
          binding.recheck();
        }
        principal = binding.principal;
      }
      boolean authenticated = principal != null;
      multiplexer.handleStart(
          start,
          Objects.requireNonNullElse(principal, Principal.ANONYMOUS),
          Multiplexer.MAX_CHANNELS,
          channel -> {
            ConnectionHandler session =
                authenticated
                    ? acceptor.startSession(channel, start.target(), start.features())
                    : null;
            if (session == null) {
              channel.rejectStart();
            } else {
              channel.setHandler(session);
              channel.setKeepListener(() -> loop.defer(() -> countSession(channel, session)));
            }
          });
    }

    /** A single call's session needs no limit but that of its caller's memory. */
    private void countSession(Channel channel, ConnectionHandler session) {
      Refusal refusal = channel.isOpen() ? acceptor.countSession(channel, session) : null;
      if (refusal != null) {
        channel.abort(CloseReason.RESET, refusal.message());
      }
    }

    private Binding getBinding(int credentialIndex) {
      Binding binding = bindings.get(credentialIndex);
      if (binding == null) {
        throw new MalformedDataException(
            "credential index %d is not bound".formatted(credentialIndex));
      }
      return binding;
    }

    private void bindCredential(BindCredential frame) {
      int index = frame.credentialIndex();
      if (!(connection instanceof SecurePeer peer) || index < 1 || index >= MAX_CREDENTIALS) {
        throw new MalformedDataException(
            "credential index is %d; expected 1 to %d, on a TLS connection"
                .formatted(index, MAX_CREDENTIALS - 1));
      }
      if (frame.credential().isEmpty()) {
        if (bindings.remove(index) != null) {
          closeChannels(Set.of(index));
        }
        return;
      }
      SecurePeer.CredentialCheck check = verifyCredential(peer, frame.credential());
      Binding binding = bindings.computeIfAbsent(index, unused -> new Binding(check));
      binding.check = check;
      scheduleRecheck();
    }

    private SecurePeer.CredentialCheck verifyCredential(SecurePeer peer, Authenticate credential) {
      try {
        return peer.verifyForwardedCredential(credential);
      } catch (AuthenticationException exception) {
        return () -> {
          throw exception;
        };
      }
    }

    private void scheduleRecheck() {
      if (!recheckScheduled && !bindings.isEmpty()) {
        recheckScheduled = true;
        loop.schedule(RECHECK_INTERVAL_NANOS, this::recheckBindings);
      }
    }

    private void recheckBindings() {
      recheckScheduled = false;
      Set<Integer> changedIndexes = new HashSet<>();
      bindings.forEach(
          (index, binding) -> {
            if (binding.recheck()) {
              changedIndexes.add(index);
            }
          });
      if (!changedIndexes.isEmpty()) {
        closeChannels(changedIndexes);
      }
      scheduleRecheck();
    }

    /** Sends no refusal: the caller opens another channel, and is judged then. */
    private void closeChannels(Set<Integer> credentialIndexes) {
      multiplexer.abortChannels(credentialIndexes, "the credential or its permissions changed");
    }
  }
}
