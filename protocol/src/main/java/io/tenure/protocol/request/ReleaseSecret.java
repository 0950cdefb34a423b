package io.tenure.protocol.request;

import io.tenure.protocol.Limits;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a release comes from a lease's holder (R20). Tokens and lease ids cannot, because they
 * are public. Only its hash is stored, and its text form omits the value.
 */
public record ReleaseSecret(long value) {
  public static final ReleaseSecret NONE = new ReleaseSecret(0);

  /** The hash of {@link #NONE}, and of no other secret. */
  public static final long NO_HASH = 0;

  /** The text with which a caller asks for {@link #NONE}. */
  public static final String NONE_TEXT = "none";

  /** The feed carries a secret's hash, so a short one could be guessed. */
  private static final int MIN_TEXT_LENGTH = 16;

  private static final int MAX_TEXT_LENGTH = 256;

  /** Validates and converts a caller's {@code text}. An error names {@code parameterName}. */
  public static ReleaseSecret parseText(String parameterName, String text) {
    if (text.equals(NONE_TEXT)) {
      return NONE;
    }
    Limits.checkRange(parameterName + " length", text.length(), MIN_TEXT_LENGTH, MAX_TEXT_LENGTH);
    return fromText(text);
  }

  public static ReleaseSecret createRandom(RandomGenerator random) {
    return new ReleaseSecret(random.nextLong() | 1);
  }

  public static ReleaseSecret fromText(String text) {
    return new ReleaseSecret(ByteBuffer.wrap(Sha256.hashText(text)).getLong() | 1);
  }

  /** Returns the stored form, which {@code sha256} computes. */
  public long computeHash(MessageDigest sha256) {
    if (value == 0) {
      return NO_HASH;
    }
    ByteWriter input = new ByteWriter(Long.BYTES);
    input.writeLong(value);
    return new ByteReader(sha256.digest(input.getArray())).readLong() | 1;
  }

  void encode(ByteWriter writer) {
    writer.writeLong(value);
  }

  static ReleaseSecret decode(ByteReader reader) {
    return new ReleaseSecret(reader.readLong());
  }

  @Override
  public String toString() {
    return value == 0 ? "none" : "redacted";
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReleaseSecret that && value == that.value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }
}
