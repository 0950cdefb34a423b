package io.tenure.core.state.leases;

import io.tenure.core.store.AgeSample;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Leases in the order in which they become due. Those of one period get their deadlines in log
 * order, so they form a <em>run</em>: a linked list in which neither the deadline nor its index
 * falls. A binary heap orders only the first lease of each run.
 *
 * <p>A grant, a renewal and a release therefore take constant time with a few periods, and
 * logarithmic time with many. No age sample reorders a run, because leads fall as indexes rise.
 */
@SuppressWarnings("ReferenceEquality") // Leases have identity.
final class DeadlineQueue {
  private static final int MIN_CAPACITY = 4;
  private static final int OPEN_RUN_COUNT = 4;

  /** The last leases of the runs that may still grow. */
  private final @Nullable Lease[] tails = new Lease[OPEN_RUN_COUNT];

  private @Nullable Lease[] heads = new Lease[MIN_CAPACITY];

  /** When each of {@link #heads} is due, so that a comparison reads no lease. */
  private long[] dueTimes = new long[MIN_CAPACITY];

  private int runCount;
  private int replacedTailIndex;
  private List<AgeSample> ageSamples = List.of();

  List<AgeSample> getAgeSamples() {
    return ageSamples;
  }

  void setAgeSamples(List<AgeSample> samples) {
    ageSamples = samples;
    int count = runCount;
    for (runCount = 0; runCount < count; ) {
      placeHead(runCount, getHead(runCount++));
    }
  }

  /** Returns the deadline of {@code lease}, less the lead of the record that set it (R11). */
  long getDueMicros(Lease lease) {
    return lease.deadlineMicros - AgeSample.findLeadMicros(ageSamples, lease.deadlineIndex);
  }

  /** Returns {@code Long.MAX_VALUE} without leases. */
  long getFirstDueMicros() {
    return runCount == 0 ? Long.MAX_VALUE : dueTimes[0];
  }

  Lease getFirstLease() {
    return getHead(0);
  }

  int getRunCount() {
    return runCount;
  }

  /** The deadline and its index must not change until {@link #removeLease}. */
  void addLease(Lease lease) {
    int tailIndex = selectTail(lease);
    Lease tail = tails[tailIndex];
    tails[tailIndex] = lease;
    if (tail != null && canFollow(lease, tail)) {
      tail.later = lease;
      lease.earlier = tail;
      return;
    }
    if (runCount == heads.length) {
      resizeArrays(runCount + runCount / 2);
    }
    placeHead(runCount++, lease);
  }

  void removeLease(Lease lease) {
    Lease earlier = lease.earlier;
    Lease later = lease.later;
    lease.earlier = null;
    lease.later = null;
    if (later != null) {
      later.earlier = earlier;
    } else {
      for (int index = 0; index < OPEN_RUN_COUNT; index++) {
        tails[index] = tails[index] == lease ? earlier : tails[index];
      }
    }
    if (earlier != null) {
      earlier.later = later;
    } else if (later != null) {
      placeHead(lease.heapIndex, later);
    } else {
      removeRun(lease.heapIndex);
    }
  }

  /** Selects the latest tail that {@code lease} can follow, or else a slot for a new run. */
  private int selectTail(Lease lease) {
    int selectedIndex = -1;
    long selectedMicros = Long.MIN_VALUE;
    for (int index = 0; index < OPEN_RUN_COUNT; index++) {
      Lease tail = tails[index];
      if (tail == null) {
        selectedIndex = selectedIndex < 0 ? index : selectedIndex;
      } else if (tail.deadlineMicros > selectedMicros && canFollow(lease, tail)) {
        selectedIndex = index;
        selectedMicros = tail.deadlineMicros;
      }
    }
    if (selectedIndex >= 0) {
      return selectedIndex;
    }
    replacedTailIndex = (replacedTailIndex + 1) % OPEN_RUN_COUNT;
    return replacedTailIndex;
  }

  private static boolean canFollow(Lease lease, Lease tail) {
    return lease.deadlineMicros >= tail.deadlineMicros && lease.deadlineIndex >= tail.deadlineIndex;
  }

  private void removeRun(int heapIndex) {
    Lease last = getHead(--runCount);
    heads[runCount] = null;
    if (heapIndex < runCount) {
      placeHead(heapIndex, last);
    }
    if (runCount >= MIN_CAPACITY && runCount < heads.length / 4) {
      resizeArrays(2 * runCount);
    }
  }

  /** Adds {@code head} to the heap, whose slot at {@code vacantIndex} is free. */
  private void placeHead(int vacantIndex, Lease head) {
    int index = vacantIndex;
    long dueMicros = getDueMicros(head);
    while (index > 0 && dueTimes[(index - 1) / 2] > dueMicros) {
      index = fillSlot(index, (index - 1) / 2);
    }
    for (int child; (child = 2 * index + 1) < runCount; index = fillSlot(index, child)) {
      child += child + 1 < runCount && dueTimes[child + 1] < dueTimes[child] ? 1 : 0;
      if (dueTimes[child] >= dueMicros) {
        break;
      }
    }
    setSlot(index, head, dueMicros);
  }

  /** Moves the head at {@code sourceIndex} to {@code index}, and returns the vacated index. */
  private int fillSlot(int index, int sourceIndex) {
    setSlot(index, getHead(sourceIndex), dueTimes[sourceIndex]);
    return sourceIndex;
  }

  private void setSlot(int index, Lease head, long dueMicros) {
    heads[index] = head;
    dueTimes[index] = dueMicros;
    head.heapIndex = index;
  }

  private Lease getHead(int index) {
    return Objects.requireNonNull(heads[index]);
  }

  private void resizeArrays(int capacity) {
    heads = Arrays.copyOf(heads, capacity);
    dueTimes = Arrays.copyOf(dueTimes, capacity);
  }
}
