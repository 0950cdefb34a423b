package io.tenure.storage.log;

import java.io.IOException;

/** A partition's archived records up to {@link #lastIndex} cannot all be read. */
final class DamagedBlockException extends IOException {
  private static final long serialVersionUID = 1;

  final long location;
  final long lastIndex;

  DamagedBlockException(long location, long lastIndex, IOException cause) {
    super(cause.getMessage(), cause);
    this.location = location;
    this.lastIndex = lastIndex;
  }
}
