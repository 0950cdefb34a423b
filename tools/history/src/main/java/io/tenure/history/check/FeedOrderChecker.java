package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A reader gets each partition's changes in log order, each once. */
final class FeedOrderChecker extends Checker {
  FeedOrderChecker() {
    super("P4", "feed order", "recorded changes");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    for (ReaderHistory reader : history.readers.values()) {
      report.addChecked(reader.changes.size());
      Map<Integer, List<FeedChange>> lastRecords = new HashMap<>();
      for (FeedChange change : reader.changes) {
        List<FeedChange> lastRecord =
            lastRecords.computeIfAbsent(change.partition(), _ -> new ArrayList<>());
        for (FeedChange previous : lastRecord) {
          if (change.index() < previous.index()
              || (change.kind() != FeedChange.Kind.OTHER && isSameChange(previous, change))) {
            report.addViolation(
                "reader %d received index %d of partition %d twice or out of order"
                    .formatted(reader.id, change.index(), change.partition()),
                previous,
                change);
            break;
          }
        }
        lastRecord.removeIf(previous -> previous.index() != change.index());
        lastRecord.add(change);
      }
    }
  }

  /** Compares two changes of one partition. */
  static boolean isSameChange(FeedChange first, FeedChange second) {
    return first.index() == second.index()
        && first.kind() == second.kind()
        && first.key().equals(second.key())
        && first.valueId() == second.valueId()
        && first.token() == second.token()
        && first.leaseId() == second.leaseId();
  }
}
