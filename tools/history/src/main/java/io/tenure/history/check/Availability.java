package io.tenure.history.check;

import static io.tenure.history.check.IndexedHistory.NEVER;

import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.PowerOutage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The times at which one partition was demonstrably unavailable: the power outages, and each gap
 * between two prompt replies that a failed or slow call overlaps.
 */
final class Availability {
  private static final long PROMPT_REPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** In order of end time. */
  private final List<Span> promptCalls = new ArrayList<>();

  /** In order of start time. They may overlap. */
  private final List<Span> unavailableSpans = new ArrayList<>();

  private final List<Span> stalledCalls = new ArrayList<>();

  private record Span(long startNanos, long endNanos) {}

  Availability(PartitionTimeline timeline, List<PowerOutage> outages) {
    timeline.keys.stream()
        .flatMap(key -> key.calls.stream())
        .forEach(call -> addCall(new Span(call.startNanos(), call.endNanos()), call.outcome()));
    timeline.locks.stream()
        .flatMap(lock -> lock.calls.stream())
        .filter(call -> call.type() != LockCall.Type.ABANDON && call.waitMillis() == 0)
        .forEach(call -> addCall(new Span(call.startNanos(), call.endNanos()), call.outcome()));
    promptCalls.sort(Comparator.comparingLong(Span::endNanos));
    for (Span stalled : stalledCalls) {
      int lastGap = SortedLists.countBelow(promptCalls, Span::endNanos, stalled.endNanos());
      for (int gap = SortedLists.countBelow(promptCalls, Span::endNanos, stalled.startNanos());
          gap <= lastGap;
          gap++) {
        long startNanos = gap == 0 ? -NEVER : promptCalls.get(gap - 1).endNanos();
        long endNanos = gap == promptCalls.size() ? NEVER : promptCalls.get(gap).endNanos();
        if (endNanos - startNanos > PROMPT_REPLY_NANOS) {
          unavailableSpans.add(new Span(startNanos, endNanos));
        }
      }
    }
    outages.forEach(
        outage -> unavailableSpans.add(new Span(outage.startNanos(), outage.endNanos())));
    unavailableSpans.sort(Comparator.comparingLong(Span::startNanos));
  }

  /** Returns the length of the interval, less the time in which the partition was unavailable. */
  long measureAvailableNanos(long startNanos, long endNanos) {
    long availableNanos = 0;
    long positionNanos = startNanos;
    for (Span span : unavailableSpans) {
      availableNanos += Math.max(0, Math.min(span.startNanos(), endNanos) - positionNanos);
      positionNanos = Math.max(positionNanos, span.endNanos());
      if (span.endNanos() >= endNanos) {
        break;
      }
    }
    return availableNanos + Math.max(0, endNanos - positionNanos);
  }

  private void addCall(Span call, Outcome outcome) {
    boolean answered = outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN;
    (answered && call.endNanos() - call.startNanos() <= PROMPT_REPLY_NANOS
            ? promptCalls
            : stalledCalls)
        .add(call);
  }
}
