package io.tenure.protocol.map;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The log indexes that a partition's primary may issue (R7). It commits nothing above the limit, so
 * the manager knows a bound on every token and version without trusting any disk.
 *
 * @param baseIndex every primary continues above it
 * @param limitIndex the highest index that may commit. The primary proposes a higher one in time.
 * @param recoveries the last promotions from reports, oldest first
 * @param earlierRecoveries the recoveries of earlier generations, forced ones included, oldest
 *     first. It is empty if the end of the history that this generation kept is unknown.
 */
public record IndexWindow(
    long baseIndex,
    long limitIndex,
    List<RecoveryPoint> recoveries,
    List<RecoveryPoint> earlierRecoveries) {
  static final int MAX_RECOVERIES = 8;

  /** How many recoveries remain once replicas have joined again. */
  static final int MAX_SETTLED_RECOVERIES = 4;

  /** Lets a partition serve for hours without a manager, and fits 130,000 times in a lease id. */
  private static final long MIN_SIZE = 1L << 32;

  /** A restored cluster's indexes must not outrun the clock index. This is 17 s of it. */
  private static final long MIN_SIZE_AFTER_RESTORE = 1L << 24;

  /** 262 ms of the clock index, which is less than any process takes to restart. */
  private static final long RESTART_SIZE_AFTER_RESTORE = 1L << 18;

  /** The window is at least this multiple of the records since the base index. */
  private static final int GROWTH_FACTOR = 8;

  public IndexWindow(long baseIndex, long limitIndex, List<RecoveryPoint> recoveries) {
    this(baseIndex, limitIndex, recoveries, List.of());
  }

  /** Returns the first window of the generation that starts after {@code generationIndex}. */
  public static IndexWindow create(long generationIndex) {
    return new IndexWindow(
        generationIndex, generationIndex + getMinSize(generationIndex), List.of());
  }

  /** Returns a first window that a restart can skip without passing the clock index. */
  public static IndexWindow createSmall(long generationIndex) {
    return new IndexWindow(
        generationIndex, generationIndex + RESTART_SIZE_AFTER_RESTORE, List.of());
  }

  public static long getMinSize(long generationIndex) {
    return generationIndex == 0 ? MIN_SIZE : MIN_SIZE_AFTER_RESTORE;
  }

  /** Returns the size of the window that follows a promotion from reports. */
  public static long getRestartSize(long generationIndex) {
    return generationIndex == 0 ? MIN_SIZE : RESTART_SIZE_AFTER_RESTORE;
  }

  /**
   * Returns the limit to propose for a log that ends at {@code lastIndex}: the present one, unless
   * less than half the window is left.
   *
   * <p>The next restart continues at the limit, and a later restore at the clock index. So in a
   * restored cluster the limit must rise no faster than one index per microsecond.
   *
   * @param clockIndex the index at which the primary started, plus the microseconds since then
   */
  public long computeLimitIndex(long lastIndex, long generationIndex, long clockIndex) {
    long size = Math.max(getMinSize(generationIndex), GROWTH_FACTOR * (lastIndex - baseIndex));
    long minRemaining = size / 2;
    if (generationIndex > 0 && size > clockIndex - lastIndex) {
      size = Math.max(RESTART_SIZE_AFTER_RESTORE, clockIndex - lastIndex);
      // An idle partition makes one proposal, not one for each doubling of the size.
      minRemaining = (size < MIN_SIZE_AFTER_RESTORE ? RESTART_SIZE_AFTER_RESTORE : size) / 2;
    }
    return limitIndex - lastIndex < minRemaining
        ? Math.max(baseIndex, lastIndex) + size
        : limitIndex;
  }

  public IndexWindow raiseLimit(long newLimitIndex) {
    return newLimitIndex <= limitIndex ? this : withLimit(newLimitIndex);
  }

  public IndexWindow withLimit(long newLimitIndex) {
    return new IndexWindow(baseIndex, newLimitIndex, recoveries, earlierRecoveries);
  }

  /**
   * Returns the window of {@code size} indexes that follows {@code recovery}. Release 0.1.0 obeyed
   * no limit, so the base index also leaves a window above the promoted log if that has passed it.
   */
  public IndexWindow advancePast(RecoveryPoint recovery, long size) {
    List<RecoveryPoint> points = new ArrayList<>(recoveries);
    points.add(recovery);
    if (points.size() > MAX_RECOVERIES) {
      // No replica joined between these two, so they concern no committed record of their own.
      mergeWithNext(points, points.size() - 3);
    }
    long lastIndex = recovery.lastIndex();
    long margin = recoveries.isEmpty() ? Math.max(size, MIN_SIZE_AFTER_RESTORE) : size;
    long newBaseIndex = lastIndex > limitIndex ? lastIndex + margin : limitIndex;
    return new IndexWindow(
        newBaseIndex, newBaseIndex + size, List.copyOf(points), earlierRecoveries);
  }

  /**
   * Merges the oldest recoveries. A replica that has missed them then takes its records for lost,
   * so the in-sync set must not list such a replica any more.
   */
  public IndexWindow mergeOldRecoveries() {
    List<RecoveryPoint> points = new ArrayList<>(recoveries);
    while (points.size() > MAX_SETTLED_RECOVERIES) {
      mergeWithNext(points, 0);
    }
    return new IndexWindow(baseIndex, limitIndex, List.copyOf(points), earlierRecoveries);
  }

  /**
   * Returns this first window of a generation, which {@code recovery} began after {@code previous}.
   */
  public IndexWindow withEarlierRecoveries(PartitionConfig previous, RecoveryPoint recovery) {
    List<RecoveryPoint> points = new ArrayList<>(previous.window().earlierRecoveries);
    if (points.isEmpty() && previous.forciblyRecovered()) {
      // That recovery's epoch and position are unknown, so it may have lost any earlier record.
      points.add(new RecoveryPoint(previous.primaryEpoch(), 0, 0));
    }
    points.addAll(previous.window().recoveries);
    points.add(recovery);
    while (points.size() > MAX_RECOVERIES) {
      mergeWithNext(points, 0);
    }
    return new IndexWindow(baseIndex, limitIndex, recoveries, List.copyOf(points));
  }

  /**
   * Returns whether the state with which this generation began is known to include the committed
   * record of an earlier generation at {@code index}. Primary epoch 0 is an unknown one.
   */
  public boolean keepsEarlierRecord(long primaryEpoch, long index) {
    return primaryEpoch != 0
        && !earlierRecoveries.isEmpty()
        && !RecoveryPoint.mayHaveLost(earlierRecoveries, primaryEpoch, index)
        && !RecoveryPoint.mayHaveLost(recoveries, primaryEpoch, index);
  }

  /** The merged point calls every record lost that either of the two did. */
  private static void mergeWithNext(List<RecoveryPoint> points, int offset) {
    RecoveryPoint first = points.remove(offset);
    RecoveryPoint next = points.get(offset);
    RecoveryPoint lower =
        first.endsBefore(next.lastPrimaryEpoch(), next.lastIndex()) ? first : next;
    points.set(
        offset,
        new RecoveryPoint(next.primaryEpoch(), lower.lastPrimaryEpoch(), lower.lastIndex()));
  }

  void encode(ByteWriter writer) {
    writer.writeVarLong(baseIndex);
    writer.writeVarLong(limitIndex);
    writer.writeList(recoveries, RecoveryPoint::encode);
    if (!earlierRecoveries.isEmpty()) {
      writer.writeList(earlierRecoveries, RecoveryPoint::encode);
    }
  }

  static IndexWindow decode(ByteReader reader) {
    return new IndexWindow(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(RecoveryPoint::decode),
        reader.getRemaining() > 0 ? reader.readList(RecoveryPoint::decode) : List.of());
  }
}
