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

  /**
   * From this many leases on, a round has only the partitions of one group. That takes no more
   * calls, and spares the nodes a burst with a call for every partition.
   */
  private static final int MIN_GROUPED_LEASES = 128;

  private static final int GROUP_COUNT = 8;

  /** A lease that is being renewed. */
  public abstract static class Entry {
    /** Null unless this entry stays in the rounds of another. */
    private @Nullable Group fixedGroup;

    private @Nullable Round round;
    private @Nullable Entry previous;
    private @Nullable Entry next;

    protected abstract int getPartition();

    /** Lets this entry's later renewals share the rounds of {@code other}. */
    protected final void joinGroupOf(Entry other) {
      if (other.round != null) {
        fixedGroup = other.round.group;
        other.fixedGroup = fixedGroup;
      }
    }

    /** Runs at the time of the renewal, when this entry is no longer scheduled. */
    protected abstract void renewOnSchedule();

    /** Runs if the client is closed while this entry is scheduled. */
    protected abstract void closeLease();

    /** Returns {@code Long.MAX_VALUE} if no renewal is scheduled. */
    protected final long getRenewalNanos() {
      return round == null ? Long.MAX_VALUE : round.dueNanos;
    }
  }

  /** The rounds of some partitions. */
  private static final class Group {
    final NavigableMap<Long, Round> roundsByTime = new TreeMap<>();
    @Nullable Round lastJoinedRound;
  }

  private final class Round {
    final Group group;
    final long dueNanos;
    final ScheduledTask timer;
    @Nullable Entry first;
    @Nullable Entry last;
    int entryCount;

    Round(Group group, long dueNanos) {
      this.group = group;
      this.dueNanos = dueNanos;
      this.timer = loop.schedule(dueNanos - loop.getNanos(), () -> runRound(group, dueNanos));
    }

    boolean isWithin(long earliestNanos, long latestNanos) {
      return dueNanos >= earliestNanos && dueNanos <= latestNanos;
    }

    boolean canTake(long earliestNanos, long latestNanos) {
      return entryCount < MAX_ROUND_LEASES && isWithin(earliestNanos, latestNanos);
    }
  }

  private final EventLoop loop;
  private final List<Group> groups = new ArrayList<>(1);
  private int entryCount;

  RenewalScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Schedules the only renewal of {@code entry} between two times, inclusive. */
  public void scheduleRenewal(Entry entry, long earliestNanos, long latestNanos) {
    Group group = entry.fixedGroup != null ? entry.fixedGroup : selectGroup(entry);
    if (entry.round != null
        && (entry.fixedGroup == null || entry.round.group == group)
        && entry.round.isWithin(earliestNanos, latestNanos)) {
      return;
    }
    cancelRenewal(entry);
    Round round = selectRound(group, earliestNanos, latestNanos);
    group.lastJoinedRound = round;
    entryCount++;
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
    entryCount--;
    if (--round.entryCount == 0) {
      round.timer.cancel();
      removeRound(round);
    }
  }

  void closeLeases() {
    List<Entry> entries = new ArrayList<>();
    for (Group group : groups) {
      for (Round round : group.roundsByTime.values()) {
        for (Entry entry = round.first; entry != null; entry = entry.next) {
          entries.add(entry);
        }
      }
    }
    entries.forEach(Entry::closeLease);
  }

  private Group selectGroup(Entry entry) {
    int index = entryCount < MIN_GROUPED_LEASES ? 0 : entry.getPartition() % GROUP_COUNT;
    while (groups.size() <= index) {
      groups.add(new Group());
    }
    return groups.get(index);
  }

  /** A new round gets a random time, so that clients that start together do not renew together. */
  private Round selectRound(Group group, long earliestNanos, long latestNanos) {
    Round lastJoinedRound = group.lastJoinedRound;
    if (lastJoinedRound != null && lastJoinedRound.canTake(earliestNanos, latestNanos)) {
      return lastJoinedRound;
    }
    Map.Entry<Long, Round> latest = group.roundsByTime.floorEntry(latestNanos);
    if (latest != null && latest.getValue().canTake(earliestNanos, latestNanos)) {
      return latest.getValue();
    }
    return group.roundsByTime.computeIfAbsent(
        loop.getRandom().nextLong(earliestNanos, latestNanos + 1),
        dueNanos -> new Round(group, dueNanos));
  }

  private void runRound(Group group, long dueNanos) {
    Round round = Objects.requireNonNull(group.roundsByTime.get(dueNanos));
    removeRound(round);
    for (Entry entry; (entry = round.first) != null; ) {
      cancelRenewal(entry);
      entry.renewOnSchedule();
    }
  }

  private static void removeRound(Round round) {
    round.group.roundsByTime.remove(round.dueNanos, round);
    if (round.group.lastJoinedRound == round) {
      round.group.lastJoinedRound = null;
    }
  }
}
