package io.tenure.core.rebuild;

import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.store.DiskUsage;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's staged snapshots and urgent replays, taken together, from spending its disk
 * reserve (R16).
 */
final class SnapshotSpace {
  /** A write may be missing from {@link DiskUsage} for this long. */
  private static final long MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the deletion of history, and of the copies that earlier snapshots have replaced. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SHORTAGE_NANOS = 3 * TIMEOUT_NANOS;

  /** A record is written to the journal, the archive and the state, and then compacted. */
  private static final int REPLAY_AMPLIFICATION = 4;

  /** A replay of this size fits in the journal's pre-written segment. */
  private static final long MIN_REPLAY_BYTES = 64 << 10;

  private final EventLoop loop;
  private final ReplicaLogs logs;

  /** The downloads that are staged beside an outdated copy. */
  private final List<Download> replacements = new ArrayList<>();

  /** The one download that may take half of the last free space, and the size of that half. */
  private @Nullable Download largeDownload;

  private long largeDownloadBytes;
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
   * Returns whether an urgent {@code download} may grow by {@code byteCount} to {@code totalBytes}
   * even in the last quarter of the reserve, and counts the bytes if so. One download at a time may
   * take half of the free space, and at least 1 MiB. All others together take less than the rest.
   */
  boolean tryReserveLastBytes(Download download, int byteCount, long totalBytes) {
    DiskUsage usage = logs.getStore().getDiskUsage();
    long halfBytes = Math.max(0, usage.spareBytes() + usage.reserveBytes() - getRecentBytes()) / 2;
    if (totalBytes > halfBytes / DownloadScheduler.MAX_DOWNLOADS_WITH_URGENT / 2) {
      if (largeDownload == null || largeDownload.isEnded()) {
        largeDownload = download;
        largeDownloadBytes = 1 << 20;
      }
      if (!largeDownload.equals(download)) {
        return false;
      }
      largeDownloadBytes = Math.max(largeDownloadBytes, halfBytes);
      if (totalBytes > largeDownloadBytes) {
        return false;
      }
    }
    periodBytes += byteCount;
    return true;
  }

  /** Implements {@link io.tenure.core.replication.ReplicaTransfer#tryReserveReplay}. */
  boolean tryReserveReplay(long byteCount, long totalBytes, boolean lastResort) {
    DiskUsage usage = logs.getStore().getDiskUsage();
    long freeBytes = usage.freeBytes() - getRecentBytes();
    long storedBytes = REPLAY_AMPLIFICATION * byteCount;
    long limitBytes = Math.min(usage.reserveBytes() / 16, freeBytes / REPLAY_AMPLIFICATION / 2);
    if (totalBytes > Math.max(MIN_REPLAY_BYTES, limitBytes)
        && !(lastResort && freeBytes - storedBytes >= usage.reserveBytes() / 16)) {
      return false;
    }
    periodBytes += storedBytes;
    return true;
  }

  /** Returns the reserved bytes that {@link DiskUsage} may not show yet. */
  private long getRecentBytes() {
    long elapsedNanos = loop.getNanos() - periodStartNanos;
    if (elapsedNanos >= MEASUREMENT_NANOS) {
      previousPeriodBytes = elapsedNanos < 3 * MEASUREMENT_NANOS ? periodBytes : 0;
      periodBytes = 0;
      periodStartNanos = loop.getNanos();
    }
    return previousPeriodBytes + periodBytes;
  }

  /**
   * Returns whether {@code byteCount} more bytes fit above the reserve, and counts them if so. An
   * {@code urgent} download leaves only a quarter of it, for the node's other partitions.
   */
  boolean tryReserveBytes(int byteCount, boolean urgent) {
    long recentBytes = getRecentBytes();
    DiskUsage usage = logs.getStore().getDiskUsage();
    long usableBytes = usage.spareBytes() + (urgent ? usage.reserveBytes() / 4 * 3 : 0);
    if ((!urgent && logs.getStore().isNearlyFull()) || usableBytes < recentBytes + byteCount) {
      return false;
    }
    periodBytes += byteCount;
    return true;
  }
}
