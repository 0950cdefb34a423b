package io.tenure.runtime;

/** Bytes from a connection, a file or a user do not follow their format. */
public class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
