package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Relates the log indexes of one partition to time. A record is created after all records with a
 * lower index.
 */
final class PartitionTimeline {
  final List<KeyHistory> keys = new ArrayList<>();
  final List<LockHistory> locks = new ArrayList<>();

  /** In index order. */
  final List<RecordBounds> records = new ArrayList<>();

  private final List<RecordBounds> earliestEnds = new ArrayList<>();

  /**
   * {@code event} shows that a record was created after {@code startNanos} and committed before
   * {@code endNanos}.
   */
  record RecordBounds(
      long index, String name, long startNanos, long endNanos, HistoryEvent event) {}

  void addRecord(long index, String name, long startNanos, long endNanos, HistoryEvent event) {
    records.add(new RecordBounds(index, name, startNanos, endNanos, event));
  }

  void completeIndex() {
    records.sort(Comparator.comparingLong(RecordBounds::index));
    for (RecordBounds bounds : records.reversed()) {
      earliestEnds.add(
          earliestEnds.isEmpty() || bounds.endNanos() < earliestEnds.getLast().endNanos()
              ? bounds
              : earliestEnds.getLast());
    }
    Collections.reverse(earliestEnds);
  }

  /**
   * Returns the bounds whose {@code endNanos} is the earliest time at which the known record {@code
   * index} provably existed.
   */
  RecordBounds getEarliestProof(long index) {
    return earliestEnds.get(SortedLists.countBelow(records, RecordBounds::index, index));
  }
}
