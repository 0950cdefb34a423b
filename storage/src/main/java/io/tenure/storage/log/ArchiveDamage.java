package io.tenure.storage.log;

import io.tenure.core.Counters;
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
 * <p>A log's records up to such damage stop being retained at once. Its base moves there only when
 * flushed state covers them, and they can then be copied from a peer. The intact records before
 * those of a lost file stay in the {@link ArchiveIndex}, so only the gap needs a copy.
 */
final class ArchiveDamage {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveDamage.class);

  /**
   * A file that has lost records, and the {@code blocks} before {@code endOffset} that it keeps.
   */
  record DamagedFile(ArchiveFile file, List<ArchiveBlock> blocks, int endOffset) {}

  private final Counters counters;
  private final LogTable table;
  private final BitSet damagedPartitions = new BitSet();
  private final List<Integer> droppedPartitions = new ArrayList<>();
  private final NavigableMap<Integer, DamagedFile> damagedFilesById = new TreeMap<>();
  private final NavigableSet<Integer> rebuiltIndexFileIds = new TreeSet<>();

  ArchiveDamage(Counters counters, LogTable table) {
    this.counters = counters;
    this.table = table;
  }

  /** Returns the intact blocks of {@code file}, and notes the file if {@code index} was rebuilt. */
  List<ArchiveBlock> acceptIndex(ArchiveFile file, ArchiveFile.Index index) {
    IOException failure = index.failure();
    if (failure == null) {
      return index.blocks();
    }
    List<ArchiveBlock> blocks = table.assignResetCounts(index.blocks());
    if (index.lacksBlocksOf(file)) {
      rebuiltIndexFileIds.remove(file.id());
      DamagedFile damaged = new DamagedFile(file, blocks, index.endOffset());
      if (damagedFilesById.put(file.id(), damaged) == null) {
        counters.increment(Counters.Event.ARCHIVE_CORRUPTIONS);
        LOGGER.error(
            "The archive is damaged; the lost records of this file are copied from peers: {}",
            failure.getMessage());
      }
    } else if (rebuiltIndexFileIds.add(file.id())) {
      counters.increment(Counters.Event.ARCHIVE_CORRUPTIONS);
      LOGGER.error("An archive file's index is rebuilt from its blocks: {}", failure.getMessage());
    }
    return blocks;
  }

  /** Returns the id of a file whose rebuilt index is not stored yet, or 0. */
  int findRebuiltIndexFileId() {
    return rebuiltIndexFileIds.isEmpty() ? 0 : rebuiltIndexFileIds.first();
  }

  /**
   * Ends the retention of {@code log} after its last gap, once its index has been rebuilt without
   * the lost blocks. Earlier files may hold truncated records that only those blocks replaced.
   */
  void markGaps(PartitionLog log, EpochRanges expected) {
    log.archiveIndex.removeOtherEpochs(expected, Long.MAX_VALUE);
    markDamaged(log, log.archiveIndex.getLastMissingIndex(log.archivedIndex));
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
        if (log.archiveIndex.hasIndex(log.lostIndex)) {
          // No replica has this damaged block, so no copy can make the earlier records readable.
          log.archiveIndex.removeThrough(log.lostIndex);
          log.raiseTrimIndex(log.lostIndex + 1);
        }
        // See LogStore.mayLackHistory.
        log.advanceBase(new LogPosition(0, log.lostIndex), table.clock.getElapsedNanos(nowNanos));
        droppedPartitions.add(partition);
        dropped = true;
      }
      damagedPartitions.set(partition, log.lostIndex > 0);
    }
    return dropped;
  }

  /** Returns a damaged file whose lost blocks no log depends on any more, or null. */
  @Nullable DamagedFile findReleasedFile() {
    return damagedFilesById.isEmpty() || !damagedPartitions.isEmpty()
        ? null
        : damagedFilesById.firstEntry().getValue();
  }

  void forgetFile(int fileId) {
    damagedFilesById.remove(fileId);
    rebuiltIndexFileIds.remove(fileId);
  }

  List<Integer> takeDroppedPartitions() {
    List<Integer> partitions = List.copyOf(droppedPartitions);
    droppedPartitions.clear();
    return partitions;
  }
}
