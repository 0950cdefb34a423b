package io.tenure.cli.backup;

import io.tenure.client.Change;
import io.tenure.client.system.Backups;
import io.tenure.protocol.Limits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a backup part.
 *
 * @param value null for a deletion
 * @param ttlMillis 0 without a TTL
 * @param origin one of {@link Origins}, or 0 in a backup of format version 1
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyChange(String key, byte @Nullable [] value, long ttlMillis, long origin) {
  private static final int NO_VALUE = -1;

  /** Leases end with their cluster, so a key that is attached to one is recorded as deleted. */
  static KeyChange fromChange(Change change) {
    boolean stored = change.kind() == Change.Kind.PUT && change.lease() == 0;
    return new KeyChange(
        change.key(),
        stored ? change.value() : null,
        change.ttl().orElse(Duration.ZERO).toMillis(),
        Backups.getOrigin(change));
  }

  /** Returns this change as of {@code elapsedMillis} later, when its key may have expired. */
  KeyChange reduceTtl(long elapsedMillis) {
    if (ttlMillis == 0 || elapsedMillis <= 0) {
      return this;
    }
    return elapsedMillis < ttlMillis
        ? new KeyChange(key, value, ttlMillis - elapsedMillis, origin)
        : new KeyChange(key, null, 0, origin);
  }

  static KeyChange readChange(DataInput input, int formatVersion) throws IOException {
    byte[] key = new byte[input.readUnsignedShort()];
    input.readFully(key);
    int valueLength = input.readInt();
    byte[] value = null;
    if (valueLength != NO_VALUE) {
      Limits.checkRange("value length in the backup", valueLength, 0, Limits.MAX_VALUE_BYTES);
      value = new byte[valueLength];
      input.readFully(value);
    }
    return new KeyChange(
        new String(key, StandardCharsets.UTF_8),
        value,
        value == null ? 0 : input.readLong(),
        value == null || formatVersion == 1 ? 0 : input.readLong());
  }

  void writeChange(DataOutput output) throws IOException {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    output.writeShort(keyBytes.length);
    output.write(keyBytes);
    output.writeInt(value == null ? NO_VALUE : value.length);
    if (value != null) {
      output.write(value);
      output.writeLong(ttlMillis);
      output.writeLong(origin);
    }
  }
}
