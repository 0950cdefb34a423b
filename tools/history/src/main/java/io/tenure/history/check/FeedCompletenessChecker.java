package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.PartitionTimeline.RecordBounds;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Every reader that caught up has every acknowledged write, grant and release, and readers agree on
 * each partition's changes.
 */
final class FeedCompletenessChecker extends Checker {
  FeedCompletenessChecker() {
    super("P4", "feed completeness", "deliveries to readers that caught up");
  }

  /** {@code sequence} is the version of a write or the token of a lock change. */
  private record Effect(FeedChange.Kind kind, String name, long sequence, long valueId) {}

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    DigestComparison comparison = new DigestComparison(history);
    for (ReaderHistory reader : history.readers.values()) {
      if (reader.hasCaughtUp() && reader.hasChangeEvents()) {
        checkChanges(history, reader, report);
        comparison.compareDigests(reader, report);
      } else if (reader.hasCaughtUp()) {
        history
            .getTimelines()
            .forEach(
                (partition, timeline) -> checkDigestRange(reader, partition, timeline, report));
        report.addChecked(comparison.compareDigests(reader, report));
      }
    }
  }

  private static void checkChanges(
      IndexedHistory history, ReaderHistory reader, CheckReport report) {
    Set<Effect> delivered =
        reader.changes.stream().map(FeedCompletenessChecker::getEffect).collect(Collectors.toSet());
    BiConsumer<Effect, HistoryEvent> requireDelivery =
        (effect, call) -> {
          report.addChecked(1);
          if (!delivered.contains(effect)) {
            report.addViolation(
                "reader %d missed an acknowledged change of %s".formatted(reader.id, effect.name()),
                call);
          }
        };
    for (KeyHistory key : history.keys.values()) {
      for (KeyHistory.Write write : key.writes) {
        KeyCall call = write.call();
        if (call.outcome() == Outcome.OK
            && KeyHistory.isCertainChange(call)
            && reader.isCovering(key.name, call.startNanos(), call.endNanos())) {
          requireDelivery.accept(
              new Effect(
                  call.type() == KeyCall.Type.PUT ? FeedChange.Kind.PUT : FeedChange.Kind.DELETE,
                  key.name,
                  call.version(),
                  call.valueId()),
              call);
        }
      }
    }
    for (LockHistory lock : history.locks.values()) {
      for (LockCall call : lock.calls) {
        boolean isAcquire = call.type() == LockCall.Type.ACQUIRE;
        if (call.outcome() == Outcome.OK
            && (isAcquire || call.type() == LockCall.Type.RELEASE)
            && reader.isCovering(lock.name, call.startNanos(), call.endNanos())) {
          requireDelivery.accept(
              new Effect(
                  isAcquire ? FeedChange.Kind.LOCK_GRANT : FeedChange.Kind.LOCK_RELEASE,
                  lock.name,
                  call.token(),
                  0),
              call);
        }
      }
    }
  }

  private static Effect getEffect(FeedChange change) {
    // A release also succeeds if it arrives after the expiry.
    return new Effect(
        change.kind() == FeedChange.Kind.LOCK_EXPIRE ? FeedChange.Kind.LOCK_RELEASE : change.kind(),
        change.key(),
        change.kind().isKeyChange() ? change.index() : change.token(),
        change.valueId());
  }

  /**
   * Equal digests do not show a change that is missing before the first index or after the last.
   */
  private static void checkDigestRange(
      ReaderHistory reader, int partition, PartitionTimeline timeline, CheckReport report) {
    if (partition < 0) {
      return;
    }
    FeedDigest digest = reader.digests.get(partition);
    for (List<RecordBounds> records : List.of(timeline.records, timeline.records.reversed())) {
      records.stream()
          .filter(
              bounds -> reader.isCovering(bounds.name(), bounds.startNanos(), bounds.endNanos()))
          .findFirst()
          .filter(
              bounds ->
                  digest == null
                      || bounds.index() < digest.firstIndex()
                      || bounds.index() > digest.lastIndex())
          .ifPresent(
              bounds ->
                  report.addViolation(
                      "reader %d missed index %d of partition %d"
                          .formatted(reader.id, bounds.index(), partition),
                      bounds.event(),
                      digest));
    }
  }
}
