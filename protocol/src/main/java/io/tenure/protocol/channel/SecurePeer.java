package io.tenure.protocol.channel;

import io.tenure.protocol.access.AuthenticatedConnection;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Authenticate;
import org.jspecify.annotations.Nullable;

/** An accepted TLS connection, with what the two ends of a gateway need of its credential. */
public interface SecurePeer extends AuthenticatedConnection {
  /** Judges a credential by the access file and the time of each call. It is cheap. */
  interface CredentialCheck {
    Principal authenticate() throws AuthenticationException;
  }

  /** Returns the token that the peer presented, or the empty string. */
  String getToken();

  /** Returns what this process presents to nodes for the peer, or null if it needs a delegation. */
  @Nullable Authenticate findForwardedCredential();

  /** Throws unless the nodes would let this process act for the peer with {@code delegation}. */
  void checkDelegation(Delegation delegation) throws AuthenticationException;

  /** Verifies a caller's credential that the peer, a gateway, has passed on. */
  CredentialCheck verifyForwardedCredential(Authenticate credential) throws AuthenticationException;
}
