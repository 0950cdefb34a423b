package io.tenure.client;

/**
 * A gateway accepted the credential, but a node did not, as happens while a changed access file is
 * being distributed. Its code is {@code NOT_AUTHORIZED}.
 */
public final class NotAuthenticatedException extends RefusedException {
  private static final long serialVersionUID = 1;

  public NotAuthenticatedException(String message) {
    super(Code.NOT_AUTHORIZED, message);
  }
}
