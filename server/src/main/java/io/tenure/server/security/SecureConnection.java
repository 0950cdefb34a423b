package io.tenure.server.security;

import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.SecurePeer;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * A TLS connection of a server, which stays open only while its peer's credential identifies the
 * same principal.
 */
final class SecureConnection extends ConnectionFilter implements SecurePeer {
  private final ServerSecurity security;
  private final Set<SecureConnection> openConnections;
  private final Consumer<String> tlsFailureListener;
  private final @Nullable X500Principal delegateSubject;
  private String token = "";

  // Null on an outbound connection until the first check after its handshake.
  private @Nullable PeerCredential credential;
  private @Nullable Principal principal;

  /** Wraps {@code connection}, and stays in {@code openConnections} until it is closed. */
  SecureConnection(
      Connection connection,
      ServerSecurity security,
      Set<SecureConnection> openConnections,
      Consumer<String> tlsFailureListener) {
    super(connection);
    this.security = security;
    this.openConnections = openConnections;
    this.tlsFailureListener = tlsFailureListener;
    this.delegateSubject = security.findDelegateSubject();
    openConnections.add(this);
  }

  void setPeer(String token, PeerCredential credential, Principal principal) {
    this.token = token;
    this.credential = credential;
    this.principal = principal;
  }

  /**
   * Sends no refusal: the peer connects again, possibly with a renewed certificate, and is judged
   * then.
   */
  void closeIfOutdated() {
    // A client signs for the subject of its handshake, and a node compares that of its own.
    if (token.isEmpty() && !Objects.equals(delegateSubject, security.findDelegateSubject())) {
      super.close();
      onClose(CloseReason.RESET, "the gateway's certificate has a new subject");
      return;
    }
    String reason;
    try {
      if (credential == null) {
        X509Certificate certificate = getPeerCertificate();
        if (certificate == null) {
          return;
        }
        credential = security.verifyCredential(certificate, Authenticate.BY_CERTIFICATE);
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
    super.close();
    onClose(CloseReason.TLS_FAILURE, reason);
  }

  @Override
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "only an accepted connection has a principal");
  }

  @Override
  public String getToken() {
    return token;
  }

  @Override
  public @Nullable Authenticate findForwardedCredential() {
    return security.findForwardedCredential(getPeerCertificate(), token);
  }

  @Override
  public void checkDelegation(Delegation delegation) throws AuthenticationException {
    security.checkOwnDelegation(Objects.requireNonNull(getPeerCertificate()), delegation);
  }

  @Override
  public CredentialCheck verifyForwardedCredential(Authenticate forwarded)
      throws AuthenticationException {
    PeerCredential verified = security.verifyCredential(getPeerCertificate(), forwarded);
    return () -> security.authenticate(verified);
  }

  @Override
  public void close() {
    openConnections.remove(this);
    super.close();
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    if (openConnections.remove(this)) {
      if (reason == CloseReason.TLS_FAILURE) {
        tlsFailureListener.accept(detail);
      }
      super.onClose(reason, detail);
    }
  }
}
