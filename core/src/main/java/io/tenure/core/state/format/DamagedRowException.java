package io.tenure.core.state.format;

import io.tenure.core.store.DataDamagedException;
import java.io.IOException;
import java.util.HexFormat;

/** One row fails its checksum. The rows around it are readable. */
public final class DamagedRowException extends DataDamagedException {
  private static final long serialVersionUID = 1;

  public final byte[] storeKey;

  public DamagedRowException(byte[] storeKey) {
    super(
        "the state row with key %s fails its checksum"
            .formatted(HexFormat.of().formatHex(storeKey)));
    this.storeKey = storeKey;
  }

  /** Describes a row that cannot be read at all. */
  public DamagedRowException(byte[] storeKey, IOException cause) {
    super(
        "the state row with key %s cannot be read: %s"
            .formatted(HexFormat.of().formatHex(storeKey), cause.getMessage()),
        cause);
    this.storeKey = storeKey;
  }
}
