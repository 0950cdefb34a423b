package io.tenure.storage.log;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.store.HistorySource;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.log.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged archive blocks by records from other replicas (R16). Used on the event loop.
 *
 * <p>Reads wait for a repair. If it takes long, the log's records up to the block are hidden: they
 * are not retained for this node's readers, but stay on disk and can repair other replicas. Only if
 * no replica has the block does {@link ArchiveDamage} drop them.
 *
 * <p>A block whose read has failed may be intact, so it is never hidden or dropped. If no peer
 * replaces it, the store fails.
 */
final class BlockRepairs {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockRepairs.class);
  private static final int MAX_WAIT_TICKS = 3;
  private static final int MAX_UNREADABLE_TICKS = 10;
  private static final int MAX_CONCURRENT_FETCHES = 8;
  private static final int MAX_BUFFERED_BYTES = 8 << 20;

  /** A replica may lack a block only until it has repaired a later header of the same chain. */
  private static final int MAX_EMPTY_FETCHES = 3;

  private static final class Repair {
    final PartitionLog log;
    final long resetCount;
    final long location;
    final List<Runnable> waitingReads = new ArrayList<>();

    /** The last index that the damage makes unreadable. */
    long lastIndex;

    /** Is null until the file's index has been read. */
    @Nullable ArchiveBlock block;

    @Nullable UnreadableDataException readFailure;
    int maxBytes;
    byte @Nullable [] replacement;
    int tickCount;
    int emptyFetchCount;
    boolean fetching;
    boolean fetchDue = true;

    Repair(PartitionLog log, long location, long lastIndex) {
      this.log = log;
      this.resetCount = log.resetCount;
      this.location = location;
      this.lastIndex = lastIndex;
    }

    int getFileId() {
      return ArchiveBlock.toFileId(location);
    }

    boolean isHiding() {
      return tickCount >= MAX_WAIT_TICKS && readFailure == null;
    }

    boolean isObsolete() {
      return log.resetCount != resetCount || lastIndex < log.getFirstStoredIndex();
    }
  }

  private final NodeContext context;
  private final LogTable table;
  private final ArchiveDamage damage;
  private final Runnable jobStarter;
  private final NavigableMap<Long, Repair> repairsByLocation = new TreeMap<>();

  /** A block that fails again after its repair is dropped, so that no read repeats for ever. */
  private final Set<Long> repairedLocations = new HashSet<>();

  /** The sizes of the unreadable blocks that no log needs, which a rewrite must not copy. */
  private final NavigableMap<Long, Integer> unusedBytesByLocation = new TreeMap<>();

  private @Nullable HistorySource source;
  private int fetchCount;

  /** {@code jobStarter} runs when there is work for the {@link Archiver}. */
  BlockRepairs(NodeContext context, LogTable table, ArchiveDamage damage, Runnable jobStarter) {
    this.context = context;
    this.table = table;
    this.damage = damage;
    this.jobStarter = jobStarter;
  }

  void setSource(HistorySource newSource) {
    source = newSource;
  }

  /**
   * Reports a block whose damage makes the record of {@code log} at {@code lastIndex} unreadable.
   */
  void reportBlock(PartitionLog log, long location, long lastIndex, IOException failure) {
    if (lastIndex < log.getFirstStoredIndex() || repairsByLocation.containsKey(location)) {
      return;
    }
    context.counters().increment(Counters.Event.ARCHIVE_CORRUPTIONS);
    LOGGER.error(
        "The archive is damaged; partition {} copies its records around index {} from peers: {}",
        log.partition,
        lastIndex,
        failure.getMessage());
    Repair repair = new Repair(log, location, lastIndex);
    Throwable cause = failure instanceof DamagedBlockException ? failure.getCause() : failure;
    repair.readFailure = cause instanceof UnreadableDataException unreadable ? unreadable : null;
    if (source == null || repairedLocations.contains(location)) {
      abandonRepair(repair);
    } else {
      repairsByLocation.put(location, repair);
      context.loop().execute(jobStarter);
    }
  }

  /** Runs {@code read} once the reported block at {@code location} is repaired or not retained. */
  void awaitRepair(long location, Runnable read) {
    Repair repair = repairsByLocation.get(location);
    if (repair == null) {
      read.run();
    } else {
      repair.waitingReads.add(read);
    }
  }

  /** Takes the result of verifying {@code file}, whose index is {@code blocks}. */
  void reportFile(
      ArchiveFile file, List<ArchiveBlock> blocks, Map<ArchiveBlock, IOException> failures) {
    failures.forEach(
        (block, failure) -> {
          PartitionLog log = table.getLog(block.partition());
          reportBlock(log, block.location(), findLastIndex(log, block), failure);
        });
    for (int i = 0; i < blocks.size(); i++) {
      ArchiveBlock block = blocks.get(i);
      Repair repair = repairsByLocation.get(block.location());
      int endOffset =
          i + 1 < blocks.size()
              ? ArchiveBlock.toOffset(blocks.get(i + 1).location())
              : file.indexOffset();
      int byteCount = endOffset - ArchiveBlock.toOffset(block.location());
      if (repair != null && repair.log.partition == block.partition()) {
        repair.block = block;
        repair.maxBytes = byteCount;
      } else if (repair == null && failures.get(block) instanceof UnreadableDataException) {
        unusedBytesByLocation.put(block.location(), byteCount);
      }
    }
    for (Repair repair : listRepairs()) {
      if (repair.getFileId() == file.id() && repair.block == null) {
        abandonRepair(repair);
      }
    }
    startFetches();
  }

  /** Runs once per second. */
  void onTick() {
    for (Repair repair : listRepairs()) {
      repair.fetchDue = true;
      repair.tickCount = Math.min(MAX_UNREADABLE_TICKS, repair.tickCount + 1);
      if (repair.isObsolete()) {
        removeRepair(repair);
      } else if (repair.readFailure != null
          && repair.replacement == null
          && repair.tickCount == MAX_UNREADABLE_TICKS) {
        abandonRepair(repair);
      } else if (repair.isHiding()) {
        if (repair.block != null) {
          // A truncation may have shortened the block.
          repair.lastIndex = Math.min(repair.lastIndex, findLastIndex(repair.log, repair.block));
        }
        updateDamagedIndex(repair.log);
        resumeReads(repair);
      }
    }
    startFetches();
  }

  /** Ends the repairs that no log needs, and those of files that are deleted or dropped. */
  void removeObsoleteRepairs(IntPredicate isFileUnusable) {
    for (Repair repair : listRepairs()) {
      if (repair.isObsolete() || isFileUnusable.test(repair.getFileId())) {
        removeRepair(repair);
      }
    }
  }

  /** Returns the id of a file in which only a read has found damage so far, or 0. */
  int findUnverifiedFileId() {
    return repairsByLocation.values().stream()
        .filter(repair -> repair.block == null)
        .mapToInt(Repair::getFileId)
        .findFirst()
        .orElse(0);
  }

  /** Returns the id of a file that has replacements and awaits no more of them now, or 0. */
  int findRepairableFileId() {
    Set<Integer> awaitedFileIds = new HashSet<>();
    for (Repair repair : repairsByLocation.values()) {
      if ((repair.fetching && repair.tickCount == 0)
          || (repair.readFailure != null && repair.replacement == null)) {
        awaitedFileIds.add(repair.getFileId());
      }
    }
    return repairsByLocation.values().stream()
        .filter(
            repair -> repair.replacement != null && !awaitedFileIds.contains(repair.getFileId()))
        .mapToInt(Repair::getFileId)
        .findFirst()
        .orElse(0);
  }

  /** Returns the fetched blocks of a file by their location. */
  NavigableMap<Long, byte[]> getReplacements(int fileId) {
    NavigableMap<Long, byte[]> blocksByLocation = new TreeMap<>();
    unusedBytesByLocation
        .subMap(ArchiveBlock.toLocation(fileId, 0), ArchiveBlock.toLocation(fileId + 1, 0))
        .forEach((location, byteCount) -> blocksByLocation.put(location, new byte[byteCount]));
    for (Repair repair : repairsByLocation.values()) {
      if (repair.getFileId() == fileId && repair.replacement != null) {
        blocksByLocation.put(repair.location, repair.replacement);
      }
    }
    return blocksByLocation;
  }

  /** Notes that the blocks at {@code locations} are durable, and that reads use the new file. */
  void completeRepairs(Collection<Long> locations) {
    repairedLocations.addAll(locations);
    unusedBytesByLocation.keySet().removeAll(locations);
    for (long location : locations) {
      Repair repair = repairsByLocation.get(location);
      if (repair != null) {
        LOGGER.info(
            "Partition {} has repaired its archive around index {}",
            repair.log.partition,
            repair.lastIndex);
        removeRepair(repair);
      }
    }
    startFetches();
  }

  private List<Repair> listRepairs() {
    return List.copyOf(repairsByLocation.values());
  }

  /** Returns the last index that needs {@code block}, or 0. */
  private static long findLastIndex(PartitionLog log, ArchiveBlock block) {
    ArchiveIndex.Extent extent = log.findDependentExtent(block);
    return extent == null ? 0 : Math.min(extent.lastIndex(), block.getLastIndex());
  }

  private void startFetches() {
    long bufferedBytes = 0;
    for (Repair repair : repairsByLocation.values()) {
      bufferedBytes += repair.replacement == null ? 0 : repair.replacement.length;
    }
    for (Repair repair : listRepairs()) {
      if (source == null
          || fetchCount == MAX_CONCURRENT_FETCHES
          || bufferedBytes >= MAX_BUFFERED_BYTES) {
        return;
      }
      ArchiveBlock block = repair.block;
      if (block == null || repair.replacement != null || repair.fetching || !repair.fetchDue) {
        continue;
      }
      repair.fetchDue = false;
      long toIndex = findLastIndex(repair.log, block);
      if (toIndex < block.firstIndex()) {
        // Its records were truncated, but its header links to earlier blocks.
        setRecords(repair, block, List.of());
      } else {
        repair.fetching = true;
        fetchCount++;
        source.fetchRecords(
            block.partition(),
            block.firstIndex(),
            toIndex,
            records -> handleFetch(repair, block, toIndex, records));
      }
    }
  }

  private void handleFetch(
      Repair repair, ArchiveBlock block, long toIndex, Optional<List<LogRecord>> result) {
    fetchCount--;
    repair.fetching = false;
    if (result.isPresent() && repair.equals(repairsByLocation.get(repair.location))) {
      List<LogRecord> records = result.get();
      if (!records.isEmpty() && records.getLast().getIndex() == toIndex) {
        setRecords(repair, block, records);
      } else if (++repair.emptyFetchCount == MAX_EMPTY_FETCHES) {
        abandonRepair(repair);
      }
    }
    startFetches();
    context.loop().execute(jobStarter);
  }

  private void setRecords(Repair repair, ArchiveBlock block, List<LogRecord> records) {
    repair.replacement = ArchiveRewriter.encodeBlock(block, records, repair.maxBytes);
    if (repair.replacement == null) {
      abandonRepair(repair);
    }
  }

  private void abandonRepair(Repair repair) {
    if (!repair.isObsolete()) {
      if (repair.readFailure != null) {
        throw new UncheckedIOException(repair.readFailure);
      }
      long lastIndex =
          repair.block == null ? repair.lastIndex : findLastIndex(repair.log, repair.block);
      LOGGER.error(
          "Partition {} cannot repair its archive, and drops its history up to index {}",
          repair.log.partition,
          lastIndex);
      damage.markDamaged(repair.log, Math.min(lastIndex, repair.log.archivedIndex));
    }
    removeRepair(repair);
  }

  private void removeRepair(Repair repair) {
    repairsByLocation.remove(repair.location);
    updateDamagedIndex(repair.log);
    resumeReads(repair);
  }

  private void updateDamagedIndex(PartitionLog log) {
    long damagedIndex = log.lostIndex;
    for (Repair repair : repairsByLocation.values()) {
      if (repair.log.equals(log) && repair.isHiding() && !repair.isObsolete()) {
        damagedIndex = Math.max(damagedIndex, Math.min(repair.lastIndex, log.archivedIndex));
      }
    }
    damagedIndex = damagedIndex > log.base.index() ? damagedIndex : 0;
    if (damagedIndex != log.damagedIndex) {
      log.damagedIndex = damagedIndex;
      log.removalCount++;
    }
  }

  private void resumeReads(Repair repair) {
    repair.waitingReads.forEach(context.loop()::execute);
    repair.waitingReads.clear();
  }
}
