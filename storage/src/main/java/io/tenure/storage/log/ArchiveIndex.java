package io.tenure.storage.log;

import io.tenure.core.store.IndexGaps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's sparse index of the archive. It holds one extent per chain of blocks; the blocks
 * of a chain are linked backward on disk.
 *
 * <p>A later block overrides the indexes of an earlier one, so adding the blocks of all files in
 * order of file id rebuilds the index.
 *
 * <p>After the loss of a file, extents can precede the log's base. They serve peers, and are
 * retained again once the records between them and the base have been copied.
 */
final class ArchiveIndex {
  private static final int MAX_EXTENT_BLOCKS = 16;
  private static final int MAX_EXTENT_BYTES = 256 << 10;

  private final List<Extent> extents = new ArrayList<>();
  private final IndexGaps gaps = new IndexGaps();
  private final EpochRanges epochs = new EpochRanges();

  /**
   * The retained part of a chain of blocks.
   *
   * @param truncated whether records after {@code lastIndex} were removed, so that no block may
   *     continue the chain
   */
  record Extent(
      long firstIndex,
      long lastIndex,
      int firstFileId,
      long lastLocation,
      int blockCount,
      int rawBytes,
      boolean truncated) {
    private Extent(ArchiveBlock block) {
      this(
          block.firstIndex(),
          block.getLastIndex(),
          ArchiveBlock.toFileId(block.location()),
          block.location(),
          1,
          block.rawBytes(),
          false);
    }

    private boolean passesThrough(int fileId) {
      return firstFileId <= fileId && fileId <= ArchiveBlock.toFileId(lastLocation);
    }

    private Extent withRange(long newFirstIndex, long newLastIndex, boolean newTruncated) {
      return new Extent(
          newFirstIndex,
          newLastIndex,
          firstFileId,
          lastLocation,
          blockCount,
          rawBytes,
          newTruncated);
    }
  }

  IndexGaps getGaps() {
    return gaps;
  }

  EpochRanges getEpochs() {
    return epochs;
  }

  /** Adds the next block of a file. A prepended file's blocks come in descending order. */
  void addBlock(ArchiveBlock block, boolean prepended) {
    if (prepended) {
      prependBlock(block);
    } else {
      appendBlock(block);
    }
    gaps.addRecord(block.firstIndex() - 1, block.firstIndex() + block.skippedCount());
    epochs.setEpoch(block.firstIndex(), block.getLastIndex(), block.primaryEpoch());
  }

  private void appendBlock(ArchiveBlock block) {
    removeFrom(block.firstIndex());
    if (block.previousLocation() != ArchiveBlock.NO_LOCATION
        && block.previousLocation() == getChainLocation()
        && extents.getLast().lastIndex == block.firstIndex() - 1) {
      Extent last = extents.getLast();
      if (last.blockCount < MAX_EXTENT_BLOCKS && last.rawBytes < MAX_EXTENT_BYTES) {
        extents.set(
            extents.size() - 1,
            new Extent(
                last.firstIndex,
                block.getLastIndex(),
                last.firstFileId,
                block.location(),
                last.blockCount + 1,
                last.rawBytes + block.rawBytes(),
                false));
        return;
      }
    }
    extents.add(new Extent(block));
  }

  private void prependBlock(ArchiveBlock block) {
    removeRange(block.firstIndex(), block.getLastIndex());
    extents.add(countStartingBefore(block.firstIndex()), new Extent(block));
  }

  /** Returns the location to which the next appended block links. */
  long getChainLocation() {
    return extents.isEmpty() || extents.getLast().truncated
        ? ArchiveBlock.NO_LOCATION
        : extents.getLast().lastLocation;
  }

  void removeFrom(long fromIndex) {
    if (!extents.isEmpty() && extents.getLast().lastIndex >= fromIndex) {
      removeRange(fromIndex, extents.getLast().lastIndex);
      if (!extents.isEmpty()) {
        Extent last = extents.removeLast();
        extents.add(last.withRange(last.firstIndex, last.lastIndex, true));
      }
    }
  }

  void removeThrough(long toIndex) {
    removeRange(0, toIndex);
  }

  /** Removes the records up to {@code toIndex} whose epoch differs from {@code expected}. */
  void removeOtherEpochs(EpochRanges expected, long toIndex) {
    for (EpochRanges.Range range : epochs.listDifferences(expected)) {
      if (range.firstIndex() <= toIndex) {
        removeRange(range.firstIndex(), Math.min(range.lastIndex(), toIndex));
      }
    }
  }

  private void removeRange(long fromIndex, long toIndex) {
    gaps.removeRange(fromIndex, toIndex);
    epochs.setEpoch(fromIndex, toIndex, EpochRanges.NO_EPOCH);
    List<Extent> overlapping =
        extents.subList(
            countStartingBefore(fromIndex + 1) - (hasIndex(fromIndex) ? 1 : 0),
            countStartingBefore(toIndex + 1));
    if (overlapping.isEmpty()) {
      return;
    }
    Extent first = overlapping.getFirst();
    Extent last = overlapping.getLast();
    overlapping.clear();
    if (first.firstIndex < fromIndex) {
      overlapping.add(first.withRange(first.firstIndex, fromIndex - 1, true));
    }
    if (last.lastIndex > toIndex) {
      overlapping.add(last.withRange(toIndex + 1, last.lastIndex, last.truncated));
    }
  }

  /** Returns the lowest index that an extent holds, or {@link Long#MAX_VALUE}. */
  long getFirstIndex() {
    return extents.isEmpty() ? Long.MAX_VALUE : extents.getFirst().firstIndex;
  }

  /** Returns the highest index up to {@code maxIndex} that an extent holds, or 0. */
  long getLastIndex(long maxIndex) {
    int count = countStartingBefore(maxIndex + 1);
    return count == 0 ? 0 : Math.min(maxIndex, extents.get(count - 1).lastIndex);
  }

  boolean hasIndex(long index) {
    int count = countStartingBefore(index + 1);
    return count > 0 && extents.get(count - 1).lastIndex >= index;
  }

  /** Returns the extent that holds the retained {@code index}. */
  Extent getExtent(long index) {
    return extents.get(countStartingBefore(index + 1) - 1);
  }

  /**
   * Returns the last extent that starts no later than {@code block} and whose chain passes through
   * the block's file, or null.
   */
  @Nullable Extent findDependentExtent(ArchiveBlock block) {
    int fileId = ArchiveBlock.toFileId(block.location());
    for (Extent extent :
        extents.subList(0, countStartingBefore(block.firstIndex() + 1)).reversed()) {
      if (extent.passesThrough(fileId)) {
        return extent;
      }
    }
    return null;
  }

  /** Returns the highest index up to {@code lastIndex} that no extent holds. */
  long getLastMissingIndex(long lastIndex) {
    long index = lastIndex;
    for (Extent extent : extents.subList(0, countStartingBefore(lastIndex + 1)).reversed()) {
      if (extent.lastIndex < index) {
        break;
      }
      index = extent.firstIndex - 1;
    }
    return index;
  }

  private int countStartingBefore(long index) {
    int low = 0;
    int high = extents.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (extents.get(middle).firstIndex < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
