package io.tenure.client.internal.call;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The next renewals of one client's leases. Those that may happen at the same time share a round
 * with one timer, so a short hold costs no timer, and {@link RenewalBatcher} can combine them. Runs
 * on the event loop. See journal/million-leases.md.
 */
@SuppressWarnings("ReferenceEquality") // Rounds have identity.
public final class RenewalScheduler {
  /** Bounds the time for which a round takes the event loops of the client and of a node. */
  private static final int MAX_ROUND_LEASES = 4096;

  /** A lease that is being renewed. */
  public abstract static class Entry {
    private @Nullable Round round;
    private @Nullable Entry previous;
    private @Nullable Entry next;

    /** Runs at the time of the renewal, when this entry is no longer scheduled. */
    protected abstract void renewOnSchedule();

    /** Runs if the client is closed while this entry is scheduled. */
    protected abstract void closeLease();

    /** Returns {@code Long.MAX_VALUE} if no renewal is scheduled. */
    protected final long getRenewalNanos() {
      return round == null ? Long.MAX_VALUE : round.dueNanos;
    }
  }

  private final class Round {
    final long dueNanos;
    final ScheduledTask timer;
    @Nullable Entry first;
    @Nullable Entry last;
    int entryCount;

    Round(long dueNanos) {
      this.dueNanos = dueNanos;
      this.timer = loop.schedule(dueNanos - loop.getNanos(), () -> runRound(dueNanos));
    }

    boolean isWithin(long earliestNanos, long latestNanos) {
      return dueNanos >= earliestNanos && dueNanos <= latestNanos;
    }

    boolean canTake(long earliestNanos, long latestNanos) {
      return entryCount < MAX_ROUND_LEASES && isWithin(earliestNanos, latestNanos);
    }
  }

  private final EventLoop loop;
  private final NavigableMap<Long, Round> roundsByTime = new TreeMap<>();
  private @Nullable Round lastJoinedRound;

  RenewalScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Schedules the only renewal of {@code entry} between two times, inclusive. */
  public void scheduleRenewal(Entry entry, long earliestNanos, long latestNanos) {
    if (entry.round != null && entry.round.isWithin(earliestNanos, latestNanos)) {
      return;
    }
    cancelRenewal(entry);
    Round round = selectRound(earliestNanos, latestNanos);
    lastJoinedRound = round;
    entry.round = round;
    entry.previous = round.last;
    if (round.last == null) {
      round.first = entry;
    } else {
      round.last.next = entry;
    }
    round.last = entry;
    round.entryCount++;
  }

  public void cancelRenewal(Entry entry) {
    Round round = entry.round;
    if (round == null) {
      return;
    }
    if (entry.previous == null) {
      round.first = entry.next;
    } else {
      entry.previous.next = entry.next;
    }
    if (entry.next == null) {
      round.last = entry.previous;
    } else {
      entry.next.previous = entry.previous;
    }
    entry.round = null;
    entry.previous = null;
    entry.next = null;
    if (--round.entryCount == 0) {
      round.timer.cancel();
      removeRound(round);
    }
  }

  void closeLeases() {
    List<Entry> entries = new ArrayList<>();
    for (Round round : roundsByTime.values()) {
      for (Entry entry = round.first; entry != null; entry = entry.next) {
        entries.add(entry);
      }
    }
    entries.forEach(Entry::closeLease);
  }

  /** A new round gets a random time, so that clients that start together do not renew together. */
  private Round selectRound(long earliestNanos, long latestNanos) {
    if (lastJoinedRound != null && lastJoinedRound.canTake(earliestNanos, latestNanos)) {
      return lastJoinedRound;
    }
    Map.Entry<Long, Round> latest = roundsByTime.floorEntry(latestNanos);
    if (latest != null && latest.getValue().canTake(earliestNanos, latestNanos)) {
      return latest.getValue();
    }
    return roundsByTime.computeIfAbsent(
        loop.getRandom().nextLong(earliestNanos, latestNanos + 1), Round::new);
  }

  private void runRound(long dueNanos) {
    Round round = Objects.requireNonNull(roundsByTime.get(dueNanos));
    removeRound(round);
    for (Entry entry; (entry = round.first) != null; ) {
      cancelRenewal(entry);
      entry.renewOnSchedule();
    }
  }

  private void removeRound(Round round) {
    roundsByTime.remove(round.dueNanos, round);
    if (lastJoinedRound == round) {
      lastJoinedRound = null;
    }
  }
}
