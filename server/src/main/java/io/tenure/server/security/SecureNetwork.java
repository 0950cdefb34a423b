package io.tenure.server.security;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.AuthenticatingNetwork;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import io.tenure.transport.NettyEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's network: mutual TLS on the connections that it opens, and TLS with authentication on
 * those that it accepts.
 */
final class SecureNetwork implements AuthenticatingNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(SecureNetwork.class);
  private static final int MAX_AUTHENTICATE_BYTES = 4096;
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECK_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MIN_CHECKS_PER_STEP = 64;
  private static final int MAX_CHECK_STEPS = 200;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_WARNINGS_PER_INTERVAL = 32;

  private final ServerSecurity security;
  private final EventLoop loop;
  private final Network tlsNetwork;
  private final Set<SecureConnection> openConnections = new HashSet<>();
  private final Set<String> recentWarnings = new HashSet<>();
  private long logIntervalStartNanos;

  SecureNetwork(ServerSecurity security, NettyEventLoop loop) {
    this.security = security;
    this.loop = loop;
    this.tlsNetwork = loop.createTlsNetwork(security.getTlsContexts(), this::findServerRejection);
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return connect(address, Authenticate.BY_CERTIFICATE, handler);
  }

  @Override
  public Connection connect(Address address, Authenticate credential, ConnectionHandler handler) {
    SecureConnection connection =
        new SecureConnection(
            tlsNetwork.connect(address, handler),
            security,
            openConnections,
            detail -> logWarning("Cannot connect to %s: %s".formatted(address, detail)));
    connection.setHandler(handler);
    connection.send(credential);
    return connection;
  }

  @Override
  public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    return tlsNetwork.listen(
        address,
        connection -> {
          connection.setMaxInboundFrameBytes(MAX_AUTHENTICATE_BYTES);
          return new ConnectionHandler() {
            @Override
            public void onFrame(int type, ByteReader body) {
              if (type != FrameTypes.AUTHENTICATE) {
                throw new MalformedDataException(
                    "first frame has type %d; expected type %d"
                        .formatted(type, FrameTypes.AUTHENTICATE));
              }
              admitConnection(connection, Authenticate.decode(body), acceptor);
            }

            @Override
            public void onClose(CloseReason reason, String detail) {
              if (reason == CloseReason.TLS_FAILURE) {
                AuditLog.recordRefusedCredential(connection.getPeerAddress(), detail);
              }
            }
          };
        });
  }

  void scheduleReload(Worker worker) {
    loop.schedule(
        RELOAD_INTERVAL_NANOS,
        () -> worker.run(security::reloadFiles, () -> closeOutdatedConnections(worker)));
  }

  private void closeOutdatedConnections(Worker worker) {
    checkConnections(List.copyOf(openConnections));
    scheduleReload(worker);
  }

  /** Works in steps, because the checks of thousands of connections would pause every call. */
  private void checkConnections(List<SecureConnection> connections) {
    int stepSize = Math.max(MIN_CHECKS_PER_STEP, connections.size() / MAX_CHECK_STEPS);
    for (int index = 0; index < connections.size(); index += stepSize) {
      List<SecureConnection> step =
          connections.subList(index, Math.min(index + stepSize, connections.size()));
      loop.schedule(
          index / stepSize * CHECK_STEP_NANOS,
          () -> step.forEach(SecureConnection::closeIfOutdated));
    }
  }

  private void admitConnection(
      Connection connection, Authenticate frame, Function<Connection, ConnectionHandler> acceptor) {
    String address = connection.getPeerAddress();
    try {
      PeerCredential credential = security.verifyCredential(connection.getPeerCertificate(), frame);
      Principal principal = security.authenticate(credential);
      SecureConnection admitted =
          new SecureConnection(
              connection,
              security,
              openConnections,
              detail ->
                  AuditLog.recordEvent(
                      AuditLog.Event.CREDENTIAL_REFUSED,
                      principal.getName(),
                      address,
                      "closed the connection: " + detail));
      admitted.setPeer(frame.token(), credential, principal);
      admitted.setMaxInboundFrameBytes(Connection.MAX_FRAME_BYTES);
      admitted.setHandler(acceptor.apply(admitted));
    } catch (AuthenticationException exception) {
      String reason = String.valueOf(exception.getMessage());
      AuditLog.recordRefusedCredential(address, reason);
      connection.send(new Refusal(ErrorCode.NOT_AUTHORIZED, reason));
      connection.close();
    }
  }

  private @Nullable String findServerRejection(X509Certificate certificate) {
    try {
      PeerCredential credential =
          security.verifyCredential(certificate, Authenticate.BY_CERTIFICATE);
      security.authenticate(credential);
      CertificateIdentity identity = Objects.requireNonNull(credential.certificate());
      return identity.kind() == CertificateKind.NODE || identity.kind() == CertificateKind.MANAGER
          ? null
          : "the server presented " + identity;
    } catch (AuthenticationException exception) {
      return exception.getMessage();
    }
  }

  private void logWarning(String message) {
    if (loop.getNanos() - logIntervalStartNanos > LOG_INTERVAL_NANOS) {
      logIntervalStartNanos = loop.getNanos();
      recentWarnings.clear();
    }
    if (recentWarnings.size() < MAX_WARNINGS_PER_INTERVAL && recentWarnings.add(message)) {
      LOG.warn("{}", message);
    }
  }
}
