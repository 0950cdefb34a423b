package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.check.PartitionTimeline.RecordBounds;
import io.tenure.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lock that is no longer renewed, or a key with a TTL or lease, ends within its period plus 500
 * ms and 0.2%. The period counts from the latest time at which its last renewal can have been
 * logged, and only time excused by {@link Availability} or a {@link HistoryEvent.ClockLag} is
 * subtracted.
 */
final class LateExpiryChecker extends Checker {
  private static final long SKEW_MILLIS = 500;

  LateExpiryChecker() {
    super("P3", "no late expiry", "periods that were not renewed");
  }

  /** {@code event} shows that a lock or key still existed at {@code timeNanos}. */
  private record Witness(long timeNanos, HistoryEvent event) {}

  /** A period of {@code ttlMillis} that the record at {@code index} started. */
  private record Period(long index, long ttlMillis, HistoryEvent event) {}

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    Map<Integer, Availability> cache = new HashMap<>();
    Function<String, Availability> availabilities =
        name ->
            cache.computeIfAbsent(
                history.getPartition(name),
                _ -> new Availability(history.getTimeline(name), history.listOutages(name)));
    for (LockHistory lock : history.locks.values()) {
      for (GrantHistory grant : lock.grants.values()) {
        boolean released =
            grant.endChange != null
                ? grant.endChange.kind() == FeedChange.Kind.LOCK_RELEASE
                // A reader may have opened after the release, and seen the lease's later renewals.
                : grant.lease.shared && grant.findRelease() != null;
        Period period = findLastPeriod(grant.lease);
        if (!released && period != null) {
          checkPeriod(
              history,
              lock.name,
              period,
              listLockWitnesses(history, lock, grant).stream()
                  .filter(witness -> areRenewalsKnown(history, grant.lease, witness.timeNanos())),
              availabilities.apply(lock.name),
              report);
        }
      }
    }
    for (KeyHistory key : history.keys.values()) {
      if (key.writes.stream().noneMatch(write -> KeyHistory.isExpirable(write.call()))) {
        continue;
      }
      Map<Long, Witness> lastReads = new HashMap<>();
      key.calls.stream()
          .filter(call -> call.type() == KeyCall.Type.GET)
          .forEach(call -> lastReads.put(call.version(), new Witness(call.startNanos(), call)));
      for (KeyHistory.Write write : key.writes) {
        KeyCall put = write.call();
        Stream<Witness> witnesses = Stream.ofNullable(lastReads.get(write.version()));
        LeaseHistory lease = history.getLease(put.leaseId());
        Period period = findLastPeriod(lease);
        if (put.ttlMillis() != 0) {
          checkPeriod(
              history,
              key.name,
              new Period(write.version(), put.ttlMillis(), put),
              witnesses,
              availabilities.apply(key.name),
              report);
        } else if (put.leaseId() != 0 && period != null) {
          checkPeriod(
              history,
              key.name,
              period,
              witnesses.filter(witness -> areRenewalsKnown(history, lease, witness.timeNanos())),
              availabilities.apply(key.name),
              report);
        }
      }
    }
  }

  private static @Nullable Period findLastPeriod(LeaseHistory lease) {
    return lease.lastPeriodChange == null || lease.deadlineCall == null
        ? null
        : new Period(
            lease.lastPeriodChange.index(), lease.deadlineCall.ttlMillis(), lease.lastPeriodChange);
  }

  /**
   * Only an unfiltered reader that continued from the last known renewal shows that there was no
   * later one.
   */
  private static boolean areRenewalsKnown(
      IndexedHistory history, LeaseHistory lease, long untilNanos) {
    return lease.lastPeriodReaderIds.stream()
        .map(history.readers::get)
        .anyMatch(reader -> reader.hasCaughtUpWith("", untilNanos));
  }

  /**
   * A read of another key is no witness, however prompt: the expiry may be logged already, and wait
   * for its commit.
   */
  private static List<Witness> listLockWitnesses(
      IndexedHistory history, LockHistory lock, GrantHistory grant) {
    List<Witness> witnesses = new ArrayList<>();
    PartitionTimeline timeline = history.getTimeline(lock.name);
    GrantHistory next = lock.findNextGrant(grant.token);
    long endIndex =
        grant.endChange != null
            ? grant.endChange.index()
            : next != null ? next.token : Long.MAX_VALUE;

    // A write that was logged before the expiry.
    for (RecordBounds bounds :
        SortedLists.getTail(timeline.records, RecordBounds::index, grant.token)) {
      if (bounds.index() >= endIndex) {
        break;
      }
      witnesses.add(new Witness(bounds.startNanos(), bounds.event()));
    }

    // A rival that was refused before the next holder asked.
    LockCall successor = next == null ? null : next.acquire;
    long successorNanos =
        next == null
            ? IndexedHistory.NEVER
            : successor == null ? -IndexedHistory.NEVER : successor.startNanos();
    lock.calls.stream()
        .filter(
            call ->
                call.outcome() == Outcome.LOCK_HELD
                    && call.waitMillis() == 0
                    && history.isBefore(call.endNanos(), successorNanos))
        .forEach(call -> witnesses.add(new Witness(call.startNanos(), call)));

    // The request that set the next holder's deadline, if its lease has no period after the expiry.
    if (next != null
        && successor != null
        && areRenewalsKnown(history, grant.lease, successor.endNanos())
        && (next.lease.lastPeriodChange == null
            || next.lease.lastPeriodChange.index() < endIndex)) {
      long sendNanos =
          successor.deadlineNanos() - TimeUnit.MILLISECONDS.toNanos(successor.ttlMillis());
      witnesses.add(new Witness(sendNanos, successor));
    }
    return witnesses;
  }

  private static void checkPeriod(
      IndexedHistory history,
      String name,
      Period period,
      Stream<Witness> witnesses,
      Availability availability,
      CheckReport report) {
    witnesses
        .max(Comparator.comparingLong(Witness::timeNanos))
        .ifPresent(
            witness -> {
              report.addChecked(1);
              // A lease's change has no key, so name may belong to a timeline that lacks it.
              PartitionTimeline timeline =
                  period.event() instanceof FeedChange change
                      ? history.getTimeline(change.partition())
                      : history.getTimeline(name);
              RecordBounds start = timeline.getEarliestProof(period.index());
              long frozenNanos =
                  history.sumMissedNanos(name, start.endNanos(), witness.timeNanos());
              long elapsedMillis =
                  TimeUnit.NANOSECONDS.toMillis(
                      availability.measureAvailableNanos(
                              start.endNanos() + history.clockErrorNanos, witness.timeNanos())
                          - frozenNanos);
              long limitMillis =
                  period.ttlMillis()
                      + SKEW_MILLIS
                      + 2 * period.ttlMillis() / Limits.CLOCK_DRIFT_DIVISOR;
              if (elapsedMillis > limitMillis) {
                report.addViolation(
                    "%s had not expired after %d ms in which its partition was available; the limit is %d ms"
                        .formatted(name, elapsedMillis, limitMillis),
                    period.event(),
                    start.event(),
                    witness.event());
              }
            });
  }
}
