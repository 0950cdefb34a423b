package io.tenure.storage.valuelog;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locations that a group's changed rows had when a view was opened. It keeps their segments
 * from being deleted. The group's lock guards it.
 */
final class UndoTable {
  final RowGroup group;

  private final ValueLog log;
  private final long lastVisibleSequence;
  private final Set<Segment> referencedSegments = new HashSet<>();
  private @Nullable HashTable table;

  UndoTable(RowGroup group, ValueLog log) {
    this.group = group;
    this.log = log;
    this.lastVisibleSequence = log.getLastSequence();
  }

  long getLocation(KeyHash hash) {
    return table == null ? Location.NONE : table.getLocation(hash.high(), hash.low());
  }

  /** Keeps a row that is being replaced, unless it is known to be newer than the view. */
  void keepRow(long high, long low, long location) {
    Segment segment = log.getSegment(location);
    if (segment.sequence > lastVisibleSequence && !segment.relocated) {
      return;
    }
    if (table == null) {
      table = new HashTable(0);
    } else if (table.getLocation(high, low) != Location.NONE) {
      return;
    } else if (!table.hasCapacity(table.getEntryCount() + 1)) {
      HashTable previous = table;
      table = previous.copyTable(previous.getEntryCount() + 1);
      previous.freeMemory();
    }
    table.setLocation(high, low, location);
    if (referencedSegments.add(segment)) {
      segment.referenceCount.incrementAndGet();
    }
  }

  void releaseRecords() {
    referencedSegments.forEach(Segment::releaseReference);
    if (table != null) {
      table.freeMemory();
    }
  }
}
