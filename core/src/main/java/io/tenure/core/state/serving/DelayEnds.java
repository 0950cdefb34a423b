package io.tenure.core.state.serving;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Key;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The delays of a {@link ClaimQueue} that end first. A claim ends those that are due itself, as a
 * read does a TTL, so it does not depend on {@link KeySweeper}, which is background work.
 */
final class DelayEnds {
  private static final int MAX_COUNT = 1024;
  private static final int ENTRY_BYTES = 160;

  private record End(long deadlineMicros, Key job) {
    long countBytes() {
      return ENTRY_BYTES + (long) job.bytes.length;
    }
  }

  private final MemoryAccount account;
  private final Map<Key, End> endsByJob = new HashMap<>();
  private final NavigableSet<End> ends =
      new TreeSet<>(Comparator.comparingLong(End::deadlineMicros).thenComparing(End::job));

  DelayEnds(MemoryAccount account) {
    this.account = account;
  }

  /** Leaves the latest delay to the sweeper if this one exceeds the count or the account. */
  void addJob(Key job, long deadlineMicros) {
    removeJob(job);
    End end = new End(deadlineMicros, job);
    boolean fits = ends.size() < MAX_COUNT && account.canCharge(end.countBytes());
    if (!fits) {
      if (ends.isEmpty() || ends.last().deadlineMicros <= deadlineMicros) {
        return;
      }
      removeJob(ends.last().job);
    }
    ends.add(end);
    endsByJob.put(job, end);
    account.charge(end.countBytes());
  }

  void removeJob(Key job) {
    End end = endsByJob.remove(job);
    if (end != null) {
      ends.remove(end);
      account.release(end.countBytes());
    }
  }

  /** Removes the jobs whose delays end by {@code timeMicros}, and passes them to {@code action}. */
  void removeDueJobs(long timeMicros, Consumer<Key> action) {
    while (!ends.isEmpty() && ends.first().deadlineMicros <= timeMicros) {
      Key job = ends.first().job;
      removeJob(job);
      action.accept(job);
    }
  }
}
