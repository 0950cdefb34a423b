package io.tenure.history.check;

import static io.tenure.history.HistoryEvent.ABSENT;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The calls and feed changes of one key. */
final class KeyHistory {
  final String name;

  /** In order of start time. */
  final List<KeyCall> calls = new ArrayList<>();

  /** In log order, each once however many readers received it. */
  final List<FeedChange> changes = new ArrayList<>();

  /** The calls that are known to have taken effect, in version order. */
  final List<Write> writes = new ArrayList<>();

  /** The writes with an unknown outcome that are not among {@link #writes}. */
  final List<KeyCall> unresolvedWrites = new ArrayList<>();

  /**
   * An acknowledged write, or a put with an unknown outcome whose value was observed at {@code
   * version}.
   */
  record Write(long version, KeyCall call) {}

  KeyHistory(String name) {
    this.name = name;
  }

  static boolean isWrite(KeyCall call) {
    return call.type() == KeyCall.Type.PUT || call.type() == KeyCall.Type.DELETE;
  }

  /** Returns whether the value that {@code call} wrote can disappear without a delete call. */
  static boolean isExpirable(KeyCall call) {
    return call.ttlMillis() != 0 || call.leaseId() != 0;
  }

  void completeIndex(PartitionTimeline timeline) {
    calls.sort(Comparator.comparingLong(KeyCall::startNanos));
    record ChangeId(long index, FeedChange.Kind kind, long valueId) {}
    Set<ChangeId> changeIds = new HashSet<>();
    changes.removeIf(
        change -> !changeIds.add(new ChangeId(change.index(), change.kind(), change.valueId())));
    changes.sort(Comparator.comparingLong(FeedChange::index));
    timeline.keys.add(this);
    for (KeyCall call : calls) {
      if (isWrite(call) && call.outcome() == Outcome.UNKNOWN) {
        unresolvedWrites.add(call);
      } else if (isWrite(call) && call.version() != ABSENT) {
        writes.add(new Write(call.version(), call));
        if (isCertainChange(call)) {
          timeline.addRecord(call.version(), name, call.startNanos(), call.endNanos(), call);
        }
      }
    }
    if (!unresolvedWrites.isEmpty()) {
      resolveUnknownPuts(timeline);
    }
    writes.sort(
        Comparator.comparingLong(Write::version)
            .thenComparing(write -> !isCertainChange(write.call())));
  }

  /** Returns false for a transaction's delete, which has a version even if it found no key. */
  static boolean isCertainChange(KeyCall write) {
    return write.type() == KeyCall.Type.PUT || write.transactionId() == 0;
  }

  /**
   * Returns, for each value id, the versions at which a reply or the feed showed it, each with one
   * such event.
   */
  Map<Long, NavigableMap<Long, HistoryEvent>> collectObservations() {
    Map<Long, NavigableMap<Long, HistoryEvent>> observations = new HashMap<>();
    for (KeyCall call : calls) {
      if (call.outcome() == Outcome.OK && call.valueId() != ABSENT) {
        observations
            .computeIfAbsent(call.valueId(), _ -> new TreeMap<>())
            .putIfAbsent(call.version(), call);
      }
    }
    for (FeedChange change : changes) {
      if (change.kind() == FeedChange.Kind.PUT) {
        observations
            .computeIfAbsent(change.valueId(), _ -> new TreeMap<>())
            .putIfAbsent(change.index(), change);
      }
    }
    return observations;
  }

  boolean hasWrite(long version) {
    List<Write> tail = SortedLists.getTail(writes, Write::version, version);
    return !tail.isEmpty() && tail.getFirst().version() == version;
  }

  /** Returns the last write with a version below {@code version}. */
  @Nullable Write findPreviousWrite(long version) {
    int count = SortedLists.countBelow(writes, Write::version, version);
    return count == 0 ? null : writes.get(count - 1);
  }

  /**
   * Returns the deletions in the feed beyond those that acknowledged calls, unknown calls and
   * released leases explain.
   */
  List<FeedChange> listExcessDeletes() {
    return changes.stream()
        .filter(change -> change.kind() == FeedChange.Kind.DELETE && !hasWrite(change.index()))
        .filter(change -> !followsLeasedPut(change))
        .skip(
            unresolvedWrites.stream()
                .filter(call -> call.type() == KeyCall.Type.DELETE || call.leaseId() != 0)
                .count())
        .toList();
  }

  private boolean followsLeasedPut(FeedChange change) {
    Write write = findPreviousWrite(change.index());
    return write != null && write.call().leaseId() != 0;
  }

  private void resolveUnknownPuts(PartitionTimeline timeline) {
    Map<Long, NavigableMap<Long, HistoryEvent>> observations = collectObservations();
    Set<Long> assignedVersions =
        writes.stream()
            .filter(write -> isCertainChange(write.call()))
            .map(Write::version)
            .collect(Collectors.toCollection(HashSet::new));
    for (Iterator<KeyCall> iterator = unresolvedWrites.iterator(); iterator.hasNext(); ) {
      KeyCall call = iterator.next();
      for (Map.Entry<Long, HistoryEvent> observation :
          observations.getOrDefault(call.valueId(), Collections.emptyNavigableMap()).entrySet()) {
        long version = observation.getKey();
        if (assignedVersions.add(version)) {
          writes.add(new Write(version, call));
          HistoryEvent event = observation.getValue();
          timeline.addRecord(
              version,
              name,
              -IndexedHistory.NEVER,
              event instanceof KeyCall read ? read.endNanos() : ((FeedChange) event).timeNanos(),
              event);
          iterator.remove();
          break;
        }
      }
    }
  }
}
