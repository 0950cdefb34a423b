package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedChange;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** After a restart, a reader gets again exactly what it had received since its saved cursor. */
final class FeedResumeChecker extends Checker {
  FeedResumeChecker() {
    super("P4", "feed resume", "restarts from a saved cursor");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    DigestComparison comparison = new DigestComparison(history);
    for (ReaderHistory reader : history.readers.values()) {
      if (reader.resumes.isEmpty()) {
        continue;
      }
      if (comparison.compareDigests(reader, report) > 0 || !reader.changes.isEmpty()) {
        report.addChecked(reader.resumes.size());
      }
      Map<Integer, List<Integer>> offsetsByPartition =
          IntStream.range(0, reader.changes.size())
              .boxed()
              .collect(Collectors.groupingBy(offset -> reader.changes.get(offset).partition()));
      for (ReaderHistory.Resume resume : reader.resumes) {
        resume.discarded().stream()
            .collect(Collectors.groupingBy(FeedChange::partition))
            .forEach(
                (partition, discarded) ->
                    checkRedelivery(
                        reader,
                        discarded,
                        SortedLists.getTail(
                            offsetsByPartition.getOrDefault(partition, List.of()),
                            offset -> offset,
                            resume.savedCount()),
                        report));
      }
    }
  }

  private static void checkRedelivery(
      ReaderHistory reader,
      List<FeedChange> discarded,
      List<Integer> laterOffsets,
      CheckReport report) {
    for (int i = 0; i < discarded.size(); i++) {
      FeedChange expected = discarded.get(i);
      FeedChange actual = i < laterOffsets.size() ? reader.changes.get(laterOffsets.get(i)) : null;
      if (actual == null
          ? expected.timeNanos() < reader.caughtUpNanos
          : !FeedOrderChecker.isSameChange(expected, actual)) {
        report.addViolation(
            "reader %d got different changes of partition %d from the same saved cursor"
                .formatted(reader.id, expected.partition()),
            expected,
            actual);
        return;
      }
    }
  }
}
