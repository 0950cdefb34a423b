package io.tenure.history;

import io.tenure.history.HistoryEvent.FeedDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One reader's chained hash of each partition's changes. Not thread-safe. */
public final class FeedHashChains {
  private static final int FIRST_INDEX = 0;
  private static final int LAST_INDEX = 1;
  private static final int CHANGE_COUNT = 2;
  private static final int HASH = 3;
  private static final int FIELD_COUNT = 4;

  /** The fields of a partition are adjacent, so a change touches one cache line. */
  private long[] fields = new long[0];

  /**
   * Extends the chain of {@code partition} by a change whose content has the hash {@code
   * contentHash}.
   */
  public void addChange(int partition, long index, long contentHash) {
    int offset = partition * FIELD_COUNT;
    if (offset >= fields.length) {
      fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * Integer.highestOneBit(offset)));
    }
    if (fields[offset + CHANGE_COUNT]++ == 0) {
      fields[offset + FIRST_INDEX] = index;
    }
    fields[offset + LAST_INDEX] = index;
    fields[offset + HASH] =
        Fingerprints.extendHash(Fingerprints.extendHash(fields[offset + HASH], index), contentHash);
  }

  /** Returns the log index of the last change of {@code partition}, or 0 if there was none. */
  public long getLastIndex(int partition) {
    int offset = partition * FIELD_COUNT;
    return offset < fields.length ? fields[offset + LAST_INDEX] : 0;
  }

  public FeedHashChains copy() {
    FeedHashChains copy = new FeedHashChains();
    copy.fields = fields.clone();
    return copy;
  }

  /** Returns a digest for each partition that had a change, in partition order. */
  public List<FeedDigest> toDigests(int readerId) {
    List<FeedDigest> digests = new ArrayList<>();
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      if (fields[offset + CHANGE_COUNT] > 0) {
        digests.add(
            new FeedDigest(
                readerId,
                offset / FIELD_COUNT,
                fields[offset + FIRST_INDEX],
                fields[offset + LAST_INDEX],
                fields[offset + CHANGE_COUNT],
                fields[offset + HASH]));
      }
    }
    return digests;
  }
}
