package io.tenure.protocol.request;

import io.tenure.runtime.MalformedDataException;

/** A well-formed request has an operation or a condition that only a later version knows. */
public final class UnsupportedOperationTypeException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  UnsupportedOperationTypeException(String subject, int type) {
    super("%s type %d is not supported by this server's version".formatted(subject, type));
  }
}
