package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.Watch;
import io.tenure.verification.audit.Register.Claim;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks that each watch got a current state, and then the final feed's changes after that state.
 */
record WatchChecks(RecordedRun run, Findings findings) {
  void checkWatches() {
    run.listEvents(Watch.class).stream()
        .collect(Collectors.groupingBy(Watch::target))
        .forEach(
            (target, watches) -> {
              List<FeedEntry> history = target.selectChanges(run.finalFeed);
              watches.forEach(watch -> checkWatch(watch, history));
            });
  }

  private void checkWatch(Watch watch, List<FeedEntry> history) {
    List<FeedEntry> changes = watch.changes();
    int requiredCount =
        watch
            .target()
            .selectChanges(
                run.finalFeed.subList(0, Math.min(watch.awaitedFeedSize(), run.finalFeed.size())))
            .size();
    int firstIndex = changes.isEmpty() ? requiredCount : history.indexOf(changes.getFirst());
    boolean hasStarted = firstIndex >= 0 && watch.stateNanos() != Event.NEVER;
    findings.expect(Check.WATCH_STATE, hasStarted, "a state, and then a committed change", watch);
    if (!hasStarted) {
      return;
    }
    checkState(watch, history, firstIndex);
    boolean isEqual = true;
    for (int i = 0; isEqual && i < Math.max(changes.size(), requiredCount - firstIndex); i++) {
      Object expected = firstIndex + i < history.size() ? history.get(firstIndex + i) : "the end";
      Object actual = i < changes.size() ? changes.get(i) : "the end";
      isEqual = expected.equals(actual);
      findings.expect(
          Check.WATCH_CHANGES,
          isEqual,
          "the same change as in the final feed",
          watch.target(),
          expected,
          actual);
    }
  }

  private void checkState(Watch watch, List<FeedEntry> history, int firstIndex) {
    List<FeedEntry> earlierChanges = history.subList(0, firstIndex);
    List<Event.Row> expectedRows = FeedEntry.computeRows(earlierChanges);
    findings.expect(
        Check.WATCH_STATE,
        expectedRows.equals(watch.rows()),
        "the state before the first delivered change",
        expectedRows,
        watch);
    if (!expectedRows.equals(watch.rows())) {
      return; // An observation of a state that the watch never had would make correct calls fail.
    }
    Map<String, Long> statesByName =
        earlierChanges.stream()
            .collect(Collectors.groupingBy(FeedEntry::key, Collectors.counting()));
    for (String name : history.stream().map(FeedEntry::key).distinct().toList()) {
      // Only a later change tells one absence from another.
      boolean isAmbiguous =
          watch.changes().isEmpty()
              && expectedRows.stream().noneMatch(row -> row.key().equals(name));
      run.getRegister(name)
          .observations
          .add(
              new Register.Observation(
                  isAmbiguous ? Claim.VERSION_IS : Claim.STATE_IS,
                  isAmbiguous ? 0 : statesByName.getOrDefault(name, 0L),
                  watch.startNanos(),
                  watch.stateNanos(),
                  Check.WATCH_STATE,
                  watch));
    }
  }
}
