package io.tenure.core.rebuild;

import static io.tenure.core.replication.ReplicaTransfer.REPLAY_AMPLIFICATION;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.store.DiskUsage;
import io.tenure.core.store.ReplicaSize;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The disk and heap that a node has promised to transfers (R16). A transfer reserves its stated
 * size first. It ignores the reservations of lower priorities, whose next write then fails.
 */
final class SpaceLedger {
  /** Why a replica is copied, the most important first. History yields to all of them. */
  enum Priority {
    /** Its partition cannot serve without it. It may spend most of the reserve. */
    BLOCKED,
    /** Its partition has fewer than three copies. It leaves the reserve. */
    REPAIR,
    /** It replaces a running copy, and leaves one and a half reserves. */
    MOVE
  }

  /** Replayed records reach the archive and the state this much later, at most. */
  private static final long REPLAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Reservation(Priority priority, long diskBytes, long heapBytes) {}

  private final LongSupplier clock;
  private final Supplier<DiskUsage> usageSource;
  private final LongSupplier usedHeapBytes;
  private final Map<Integer, Reservation> reservationsByPartition = new LinkedHashMap<>();
  private DiskUsage usage;

  /** What was written since the last measurement, and during the one before, which may lack it. */
  private long recentBytes;

  private long previousBytes;

  /** The free space that the replays leave, once their records have reached every file. */
  private long projectedFreeBytes;

  private long projectionEndNanos = Long.MIN_VALUE;

  SpaceLedger(LongSupplier clock, Supplier<DiskUsage> usageSource, LongSupplier usedHeapBytes) {
    this.clock = clock;
    this.usageSource = usageSource;
    this.usedHeapBytes = usedHeapBytes;
    this.usage = usageSource.get();
  }

  /** Replaces the partition's reservation. If {@code size} does not fit, it has none afterwards. */
  boolean tryReserve(int partition, ReplicaSize size, Priority priority) {
    release(partition);
    long diskBytes = getWritableBytes(priority) + getReclaimableBytes();
    long heapBytes =
        MemoryPool.getLearnerLimitBytes(priority == Priority.BLOCKED) - usedHeapBytes.getAsLong();
    for (Reservation other : reservationsByPartition.values()) {
      if (other.priority.compareTo(priority) <= 0) {
        diskBytes -= other.diskBytes;
        heapBytes -= other.heapBytes;
      }
    }
    if (size.diskBytes() > diskBytes || size.heapBytes() >= heapBytes) {
      return false;
    }
    reservationsByPartition.put(
        partition, new Reservation(priority, size.diskBytes(), size.heapBytes()));
    return true;
  }

  /**
   * Returns whether the disk has {@code byteCount} bytes now. A write beyond the reservation, as
   * from a source that states no size, extends it.
   */
  boolean tryStartWrite(int partition, int byteCount, Priority priority) {
    Reservation held = reservationsByPartition.get(partition);
    return byteCount <= getWritableBytes(priority)
        && ((held != null && held.diskBytes >= byteCount)
            || tryReserve(
                partition,
                new ReplicaSize(byteCount, held == null ? 0 : held.heapBytes),
                priority));
  }

  void completeWrite(int partition, int byteCount) {
    updateUsage();
    recentBytes += byteCount;
    projectedFreeBytes -= byteCount;
    reservationsByPartition.computeIfPresent(
        partition,
        (_, held) ->
            new Reservation(
                held.priority, Math.max(0, held.diskBytes - byteCount), held.heapBytes));
  }

  void release(int partition) {
    reservationsByPartition.remove(partition);
  }

  boolean hasReservation(int partition) {
    return reservationsByPartition.containsKey(partition);
  }

  /** Returns whether a refusal is final, because no other transfer can still free space. */
  boolean isIdle() {
    updateUsage();
    return recentBytes + previousBytes == 0
        && reservationsByPartition.values().stream().allMatch(held -> held.diskBytes == 0);
  }

  /** Returns how many bytes of missed records the blocked partitions can still replay. */
  long getReplayableBytes() {
    long diskBytes = getWritableBytes(Priority.BLOCKED);
    for (Reservation held : reservationsByPartition.values()) {
      diskBytes -= held.priority == Priority.BLOCKED ? held.diskBytes : 0;
    }
    return diskBytes / REPLAY_AMPLIFICATION;
  }

  void chargeReplay(long byteCount) {
    projectedFreeBytes = getFreeBytes() - REPLAY_AMPLIFICATION * byteCount;
    projectionEndNanos = clock.getAsLong() + REPLAY_DELAY_NANOS;
  }

  private long getWritableBytes(Priority priority) {
    long freeBytes = getFreeBytes();
    long reserveBytes = usage.reserveBytes();
    long spareBytes =
        Math.min(usage.spareBytes() - recentBytes - previousBytes, freeBytes - reserveBytes);
    return switch (priority) {
      // Half of the last sixteenth, so that a small replica still fits on a fuller disk.
      case BLOCKED -> freeBytes - Math.clamp(freeBytes / 2, reserveBytes / 64, reserveBytes / 16);
      case REPAIR -> spareBytes;
      case MOVE -> spareBytes - reserveBytes / 2;
    };
  }

  /**
   * A nearly full disk has reclaimed what it can. The garbage collector always leaves up to half a
   * reserve.
   */
  private long getReclaimableBytes() {
    return usage.spareBytes() < 0
        ? 0
        : Math.max(0, usage.reclaimableBytes() - usage.reserveBytes() / 2);
  }

  private long getFreeBytes() {
    updateUsage();
    long freeBytes = usage.freeBytes() - recentBytes - previousBytes;
    return clock.getAsLong() < projectionEndNanos
        ? Math.min(freeBytes, projectedFreeBytes)
        : freeBytes;
  }

  private void updateUsage() {
    DiskUsage latest = usageSource.get();
    long elapsedCount = latest.measurementCount() - usage.measurementCount();
    if (elapsedCount > 0) {
      previousBytes = elapsedCount == 1 ? recentBytes : 0;
      recentBytes = 0;
    }
    projectedFreeBytes += Math.max(0, latest.freeBytes() - usage.freeBytes());
    usage = latest;
  }
}
