package io.tenure.core.store;

import java.util.ArrayList;
import java.util.List;

/**
 * The indexes that a run of consecutive records skips (R7). It converts between log indexes and
 * record counts. Almost every run skips none, and then no method does more than one comparison.
 */
public final class IndexGaps {
  /** The indexes strictly between two consecutive records. */
  private record Gap(long previousIndex, long nextIndex) {}

  private final List<Gap> gaps = new ArrayList<>(0);

  /** Notes that the record at {@code index} follows the one at {@code previousIndex}. */
  public void addRecord(long previousIndex, long index) {
    if (index != previousIndex + 1) {
      int offset = gaps.size();
      while (offset > 0 && gaps.get(offset - 1).nextIndex > index) {
        offset--;
      }
      gaps.add(offset, new Gap(previousIndex, index));
    }
  }

  /** Forgets the records at and above {@code fromIndex}. */
  public void removeFrom(long fromIndex) {
    while (!gaps.isEmpty() && gaps.getLast().nextIndex >= fromIndex) {
      gaps.removeLast();
    }
  }

  /** Forgets the records that cover an index up to {@code toIndex}. */
  public void removeThrough(long toIndex) {
    while (!gaps.isEmpty() && gaps.getFirst().previousIndex < toIndex) {
      gaps.removeFirst();
    }
  }

  /** Forgets the records that cover an index from {@code fromIndex} to {@code toIndex}. */
  public void removeRange(long fromIndex, long toIndex) {
    gaps.removeIf(gap -> gap.nextIndex >= fromIndex && gap.previousIndex < toIndex);
  }

  /** Returns how many indexes after {@code afterIndex}, up to {@code toIndex}, have no record. */
  public long countSkipped(long afterIndex, long toIndex) {
    long count = 0;
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      count +=
          Math.max(
              0, Math.min(toIndex, gap.nextIndex - 1) - Math.max(afterIndex, gap.previousIndex));
    }
    return count;
  }

  /**
   * Returns the offset of the record that covers {@code index}, in the run that follows {@code
   * afterIndex}.
   */
  public int toOffset(long afterIndex, long index) {
    return Math.toIntExact(index - 1 - afterIndex - countSkipped(afterIndex, index - 1));
  }

  /** Returns the index at which the first {@code count} records after {@code afterIndex} end. */
  public long toLastIndex(long afterIndex, int count) {
    long index = afterIndex + count;
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      if (gap.previousIndex >= afterIndex && gap.previousIndex < index) {
        index += gap.nextIndex - gap.previousIndex - 1;
      }
    }
    return index;
  }
}
