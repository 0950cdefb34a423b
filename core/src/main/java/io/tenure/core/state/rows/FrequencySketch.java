package io.tenure.core.state.rows;

/**
 * Estimates how often each key was used recently, also after its row has left the cache. It is a
 * count-min sketch whose four counters of four bits share one word, so an update reads one cache
 * line.
 */
final class FrequencySketch {
  private static final int COUNTER_COUNT = 4;
  private static final int MAX_COUNT = 15;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long HALVING_MASK = 0x7777777777777777L;

  /** One word is halved per this many updates, so that all counts age without a pause. */
  private static final int UPDATES_PER_HALVING = 4;

  private final long[] words;
  private long updateCount;

  /** {@code wordCount} should be about the number of rows that the cache holds. */
  FrequencySketch(int wordCount) {
    words = new long[wordCount];
  }

  int getWordCount() {
    return words.length;
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }

  /** Adds {@code useCount} uses of the key with {@code hash}, and returns its estimate. */
  int addUses(int hash, int useCount) {
    if (++updateCount % UPDATES_PER_HALVING == 0) {
      int agedIndex = (int) (updateCount / UPDATES_PER_HALVING % words.length);
      words[agedIndex] = (words[agedIndex] >>> 1) & HALVING_MASK;
    }
    long bits = hash * MULTIPLIER;
    int index = getWordIndex(bits);
    long word = words[index];
    int estimate = MAX_COUNT;
    for (int i = 0; i < COUNTER_COUNT; i++) {
      estimate = Math.min(estimate, (int) (word >>> getShift(bits, i)) & MAX_COUNT);
    }
    estimate = Math.min(MAX_COUNT, estimate + useCount);
    // Only the counters below the new estimate rise, which limits the error of other keys.
    for (int i = 0; i < COUNTER_COUNT; i++) {
      int shift = getShift(bits, i);
      word += Math.max(0, estimate - ((word >>> shift) & MAX_COUNT)) << shift;
    }
    words[index] = word;
    return estimate;
  }

  long prefetchWord(int hash) {
    return words[getWordIndex(hash * MULTIPLIER)];
  }

  private int getWordIndex(long bits) {
    return (int) (((bits >>> 32) * words.length) >>> 32);
  }

  /** Each quarter of a word has one of the key's counters. */
  private static int getShift(long bits, int counterIndex) {
    return 16 * counterIndex + 4 * ((int) (bits >>> (24 + 2 * counterIndex)) & 3);
  }
}
