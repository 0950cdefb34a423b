package io.tenure.storage.log;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.log.LogPosition;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The archive's files, and which of them to delete. Used on the event loop. */
final class Retention {
  private static final Duration MAX_DEFERRAL = Duration.ofHours(1);

  private final NodeContext context;
  private final LogTable table;
  private final DiskSpace space;
  private final ArchiveDamage damage;
  private final NavigableMap<Integer, ArchiveFile> filesById = new TreeMap<>();

  /** Oldest first. Copied history is older than the files that were written before it. */
  private final NavigableSet<ArchiveFile> filesByAge =
      new TreeSet<>(
          Comparator.comparingLong(ArchiveFile::newestRecordNanos)
              .thenComparingInt(ArchiveFile::id));

  private final Map<Integer, Pin> pinsByFileId = new TreeMap<>();
  private @Nullable HeldFile heldFile;
  private long totalBytes;

  /** Until then, a reader that has started at the earliest record may need a file that is due. */
  private long deferralEndNanos = Long.MIN_VALUE;

  /** The files that are due, and kept only for such readers. */
  private final Map<Integer, Long> deletionNanosByFileId = new TreeMap<>();

  /** The highest index of each partition in those files. */
  private final Map<Integer, Long> deferredIndexesByPartition = new TreeMap<>();

  private long deferredBytes;

  /** The size limit when it last caused an early deletion or a refusal of copied history. */
  private long reachedLimitBytes;

  /**
   * States that {@code log} needs a file until it is checkpointed up to {@code index} or loses
   * records.
   */
  private record Pin(PartitionLog log, long removalCount, long index) {
    boolean isActive() {
      return log.removalCount == removalCount && log.checkpointedIndex < index;
    }
  }

  /** States that a file has the record of {@code log} at {@code index}, which was held. */
  private record HeldFile(int fileId, PartitionLog log, long index) {}

  Retention(
      NodeContext context,
      LogTable table,
      DiskSpace space,
      ArchiveDamage damage,
      List<ArchiveFile> files) {
    this.damage = damage;
    this.context = context;
    this.table = table;
    this.space = space;
    files.forEach(this::addFile);
  }

  void addFile(ArchiveFile file) {
    filesById.put(file.id(), file);
    filesByAge.add(file);
    totalBytes += file.fileBytes();
  }

  NavigableMap<Integer, ArchiveFile> getFilesById() {
    return filesById;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /**
   * By default an archive is no larger than the space that stays available, so n nodes that share a
   * disk leave 1 / (n + 1) of it.
   */
  boolean hasCapacityFor(long byteCount) {
    long remainingBytes = space.getAvailableBytes() - byteCount;
    long configuredBytes = context.settings().retentionBytes;
    return remainingBytes >= 0
        && totalBytes - deferredBytes + byteCount
            <= (configuredBytes > 0 ? configuredBytes : remainingBytes + deferredBytes);
  }

  /**
   * Keeps the files that become due from now on, for half of the retention or at most an hour.
   * Returns the partition's last index in the files that an earlier call keeps, or 0. A later
   * reader starts after it, so repeated calls extend no file's life.
   */
  long deferDeletions(int partition) {
    deferralEndNanos =
        context.loop().getNanos()
            + Math.min(context.settings().retention.toNanos() / 2, MAX_DEFERRAL.toNanos());
    return getDeferredIndex(partition);
  }

  /** Returns the partition's last index in the files whose deletion is deferred, or 0. */
  long getDeferredIndex(int partition) {
    return deferredIndexesByPartition.getOrDefault(partition, 0L);
  }

  /** A deferral yields at one and a half times the size limit, and to a shortage of space. */
  private boolean canDeferUntil(long deletionNanos) {
    return context.loop().getNanos() < deletionNanos
        && space.getAvailableBytes() >= 0
        && totalBytes - totalBytes / 3 <= computeLimitBytes();
  }

  /**
   * Returns whether {@code byteCount} bytes of history of {@code ageNanos} fit, if necessary in
   * place of older history. Otherwise the partitions that a node copies last would get none.
   */
  boolean acceptsHistory(long byteCount, long ageNanos) {
    boolean accepted =
        hasCapacityFor(byteCount)
            || (byteCount <= space.getAvailableBytes() && ageNanos < getOldestAgeNanos());
    if (!accepted) {
      reachedLimitBytes = computeLimitBytes();
    }
    return accepted;
  }

  /** The margin keeps a node at its limit from copying back each file that it deletes. */
  boolean hasRegainedCapacity() {
    return hasCapacityFor(0) && computeLimitBytes() > reachedLimitBytes + reachedLimitBytes / 8;
  }

  /** Returns the size at which {@link #hasCapacityFor} fails. */
  private long computeLimitBytes() {
    long usableBytes = Math.max(0, totalBytes + space.getAvailableBytes());
    long configuredBytes = context.settings().retentionBytes;
    return configuredBytes > 0 ? Math.min(configuredBytes, usableBytes) : usableBytes / 2;
  }

  /**
   * Extrapolates the archive's age to the size at which {@link #hasCapacityFor} fails, up to the
   * retention time.
   */
  Duration estimateWindow() {
    Duration configured = context.settings().retention;
    // A single file's age does not indicate the write rate.
    if (filesById.size() < 2) {
      return configured;
    }
    long usableBytes = totalBytes + Math.max(0, space.getAvailableBytes());
    long configuredBytes = context.settings().retentionBytes;
    double maxBytes =
        configuredBytes > 0 ? (double) Math.min(configuredBytes, usableBytes) : usableBytes / 2.0;
    return Duration.ofNanos(
        Math.min(configured.toNanos(), (long) (getOldestAgeNanos() * (maxBytes / totalBytes))));
  }

  long getOldestAgeNanos() {
    return filesById.isEmpty() ? 0 : getAgeNanos(filesByAge.first());
  }

  long getAgeNanos(ArchiveFile file) {
    return Math.max(
        0, table.clock.getElapsedNanos(context.loop().getNanos()) - file.newestRecordNanos());
  }

  boolean needsCheckpoint() {
    for (Pin pin : pinsByFileId.values()) {
      if (pin.isActive() && pin.index <= pin.log.commitIndex) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the oldest file that is due and not known to be pinned, or null. Skipping pinned files
   * keeps a stalled partition from filling the disk. A held file is not skipped, because the byte
   * limit would then delete other partitions' newest history.
   */
  @Nullable ArchiveFile findExpiredFile() {
    cancelObsoleteDeletions();
    for (ArchiveFile file : filesByAge) {
      Long deletionNanos = deletionNanosByFileId.get(file.id());
      if (deletionNanos != null && canDeferUntil(deletionNanos)) {
        continue;
      }
      if (deletionNanos == null
          && hasCapacityFor(0)
          && getAgeNanos(file) < context.settings().retention.toNanos()) {
        return null;
      }
      if (heldFile != null
          && heldFile.fileId == file.id()
          && isHeld(heldFile.log, heldFile.index)) {
        return null;
      }
      Pin pin = pinsByFileId.get(file.id());
      if ((pin == null || !pin.isActive()) && !damage.isDamaged(file)) {
        return file;
      }
    }
    return null;
  }

  /**
   * Forgets the deferred deletions once none of their files is due any more, as after space has
   * returned. They would coincide on all replicas, so none could copy its history back.
   */
  private void cancelObsoleteDeletions() {
    if (!deletionNanosByFileId.isEmpty()
        && totalBytes <= computeLimitBytes()
        && deletionNanosByFileId.keySet().stream()
            .map(filesById::get)
            .allMatch(file -> getAgeNanos(file) < context.settings().retention.toNanos())) {
      deletionNanosByFileId.clear();
      deferredIndexesByPartition.clear();
      deferredBytes = 0;
    }
  }

  /** A hold yields at the default size limit, so that a stalled learner cannot fill the disk. */
  private boolean isHeld(PartitionLog log, long index) {
    return index > log.heldAfterIndex && totalBytes <= space.getAvailableBytes();
  }

  /**
   * Moves the base of every log past its {@code blocks} in {@code file} and forgets the file, or
   * returns false if a log pins or holds it, or its deletion is deferred.
   */
  boolean tryRemoveFile(ArchiveFile file, List<ArchiveBlock> blocks) {
    boolean early = getAgeNanos(file) < context.settings().retention.toNanos();
    // See LogStore.mayLackHistory.
    boolean restorable =
        early && (context.settings().retentionBytes == 0 || space.getAvailableBytes() < 0);
    Map<Integer, LogPosition> basesByPartition = new LinkedHashMap<>();
    for (ArchiveBlock block : blocks) {
      PartitionLog log = table.getLog(block.partition());
      ArchiveIndex.Extent extent = log.findDependentExtent(block);
      if (extent == null) {
        continue;
      }
      long lastIndex = Math.min(extent.lastIndex(), block.getLastIndex());
      if (lastIndex > log.checkpointedIndex) {
        pinsByFileId.put(file.id(), new Pin(log, log.removalCount, lastIndex));
        return false;
      }
      if (isHeld(log, lastIndex)) {
        heldFile = new HeldFile(file.id(), log, lastIndex);
        return false;
      }
      if (lastIndex >= block.firstIndex()) {
        basesByPartition.put(
            log.partition, new LogPosition(restorable ? 0 : block.primaryEpoch(), lastIndex));
      } else if (!basesByPartition.containsKey(log.partition)) {
        // The block was truncated, but its header links to retained blocks in an older file.
        pinsByFileId.put(file.id(), new Pin(log, log.removalCount, Long.MAX_VALUE));
        return false;
      }
    }
    if (!deletionNanosByFileId.containsKey(file.id()) && canDeferUntil(deferralEndNanos)) {
      deletionNanosByFileId.put(file.id(), deferralEndNanos);
      deferredBytes += file.fileBytes();
      basesByPartition.forEach(
          (partition, base) ->
              deferredIndexesByPartition.merge(partition, base.index(), Math::max));
      return false;
    }
    basesByPartition.forEach(
        (partition, base) -> table.getLog(partition).removeThrough(base, file.newestRecordNanos()));
    if (early) {
      reachedLimitBytes = computeLimitBytes();
      context.counters().increment(Counters.Event.EARLY_HISTORY_DELETIONS);
    }
    removeFile(file);
    return true;
  }

  void removeFile(ArchiveFile file) {
    pinsByFileId.remove(file.id());
    damage.forgetFile(file.id());
    filesById.remove(file.id());
    filesByAge.remove(file);
    totalBytes -= file.fileBytes();
    if (deletionNanosByFileId.remove(file.id()) != null) {
      deferredBytes -= file.fileBytes();
    }
    if (deletionNanosByFileId.isEmpty()) {
      deferredIndexesByPartition.clear();
    }
  }
}
