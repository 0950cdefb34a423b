package io.tenure.core.state.leases;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A binary heap of leases by deadline, in which each lease knows its index. The deadlines are in an
 * array of their own, so that a comparison reads no lease.
 */
final class DeadlineHeap {
  private static final int MIN_CAPACITY = 4;

  private @Nullable Lease[] leases = new Lease[MIN_CAPACITY];
  private long[] deadlines = new long[MIN_CAPACITY];
  private int size;

  /** Returns {@code Long.MAX_VALUE} without leases. */
  long getFirstDeadlineMicros() {
    return size == 0 ? Long.MAX_VALUE : deadlines[0];
  }

  Lease getFirstLease() {
    return getLease(0);
  }

  void addLease(Lease lease) {
    if (size == leases.length) {
      resizeArrays(size + size / 2);
    }
    lease.heapIndex = size++;
    moveLease(lease);
  }

  void removeLease(Lease lease) {
    Lease last = getLease(--size);
    leases[size] = null;
    if (lease.heapIndex < size) {
      last.heapIndex = lease.heapIndex;
      moveLease(last);
    }
    if (size >= MIN_CAPACITY && size < leases.length / 4) {
      resizeArrays(2 * size);
    }
  }

  /** Restores the order after a change of the lease's deadline. */
  void moveLease(Lease lease) {
    int index = lease.heapIndex;
    long deadlineMicros = lease.deadlineMicros;
    while (index > 0 && deadlines[(index - 1) / 2] > deadlineMicros) {
      index = fillSlot(index, (index - 1) / 2);
    }
    for (int child; (child = 2 * index + 1) < size; index = fillSlot(index, child)) {
      child += child + 1 < size && deadlines[child + 1] < deadlines[child] ? 1 : 0;
      if (deadlines[child] >= deadlineMicros) {
        break;
      }
    }
    setSlot(index, lease, deadlineMicros);
  }

  /** Moves the lease at {@code sourceIndex} to {@code index}, and returns the vacated index. */
  private int fillSlot(int index, int sourceIndex) {
    setSlot(index, getLease(sourceIndex), deadlines[sourceIndex]);
    return sourceIndex;
  }

  private void setSlot(int index, Lease lease, long deadlineMicros) {
    leases[index] = lease;
    deadlines[index] = deadlineMicros;
    lease.heapIndex = index;
  }

  private Lease getLease(int index) {
    return Objects.requireNonNull(leases[index]);
  }

  private void resizeArrays(int capacity) {
    leases = Arrays.copyOf(leases, capacity);
    deadlines = Arrays.copyOf(deadlines, capacity);
  }
}
