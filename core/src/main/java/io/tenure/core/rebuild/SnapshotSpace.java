package io.tenure.core.rebuild;

import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.store.DiskUsage;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps a node's staged snapshots from spending its disk reserve (R16). */
final class SnapshotSpace {
  /** A write may be missing from {@link DiskUsage} for this long. */
  private static final long MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the deletion of history, and of the copies that earlier snapshots have replaced. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SHORTAGE_NANOS = 3 * TIMEOUT_NANOS;

  private final EventLoop loop;
  private final ReplicaLogs logs;

  /** The downloads that are staged beside an outdated copy. */
  private final List<Download> replacements = new ArrayList<>();

  private long shortageEndNanos = Long.MIN_VALUE;
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;

  SnapshotSpace(EventLoop loop, ReplicaLogs logs) {
    this.loop = loop;
    this.logs = logs;
    this.periodStartNanos = loop.getNanos();
  }

  /**
   * Admits the first replacement, and further ones while twice their estimated size fits. Otherwise
   * several could fill the disk before any has freed its outdated copy.
   */
  boolean tryStartReplacement(Download download) {
    replacements.removeIf(Download::isEnded);
    DiskUsage usage = logs.getStore().getDiskUsage();
    long replicaBytes = usage.usedBytes() / logs.getLogCount();
    if (!replacements.isEmpty()
        && usage.spareBytes() / 2 / (replacements.size() + 1) < replicaBytes) {
      return false;
    }
    replacements.add(download);
    return true;
  }

  /**
   * Returns how long a download waits for space. Once that has failed, outdated copies are given up
   * sooner, because the store may reclaim nothing until several are gone.
   */
  long getTimeoutNanos(boolean hasOutdatedCopy) {
    return hasOutdatedCopy && loop.getNanos() < shortageEndNanos
        ? MEASUREMENT_NANOS
        : TIMEOUT_NANOS;
  }

  void recordTimeout() {
    shortageEndNanos = loop.getNanos() + SHORTAGE_NANOS;
  }

  /**
   * Returns the size up to which an urgent snapshot is stored even in the last quarter of the
   * reserve: half of the free space, and at least 1 MiB.
   */
  long getSmallSnapshotBytes() {
    DiskUsage usage = logs.getStore().getDiskUsage();
    return Math.max(1 << 20, (usage.spareBytes() + usage.reserveBytes()) / 2);
  }

  /**
   * Returns whether {@code byteCount} more bytes fit above the reserve, and counts them if so. An
   * {@code urgent} download leaves only a quarter of it, for the node's other partitions.
   */
  boolean tryReserveBytes(int byteCount, boolean urgent) {
    long elapsedNanos = loop.getNanos() - periodStartNanos;
    if (elapsedNanos >= MEASUREMENT_NANOS) {
      previousPeriodBytes = elapsedNanos < 3 * MEASUREMENT_NANOS ? periodBytes : 0;
      periodBytes = 0;
      periodStartNanos = loop.getNanos();
    }
    DiskUsage usage = logs.getStore().getDiskUsage();
    long usableBytes = usage.spareBytes() + (urgent ? usage.reserveBytes() / 4 * 3 : 0);
    if ((!urgent && logs.getStore().isNearlyFull())
        || usableBytes < previousPeriodBytes + periodBytes + byteCount) {
      return false;
    }
    periodBytes += byteCount;
    return true;
  }
}
