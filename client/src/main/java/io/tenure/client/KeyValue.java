package io.tenure.client;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A key with its value, which belongs to the caller.
 *
 * @param version the log index of the key's last write
 * @param ttl the time that the key had left when it was read, if it has a TTL. {@link #equals}
 *     ignores it
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyValue(String key, byte[] value, long version, Optional<Duration> ttl) {
  public KeyValue(String key, byte[] value, long version) {
    this(key, value, version, Optional.empty());
  }

  /** Decodes the value as UTF-8. */
  public String valueAsString() {
    return new String(value, StandardCharsets.UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyValue entry
        && key.equals(entry.key)
        && version == entry.version
        && Arrays.equals(value, entry.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(key, version);
  }

  @Override
  public String toString() {
    return "KeyValue[key=%s, value=%d bytes, version=%d]".formatted(key, value.length, version);
  }
}
