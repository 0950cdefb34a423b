package io.tenure.storage.log;

import io.tenure.core.Counters;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits damage that {@link BlockRepairs} cannot repair to the history of the affected logs (R16).
 * Used on the event loop.
 *
 * <p>A log's records up to such damage stop being retained at once. They are dropped durably only
 * when flushed state covers them, and can then be copied from a peer.
 */
final class ArchiveDamage {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveDamage.class);

  private final Counters counters;
  private final LogTable table;
  private final BitSet damagedPartitions = new BitSet();
  private final List<Integer> droppedPartitions = new ArrayList<>();
  private final NavigableMap<Integer, ArchiveFile> damagedFilesById = new TreeMap<>();
  private final NavigableSet<Integer> rebuiltIndexFileIds = new TreeSet<>();

  ArchiveDamage(Counters counters, LogTable table) {
    this.counters = counters;
    this.table = table;
  }

  /** Returns the blocks of {@code file}, and notes the file if {@code index} was rebuilt. */
  List<ArchiveBlock> acceptIndex(ArchiveFile file, ArchiveFile.Index index) {
    IOException failure = index.failure();
    if (failure == null) {
      return index.blocks();
    }
    if (rebuiltIndexFileIds.add(file.id())) {
      counters.increment(Counters.Event.ARCHIVE_CORRUPTIONS);
      LOGGER.error("An archive file's index is rebuilt from its blocks: {}", failure.getMessage());
    }
    return table.assignResetCounts(index.blocks());
  }

  /** Returns the id of a file whose rebuilt index is not stored yet, or 0. */
  int findRebuiltIndexFileId() {
    return rebuiltIndexFileIds.isEmpty() ? 0 : rebuiltIndexFileIds.first();
  }

  void forgetRebuiltIndex(int fileId) {
    rebuiltIndexFileIds.remove(fileId);
  }

  /** Reports a file whose index can be neither read nor rebuilt. */
  void reportFile(ArchiveFile file, DataDamagedException failure) {
    counters.increment(Counters.Event.ARCHIVE_CORRUPTIONS);
    LOGGER.error(
        "The archive is damaged; the history up to this file is dropped and copied from peers: {}",
        failure.getMessage());
    damagedFilesById.put(file.id(), file);
    forgetRebuiltIndex(file.id());
    for (PartitionLog log : table.getLogs()) {
      markDamaged(log, log.archiveIndex.getLastDependentIndex(file.id()));
    }
  }

  void markDamaged(PartitionLog log, long lastIndex) {
    if (lastIndex > Math.max(log.base.index(), log.lostIndex)) {
      log.lostIndex = lastIndex;
      log.damagedIndex = Math.max(log.damagedIndex, lastIndex);
      log.removalCount++;
      damagedPartitions.set(log.partition);
    }
  }

  boolean isDamaged(ArchiveFile file) {
    return damagedFilesById.containsKey(file.id());
  }

  boolean needsCheckpoint() {
    return !damagedPartitions.isEmpty()
        && damagedPartitions.stream()
            .mapToObj(table::getLog)
            .anyMatch(
                log -> log.checkpointedIndex < log.lostIndex && log.lostIndex <= log.commitIndex);
  }

  /** Drops the damaged history that flushed state covers, and returns whether there was any. */
  boolean dropCheckpointedHistory(long nowNanos) {
    boolean dropped = false;
    for (int partition : damagedPartitions.stream().toArray()) {
      PartitionLog log = table.getLog(partition);
      if (log.lostIndex > 0 && log.lostIndex <= log.checkpointedIndex) {
        // See LogStore.mayLackHistory.
        log.advanceBase(new LogPosition(0, log.lostIndex), table.clock.getElapsedNanos(nowNanos));
        droppedPartitions.add(partition);
        dropped = true;
      }
      damagedPartitions.set(partition, log.lostIndex > 0);
    }
    return dropped;
  }

  /** Returns and forgets a damaged file that no log depends on any more, or returns null. */
  @Nullable ArchiveFile takeUnusedFile() {
    return damagedFilesById.isEmpty() || !damagedPartitions.isEmpty()
        ? null
        : damagedFilesById.pollFirstEntry().getValue();
  }

  List<Integer> takeDroppedPartitions() {
    List<Integer> partitions = List.copyOf(droppedPartitions);
    droppedPartitions.clear();
    return partitions;
  }
}
