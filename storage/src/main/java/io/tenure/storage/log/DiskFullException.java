package io.tenure.storage.log;

import java.io.IOException;

/** A write found no space. Unlike a failed sync, it can be retried. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
