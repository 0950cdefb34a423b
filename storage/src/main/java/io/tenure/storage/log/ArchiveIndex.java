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
 */
final class ArchiveIndex {
  private static final int MAX_EXTENT_BLOCKS = 16;
  private static final int MAX_EXTENT_BYTES = 256 << 10;

  private final List<Extent> extents = new ArrayList<>();
  private final IndexGaps gaps = new IndexGaps();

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

  void appendBlock(ArchiveBlock block) {
    removeFrom(block.firstIndex());
    addGap(block);
    if (block.previousLocation() != ArchiveBlock.NO_LOCATION
        && block.previousLocation() == getChainLocation()) {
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

  void prependBlock(ArchiveBlock block) {
    removeThrough(block.getLastIndex());
    extents.addFirst(new Extent(block));
    addGap(block);
  }

  private void addGap(ArchiveBlock block) {
    gaps.addRecord(block.firstIndex() - 1, block.firstIndex() + block.skippedCount());
  }

  /** Returns the location to which the next appended block links. */
  long getChainLocation() {
    return extents.isEmpty() || extents.getLast().truncated
        ? ArchiveBlock.NO_LOCATION
        : extents.getLast().lastLocation;
  }

  void removeFrom(long fromIndex) {
    if (extents.isEmpty() || extents.getLast().lastIndex < fromIndex) {
      return;
    }
    gaps.removeFrom(fromIndex);
    extents.subList(countStartingBefore(fromIndex), extents.size()).clear();
    if (!extents.isEmpty()) {
      Extent last = extents.removeLast();
      extents.add(last.withRange(last.firstIndex, Math.min(last.lastIndex, fromIndex - 1), true));
    }
  }

  void removeThrough(long toIndex) {
    gaps.removeThrough(toIndex);
    int count = countStartingBefore(toIndex + 1);
    if (count > 0 && extents.get(count - 1).lastIndex > toIndex) {
      Extent first = extents.get(--count);
      extents.set(count, first.withRange(toIndex + 1, first.lastIndex, first.truncated));
    }
    extents.subList(0, count).clear();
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

  /** Returns the last index of the last extent whose chain passes through {@code fileId}, or 0. */
  long getLastDependentIndex(int fileId) {
    for (Extent extent : extents.reversed()) {
      if (extent.passesThrough(fileId)) {
        return extent.lastIndex;
      }
    }
    return 0;
  }

  /** Returns the highest index up to {@code lastIndex} that no extent holds. */
  long getLastMissingIndex(long lastIndex) {
    long index = lastIndex;
    for (Extent extent : extents.reversed()) {
      if (extent.lastIndex != index) {
        break;
      }
      index = extent.firstIndex - 1;
    }
    return index;
  }

  /**
   * Returns whether the extents hold exactly the records after {@code baseIndex} up to {@code
   * lastIndex}.
   */
  boolean coversRange(long baseIndex, long lastIndex) {
    long previousIndex = baseIndex;
    for (Extent extent : extents) {
      if (extent.firstIndex != previousIndex + 1) {
        return false;
      }
      previousIndex = extent.lastIndex;
    }
    return previousIndex == lastIndex;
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
