package io.tenure.core.state.format;

import io.tenure.protocol.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key or lock name as a map key, ordered as unsigned bytes. */
public final class Key implements Comparable<Key> {
  public final byte[] bytes;

  public Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the lowest key that is at least {@code prefix} and above {@code startAfter}. */
  public static Key getPageStart(byte[] prefix, byte[] startAfter) {
    return new Key(
        Arrays.compareUnsigned(prefix, startAfter) > 0
            ? prefix
            : Arrays.copyOf(startAfter, startAfter.length + 1));
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return Keys.formatKey(bytes);
  }
}
