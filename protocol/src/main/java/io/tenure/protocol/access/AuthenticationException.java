package io.tenure.protocol.access;

/**
 * A credential is missing, unknown, expired or revoked. The message holds no secret, and is meant
 * for the peer.
 */
public final class AuthenticationException extends Exception {
  private static final long serialVersionUID = 1;

  public AuthenticationException(String message) {
    super(message, null, false, false);
  }
}
