package io.tenure.core.state.format;

import io.tenure.core.store.UnreadableDataException;
import java.io.IOException;

/** A scan has visited the rows before a key's row, whose read has failed with an I/O error. */
public final class UnreadableRowException extends IOException {
  private static final long serialVersionUID = 1;

  public final byte[] storeKey;

  public UnreadableRowException(byte[] storeKey, UnreadableDataException cause) {
    super(cause.getMessage(), cause);
    this.storeKey = storeKey;
  }
}
