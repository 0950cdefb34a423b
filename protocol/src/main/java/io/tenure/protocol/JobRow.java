package io.tenure.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The internal keys that hold a job's state. Each is a prefix followed by the job's key, so it has
 * the job's hash tag. Of all feed readers only a backup gets them. See journal/job-attempts.md.
 */
public enum JobRow {
  /** Counts the job's claims. */
  ATTEMPTS('a'),
  /** Keeps the job from being claimed until this key's TTL ends. */
  DELAY('d');

  private static final String COMMON_PREFIX = Keys.INTERNAL_PREFIX + "job/";
  private static final byte[] COMMON_BYTES = COMMON_PREFIX.getBytes(StandardCharsets.UTF_8);

  /** By how much such a key is longer than its job's. */
  public static final int PREFIX_BYTES = COMMON_BYTES.length + 2;

  private final char letter;

  JobRow(char letter) {
    this.letter = letter;
  }

  public static byte[] getCommonPrefix() {
    return COMMON_BYTES.clone();
  }

  public static boolean isJobRow(byte[] key) {
    return isJobRow(key, 0, key.length);
  }

  public static boolean isJobRow(byte[] array, int keyOffset, int keyLength) {
    return keyLength > PREFIX_BYTES && Keys.hasPrefix(array, keyOffset, keyLength, COMMON_BYTES);
  }

  public static byte[] toJobKey(byte[] key) {
    return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
  }

  public boolean isKindOf(byte[] key) {
    return isJobRow(key) && key[COMMON_BYTES.length] == letter;
  }

  public byte[] createKey(byte[] jobKey) {
    return ByteBuffer.allocate(PREFIX_BYTES + jobKey.length)
        .put(COMMON_BYTES)
        .put((byte) letter)
        .put((byte) '/')
        .put(jobKey)
        .array();
  }
}
