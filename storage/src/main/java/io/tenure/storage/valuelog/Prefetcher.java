package io.tenure.storage.valuelog;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Loads the records of groups into the page cache, in the order of the files. */
final class Prefetcher {
  private static final int MAX_GAP_BYTES = 16 << 10;
  private static final int STEP_BYTES = 4 << 20;

  /** Bounds the heap memory for a very large partition. */
  private static final int MAX_GROUP_ROWS = 1 << 22;

  private final ValueLog log;
  private final Set<RowGroup> queuedGroups = ConcurrentHashMap.newKeySet();
  private long[] locations = {};
  private int rowCount;
  private int nextIndex;

  Prefetcher(ValueLog log) {
    this.log = log;
  }

  /** Any thread may call it. */
  void addGroup(RowGroup group) {
    // A node is the primary of about a third of its rows. If even those far exceed the page cache,
    // loading them would only displace the ones that are being read.
    if (log.getTotalBytes() / 6 <= log.options.pageCacheBytes()) {
      queuedGroups.add(group);
    }
  }

  /**
   * Starts a few MiB of reads, and returns false if there were none left. No segment may be deleted
   * meanwhile.
   */
  boolean runStep() {
    long byteCount = 0;
    while (byteCount < STEP_BYTES && (nextIndex < rowCount || loadNextGroup())) {
      long first = locations[nextIndex++];
      int offset = Location.getOffset(first);
      int endOffset = Location.getEndOffset(first);
      while (nextIndex < rowCount
          && endOffset - offset < STEP_BYTES
          && Location.getSegmentId(locations[nextIndex]) == Location.getSegmentId(first)
          && Location.getOffset(locations[nextIndex]) - endOffset <= MAX_GAP_BYTES) {
        endOffset = Location.getEndOffset(locations[nextIndex++]);
      }
      Segment segment = log.findSegment(first);
      if (segment != null) {
        segment.cache.prefetchRange(offset, endOffset - offset);
      }
      byteCount += Math.max(MAX_GAP_BYTES, endOffset - offset);
    }
    return byteCount > 0;
  }

  private boolean loadNextGroup() {
    nextIndex = 0;
    rowCount = 0;
    locations = new long[0];
    for (var groups = queuedGroups.iterator(); groups.hasNext(); ) {
      RowGroup group = groups.next();
      groups.remove();
      group.visitEntries((_, _, location) -> addLocation(location));
      if (rowCount > 0) {
        Arrays.sort(locations, 0, rowCount);
        return true;
      }
    }
    return false;
  }

  private void addLocation(long location) {
    if (rowCount < MAX_GROUP_ROWS) {
      if (rowCount == locations.length) {
        locations = Arrays.copyOf(locations, Math.max(1024, 2 * rowCount));
      }
      locations[rowCount++] = location;
    }
  }
}
