package io.tenure.server.security;

import io.tenure.protocol.access.AuthenticatedConnection;
import io.tenure.protocol.access.Principal;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A TLS connection of a server, which stays open only while its peer's credential identifies the
 * same principal.
 */
final class SecureConnection implements AuthenticatedConnection, ConnectionHandler {
  private final Connection connection;
  private final Set<SecureConnection> openConnections;
  private final Consumer<String> tlsFailureListener;
  private @Nullable ConnectionHandler handler;

  // Null on an outbound connection until the first check after its handshake.
  private @Nullable PeerCredential credential;
  private @Nullable Principal principal;

  /** Wraps {@code connection}, and stays in {@code openConnections} until it is closed. */
  SecureConnection(
      Connection connection,
      Set<SecureConnection> openConnections,
      Consumer<String> tlsFailureListener) {
    this.connection = connection;
    this.openConnections = openConnections;
    this.tlsFailureListener = tlsFailureListener;
    openConnections.add(this);
    connection.setHandler(this);
  }

  void setPeer(PeerCredential credential, Principal principal) {
    this.credential = credential;
    this.principal = principal;
  }

  /**
   * Sends no refusal: the peer connects again, possibly with a renewed certificate, and is judged
   * then.
   */
  void closeIfOutdated(ServerSecurity security) {
    String reason;
    try {
      if (credential == null) {
        X509Certificate certificate = connection.getPeerCertificate();
        if (certificate == null) {
          return;
        }
        credential = PeerCredential.create(certificate, "", "");
      }
      Principal current = security.authenticate(credential);
      if (principal == null || current.equals(principal)) {
        principal = current;
        return;
      }
      reason = "the principal's permissions changed";
    } catch (AuthenticationException exception) {
      reason = String.valueOf(exception.getMessage());
    }
    connection.close();
    onClose(CloseReason.TLS_FAILURE, reason);
  }

  @Override
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "only an accepted connection has a principal");
  }

  @Override
  public @Nullable X509Certificate getPeerCertificate() {
    return connection.getPeerCertificate();
  }

  @Override
  public void send(Message message) {
    connection.send(message);
  }

  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  @Override
  public void setReading(boolean reading) {
    connection.setReading(reading);
  }

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    connection.setMaxInboundFrameBytes(maxFrameBytes);
  }

  @Override
  public void prioritizeInput() {
    connection.prioritizeInput();
  }

  @Override
  public void offloadSocket() {
    connection.offloadSocket();
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void close() {
    openConnections.remove(this);
    connection.close();
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    Objects.requireNonNull(handler).onFrame(type, body);
  }

  @Override
  public void onWritable() {
    Objects.requireNonNull(handler).onWritable();
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    if (openConnections.remove(this)) {
      if (reason == CloseReason.TLS_FAILURE) {
        tlsFailureListener.accept(detail);
      }
      Objects.requireNonNull(handler).onClose(reason, detail);
    }
  }
}
