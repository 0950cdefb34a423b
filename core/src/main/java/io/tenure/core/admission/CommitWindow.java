package io.tenure.core.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Limits the uncommitted bytes of a node's primaries to what keeps the commit delay near its
 * minimum, because a renewal is a record behind them. Further writes wait in the call queue. See
 * journal/admission.md.
 */
public final class CommitWindow {
  static final long FLOOR_BYTES = 256 << 10;

  /**
   * While commits are prompt, the limit rises to this without use. The writes that a failover has
   * held up then commit in one batch.
   */
  public static final int BURST_BYTES = 4 << 20;

  /** What a record costs beyond its bytes. */
  static final int RECORD_OVERHEAD_BYTES = 512;

  /** The limit falls once the delay has been this far above its minimum for an interval. */
  static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The limit falls by this factor, and rises by its inverse. */
  private static final double STEP_FACTOR = 0.8;

  /** A write up to this size is slowed only by the limit. */
  private static final int MAX_UNPACED_BYTES = 16 << 10;

  private static final int SAMPLE_PERIOD = 16;
  private static final long NO_SAMPLE = Long.MAX_VALUE;

  private final long maxBytes;
  private final List<DoubleSupplier> backlogSources = new ArrayList<>();
  private final List<LoopScheduler.Job> waitingJobs = new ArrayList<>();
  private long uncommittedBytes;

  /** The cost of the uncommitted records, without those of blocked partitions. */
  private long countedBytes;

  private long limitBytes = FLOOR_BYTES;

  /** {@link #limitBytes}, lowered by the backlog of background work. */
  private long effectiveLimitBytes;

  /** What the backlog of background work alone allows. */
  private long ceilingBytes;

  private long lastPacedNanos;

  private long baseDelayNanos = NO_SAMPLE;
  private long intervalStartNanos;
  private long lastCommitNanos;
  private boolean exemptsBlockedPartitions;

  // Since the last tick.
  private long minDelayNanos = NO_SAMPLE;
  private int commitCount;
  private boolean wasFull;

  /**
   * Creates a window.
   *
   * @param maxBytes the upper bound of the limit, and of the bytes of blocked partitions
   */
  public CommitWindow(long maxBytes) {
    this.maxBytes = maxBytes;
    this.ceilingBytes = maxBytes;
    this.effectiveLimitBytes = Math.min(limitBytes, maxBytes);
  }

  /**
   * Lets a backlog of background work, such as compaction, slow the writes that cause it. {@code
   * source} is read on the event loop at every tick and must not block. It returns 0 while the work
   * keeps up, and rises to 1, at which bulk writes stop.
   */
  public void addBacklogSource(DoubleSupplier source) {
    backlogSources.add(source);
  }

  public long getLimitBytes() {
    return effectiveLimitBytes;
  }

  public boolean hasRoom() {
    return countedBytes < effectiveLimitBytes;
  }

  /** Returns whether a backlog of background work allows no bulk write at all. */
  public boolean isClosed() {
    return effectiveLimitBytes == 0;
  }

  /**
   * Returns whether a write for which there is room may start now. Any write fits into an empty
   * window, so no limit slows writes that exceed it, and they would raise the backlog until it
   * stops every caller. Instead they share one backlog's ceiling per interval.
   */
  public boolean tryStartWrite(int byteCount, long nowNanos) {
    if (byteCount <= MAX_UNPACED_BYTES || byteCount <= ceilingBytes || ceilingBytes == maxBytes) {
      return true;
    }
    if ((double) (nowNanos - lastPacedNanos) / INTERVAL_NANOS * ceilingBytes < byteCount) {
      return false;
    }

    lastPacedNanos = nowNanos;
    return true;
  }

  /** Wakes {@code job} once there is room, and at the next tick at the latest. */
  public void awaitRoom(LoopScheduler.Job job) {
    wasFull = true;
    if (!waitingJobs.contains(job)) {
      waitingJobs.add(job);
    }
  }

  public void handleTick(long nowNanos) {
    if (minDelayNanos != NO_SAMPLE) {
      exemptsBlockedPartitions = adjustLimit(nowNanos);
      lastCommitNanos = nowNanos;
    } else {
      // Without any commit, only further writes can show whether some partition is healthy.
      exemptsBlockedPartitions = nowNanos - lastCommitNanos >= INTERVAL_NANOS;
      if (exemptsBlockedPartitions) {
        lastCommitNanos = nowNanos;
        intervalStartNanos = nowNanos;
      }
    }
    minDelayNanos = NO_SAMPLE;
    commitCount = 0;
    wasFull = false;
    double backlog = 0;
    for (DoubleSupplier source : backlogSources) {
      backlog = Math.max(backlog, source.getAsDouble());
    }
    // The limit spans several orders of magnitude: at half of the backlog, a sixteenth remains.
    ceilingBytes = (long) Math.ceil(maxBytes * Math.pow(1 - Math.min(backlog, 1), 4));
    effectiveLimitBytes = Math.min(limitBytes, ceilingBytes);
    wakeJobs();
  }

  /** Returns whether the last tick's delay was within the target. */
  private boolean adjustLimit(long nowNanos) {
    baseDelayNanos = Math.min(baseDelayNanos, minDelayNanos);
    if (minDelayNanos - baseDelayNanos <= TARGET_NANOS) {
      intervalStartNanos = nowNanos;
      if ((wasFull || limitBytes < BURST_BYTES) && limitBytes == effectiveLimitBytes) {
        limitBytes = (long) (limitBytes / STEP_FACTOR);
      }
      return true;
    }
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      if (limitBytes == FLOOR_BYTES) {
        // No queue explains this delay, so the disks or the network have become slower.
        baseDelayNanos = minDelayNanos;
      }
      limitBytes = Math.max(FLOOR_BYTES, (long) (limitBytes * STEP_FACTOR));
    }
    return false;
  }

  private void addCountedBytes(long byteCount) {
    countedBytes += byteCount;
    if (!waitingJobs.isEmpty() && hasRoom()) {
      wakeJobs();
    }
  }

  private void wakeJobs() {
    waitingJobs.forEach(LoopScheduler.Job::wake);
    waitingJobs.clear();
  }

  public PartitionShare createShare() {
    return new PartitionShare();
  }

  /** The uncommitted records of one primary, which commit in order. */
  public final class PartitionShare {
    private long recordBytes;
    private long costBytes;

    /** The part of {@link #costBytes} that the window counts: that of the newest records. */
    private long countedCostBytes;

    private PartitionShare() {}

    public void addRecord(int byteCount) {
      recordBytes += byteCount;
      uncommittedBytes += byteCount;
      costBytes += byteCount + RECORD_OVERHEAD_BYTES;
      countedCostBytes += byteCount + RECORD_OVERHEAD_BYTES;
      countedBytes += byteCount + RECORD_OVERHEAD_BYTES;
    }

    /** Removes the oldest record, and returns whether {@link #addCommitDelay} should follow. */
    public boolean removeRecord(int byteCount) {
      recordBytes -= byteCount;
      uncommittedBytes -= byteCount;
      costBytes -= byteCount + RECORD_OVERHEAD_BYTES;
      limitCountedCost(costBytes);
      return commitCount++ % SAMPLE_PERIOD == 0;
    }

    public void addCommitDelay(long delayNanos) {
      minDelayNanos = Math.min(minDelayNanos, delayNanos);
    }

    public void removeAllRecords() {
      uncommittedBytes -= recordBytes;
      recordBytes = 0;
      costBytes = 0;
      limitCountedCost(0);
    }

    /**
     * Stops counting the records of a partition that waits for a failed replica, so that they do
     * not hold up the node's other partitions.
     *
     * @param lagNanos the age of the oldest uncommitted record
     */
    public void handleTick(long lagNanos) {
      if (exemptsBlockedPartitions
          && (baseDelayNanos == NO_SAMPLE ? lagNanos : lagNanos - baseDelayNanos)
              >= INTERVAL_NANOS) {
        limitCountedCost(0);
      }
    }

    /**
     * Returns whether bulk writes must be refused, because records that the limit does not hold
     * back have piled up: those of blocked partitions, or of writes that waited for rows or locks.
     */
    public boolean isOverflowing() {
      return uncommittedBytes > (countedCostBytes < costBytes ? maxBytes : 2 * maxBytes);
    }

    private void limitCountedCost(long maxCostBytes) {
      long removedBytes = Math.max(0, countedCostBytes - maxCostBytes);
      countedCostBytes -= removedBytes;
      addCountedBytes(-removedBytes);
    }
  }
}
