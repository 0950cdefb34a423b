package io.tenure.core.store;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A read has failed with an I/O error. That is a bad sector or an outage of the device, so the data
 * may be intact. Unlike a {@link DataDamagedException}, it justifies deleting or overwriting only
 * what another replica has. Where that is not established, it stops the node's stores.
 */
public final class UnreadableDataException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;

  public UnreadableDataException(Path file, String message, Throwable cause) {
    super(message, cause);
    this.file = file;
  }

  public Path getFile() {
    return file;
  }
}
