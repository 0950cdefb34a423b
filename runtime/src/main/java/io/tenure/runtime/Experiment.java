package io.tenure.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;

/**
 * Switches that change every 134 ms, in all processes of a machine at once, and counters for each
 * of those slots. bench/alternate reads the counters. Not for release.
 */
public final class Experiment {
  private static final int SLOT_SHIFT = 27;
  private static final int SLOT_COUNT = 4096;
  private static final int WORDS_PER_SLOT = 512;
  private static final String[] VARIANTS =
      System.getenv().getOrDefault("TENURE_VARIANTS", "-").split(" ");
  private static final long[][] VALUES = new long[VARIANTS.length][26];
  private static final LongBuffer COUNTERS = mapCounters();
  private static long[] current = VALUES[0];

  static {
    for (int i = 0; i < VARIANTS.length; i++) {
      for (String word : VARIANTS[i].split(",")) {
        if (!word.equals("-")) {
          VALUES[i][word.charAt(0) - 'a'] =
              word.length() == 1 ? 1 : Long.parseLong(word.substring(1));
        }
      }
    }
  }

  private Experiment() {}

  public static long get(char name) {
    return current[name - 'a'];
  }

  public static boolean is(char name) {
    return get(name) != 0;
  }

  public static void selectVariant(long nowNanos) {
    long[] values = VALUES[getVariant(nowNanos >> SLOT_SHIFT)];
    if (values != current) {
      current = values;
    }
  }

  /** Ignores the first eighth and the last sixteenth of a slot. */
  public static void addCount(long nanos, int index, long count) {
    long slot = nanos >> SLOT_SHIFT;
    long sixteenth = (nanos >> (SLOT_SHIFT - 4)) & 15;
    if (sixteenth >= 2 && sixteenth < 15) {
      int offset = (int) (slot % SLOT_COUNT) * WORDS_PER_SLOT;
      COUNTERS.put(offset, slot).put(offset + 1, getVariant(slot));
      COUNTERS.put(offset + 8 + index, COUNTERS.get(offset + 8 + index) + count);
    }
  }

  /** A histogram has 128 buckets, ten per doubling from 100 microseconds. */
  public static void addLatency(long startNanos, int histogram, long latencyNanos) {
    int bucket = (int) (10 * Math.log(latencyNanos / 1e5) / Math.log(2));
    addCount(startNanos, 8 + 128 * histogram + Math.max(0, Math.min(127, bucket)), 1);
  }

  private static int getVariant(long slot) {
    long round = slot / VARIANTS.length;
    return (int) ((slot + (round * 0x9E3779B97F4A7C15L >>> 40)) % VARIANTS.length);
  }

  private static LongBuffer mapCounters() {
    String directory = System.getenv("TENURE_COUNTERS");
    if (directory == null) {
      return LongBuffer.allocate(SLOT_COUNT * WORDS_PER_SLOT);
    }
    try (var file = new RandomAccessFile(directory + "/" + ProcessHandle.current().pid(), "rw")) {
      return file.getChannel()
          .map(FileChannel.MapMode.READ_WRITE, 0, 8L * SLOT_COUNT * WORDS_PER_SLOT)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
