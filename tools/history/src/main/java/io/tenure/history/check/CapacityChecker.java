package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.GrantHeld;
import io.tenure.history.HistoryEvent.LockCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The weights of the grants on which clients rely at one time never exceed their lock's permits,
 * and an exclusive grant has no other beside it. That includes each lock of a set, for the whole
 * hold of the set.
 */
final class CapacityChecker extends Checker {
  private record Interval(
      long token, int permits, int weight, long startNanos, long endNanos, HistoryEvent evidence) {}

  private record GrantId(int clientId, long token) {}

  CapacityChecker() {
    super("P3", "capacity", "shared and set holds");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    history.heldGrants.forEach(
        (name, events) -> {
          List<Interval> intervals = listIntervals(events);
          report.addChecked(intervals.size());
          LockHistory lock = history.locks.get(name);
          if (lock != null) {
            for (LockCall call : lock.acquisitions) {
              long endNanos = lock.getGrant(call.token()).getHoldEndNanos();
              intervals.add(new Interval(call.token(), 0, 0, call.endNanos(), endNanos, call));
            }
          }
          intervals.sort(Comparator.comparingLong(Interval::startNanos));
          checkLock(history, name, intervals, report);
        });
  }

  private static void checkLock(
      IndexedHistory history, String name, List<Interval> intervals, CheckReport report) {
    PriorityQueue<Interval> held =
        new PriorityQueue<>(Comparator.comparingLong(Interval::endNanos));
    long heldWeight = 0;
    for (Interval next : intervals) {
      while (!held.isEmpty() && !history.isBefore(next.startNanos, held.element().endNanos)) {
        heldWeight -= held.remove().weight;
      }
      if (!history.isBefore(next.startNanos, next.endNanos)) {
        continue;
      }
      Interval other = held.peek();
      if (other != null
          && (next.permits == 0
              || other.permits != next.permits
              || heldWeight + next.weight > next.permits)) {
        report.addViolation(
            "lock %s was granted with token %d (weight %d of %d) beside %d holders with weight %d of %d; 0 of 0 is exclusive"
                .formatted(
                    name,
                    next.token,
                    next.weight,
                    next.permits,
                    held.size(),
                    heldWeight,
                    other.permits),
            other.evidence,
            next.evidence);
      }
      held.add(next);
      heldWeight += next.weight;
    }
  }

  private static List<Interval> listIntervals(List<GrantHeld> events) {
    Map<GrantId, List<GrantHeld>> eventsByGrant = new LinkedHashMap<>();
    for (GrantHeld event : events) {
      eventsByGrant
          .computeIfAbsent(new GrantId(event.clientId(), event.token()), _ -> new ArrayList<>())
          .add(event);
    }
    return new ArrayList<>(
        eventsByGrant.values().stream().map(CapacityChecker::toInterval).toList());
  }

  private static Interval toInterval(Collection<GrantHeld> events) {
    GrantHeld first =
        events.stream().min(Comparator.comparingLong(GrantHeld::timeNanos)).orElseThrow();
    long deadlineNanos = events.stream().mapToLong(GrantHeld::deadlineNanos).max().orElseThrow();
    long endNanos =
        events.stream()
            .filter(GrantHeld::ended)
            .mapToLong(GrantHeld::timeNanos)
            .min()
            .orElse(deadlineNanos);
    return new Interval(
        first.token(),
        first.permits(),
        first.weight(),
        first.timeNanos(),
        Math.min(endNanos, deadlineNanos),
        first);
  }
}
