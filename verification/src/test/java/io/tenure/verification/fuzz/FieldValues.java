package io.tenure.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Draws the fields of frames and HTTP requests. Most are plausible, so that an extreme one gets
 * past the checks of the others.
 */
final class FieldValues {
  static final int PARTITION_COUNT = 4;

  /** The restricted principal has every permission on this prefix. */
  static final String OWN_PREFIX = "shop/";

  /** It has only the lock permission on the first, and none on the second. */
  static final List<String> UNREADABLE_PREFIXES = List.of("vault/", "bank/");

  static final String CONSUMER_NAME = "billing";

  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          -1L,
          -2L,
          127L,
          (long) PARTITION_COUNT,
          16_383L,
          16_384L,
          (1L << 31) - 1,
          1L << 31,
          1L << 32,
          1L << 49,
          (1L << 62) - 1,
          1L << 62,
          Long.MAX_VALUE / 1_000,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          Long.MIN_VALUE + 1);

  private static final List<String> EXTREME_TEXTS =
      List.of(
          "",
          "\0",
          "{",
          "{}",
          "%s%n",
          "\uFFFF",
          "\uD83D\uDE00",
          "../..",
          "\r\n",
          "*",
          Keys.INTERNAL_PREFIX,
          Keys.getConsumerPrefix(CONSUMER_NAME),
          Keys.getBaseCursorPrefix(CONSUMER_NAME));

  private static final List<Integer> EXTREME_LENGTHS =
      List.of(255, 257, Limits.MAX_KEY_BYTES, Limits.MAX_KEY_BYTES + 1, 70_000);

  private static final List<String> HASH_TAGS =
      IntStream.range(0, PARTITION_COUNT).mapToObj(FieldValues::findHashTag).toList();

  private final SplittableRandom random;

  /** The index of each partition's latest grant, which names a lease and a token. */
  private final AtomicLongArray grantIndexes = new AtomicLongArray(PARTITION_COUNT);

  private int partition;

  FieldValues(long seed) {
    random = new SplittableRandom(seed);
  }

  static String createKey(String prefix, int partition, String suffix) {
    return prefix + HASH_TAGS.get(partition) + suffix;
  }

  /** Thread-safe. */
  void recordLease(long leaseId) {
    grantIndexes.set(LeaseIds.getPartition(leaseId), LeaseIds.getIndex(leaseId));
  }

  /** Selects the partition of the next keys, leases and indexes. */
  void setPartition(int partition) {
    this.partition = partition;
  }

  int getPartition() {
    return partition;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  int drawInt(int bound) {
    return random.nextInt(bound);
  }

  long drawLong() {
    return random.nextLong();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(drawInt(elements.size()));
  }

  long drawExtremeNumber() {
    return drawElement(EXTREME_NUMBERS);
  }

  String drawExtremeText() {
    if (drawBoolean(0.5)) {
      return drawElement(EXTREME_TEXTS) + (drawBoolean(0.3) ? drawKey() : "");
    }
    String key = drawKey();
    return key + "x".repeat(drawElement(EXTREME_LENGTHS) - key.length());
  }

  String drawKey() {
    return createKey(
        drawBoolean(0.8) ? OWN_PREFIX : drawElement(UNREADABLE_PREFIXES),
        partition,
        drawElement(List.of("", "a", "b", "c")));
  }

  String drawPrefix() {
    String key = drawKey();
    return drawBoolean(0.7) ? key : key.substring(0, drawInt(key.length()));
  }

  long drawIndex() {
    return Math.max(0, grantIndexes.get(partition) - (drawBoolean(0.6) ? 0 : drawInt(8)));
  }

  long drawLeaseId() {
    return LeaseIds.createLeaseId(partition, Math.max(1, drawIndex()));
  }

  /** Returns {@code bytes} truncated, extended, or with one of its first bytes replaced. */
  byte[] corruptBytes(byte[] bytes, int maxOffset) {
    int offset = drawInt(Math.min(bytes.length, maxOffset) + 1);
    if (offset == bytes.length || drawBoolean(0.3)) {
      return Arrays.copyOf(bytes, offset == bytes.length ? offset + 1 + drawInt(20) : offset);
    }
    byte[] corrupted = bytes.clone();
    corrupted[offset] = drawElement(List.of(0, 1, 0x7F, 0x80, 0xFF, drawInt(256))).byteValue();
    return corrupted;
  }

  private static String findHashTag(int partition) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "{" + number + "}")
        .filter(tag -> Slots.getPartition(tag.getBytes(UTF_8), PARTITION_COUNT) == partition)
        .findFirst()
        .orElseThrow();
  }
}
