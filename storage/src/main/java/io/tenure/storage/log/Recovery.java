package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Rebuilds the store from its directory at start-up, and makes durable all that it read (R16).
 * Blocks.
 */
final class Recovery {
  /** The page size: the kernel rewrites a whole page when any part of it changes. */
  private static final int DEFAULT_SECTOR_BYTES = 4096;

  final LogDirectory directory;
  final ManifestFiles manifestFiles;
  final ArchiveDamage damage;
  final LogTable table = new LogTable();
  final List<JournalSegment> segments = new ArrayList<>();
  final List<ArchiveFile> archiveFiles = new ArrayList<>();

  /** The files that recovery has not found a use for so far. */
  private final Set<String> unusedNames;

  private final List<DiskFile> openFiles = new ArrayList<>();

  private Recovery(NodeContext context, LogDirectory directory) throws IOException {
    this.damage = new ArchiveDamage(context.counters(), table);
    this.directory = directory;
    this.manifestFiles = new ManifestFiles(directory);
    this.unusedNames = new TreeSet<>(directory.directory().listFiles());
  }

  static Recovery recoverStore(NodeContext context, Directory directory) throws IOException {
    Recovery recovery = new Recovery(context, new LogDirectory(directory, context.clusterId()));
    try {
      recovery.recoverFiles(context);
      recovery.openFiles.clear();
      return recovery;
    } catch (MalformedDataException failure) {
      throw new DataDamagedException("the log cannot be decoded: " + failure.getMessage(), failure);
    } finally {
      for (DiskFile file : recovery.openFiles) {
        file.close();
      }
    }
  }

  private void recoverFiles(NodeContext context) throws IOException {
    Manifest manifest = manifestFiles.readManifest(unusedNames);
    unusedNames.removeIf(
        name ->
            !name.matches(
                "(%s|%s)[0-9]{10}".formatted(JournalSegment.NAME_PREFIX, ArchiveFile.NAME_PREFIX)));
    if (manifest == null) {
      createStore(context);
    } else {
      JournalReplay replay = new JournalReplay(table, manifest);
      recoverJournal(manifest, replay);
      recoverArchive(manifest, replay);
      eraseTornBatch(segments.getLast());
      manifestFiles.upgradeFormat(manifest);
      for (String name : unusedNames) {
        directory.directory().deleteFile(name);
      }
    }
    directory.directory().sync();
  }

  private void createStore(NodeContext context) throws IOException {
    int generation = Manifest.INITIAL.firstGeneration();
    if (!claimUnusedSegment(generation) || !unusedNames.isEmpty()) {
      throw new DataDamagedException(
          "the log has data, but neither of the files %s is intact".formatted(ManifestFiles.NAMES));
    }
    int capacityBytes =
        Math.min(SegmentPool.INITIAL_CAPACITY_BYTES, context.settings().journalSegmentBytes);
    int sectorBytes =
        capacityBytes < SegmentPool.INITIAL_CAPACITY_BYTES
            ? JournalSegment.MIN_SECTOR_BYTES
            : DEFAULT_SECTOR_BYTES;
    JournalSegment segment =
        JournalSegment.create(
            directory,
            generation,
            context.loop().getRandom().nextLong(),
            sectorBytes,
            capacityBytes);
    openFiles.add(segment.file);
    segments.add(segment);
    manifestFiles.writeManifest(Manifest.INITIAL);
  }

  private void recoverJournal(Manifest manifest, JournalReplay replay) throws IOException {
    int generation = manifest.firstGeneration();
    boolean sealed = true;
    while (sealed) {
      JournalSegment segment = openSegment(generation++);
      segment.startPosition = segments.isEmpty() ? 0 : segments.getLast().getEndPosition();
      segments.add(segment);
      sealed = replay.replaySegment(segment);
    }
    // Only the last seal and the last batch can lack a successful sync. The batch was rewritten
    // by the replay, and eraseTornBatch syncs it.
    if (segments.size() > 1) {
      segments.get(segments.size() - 2).writeSeal();
    }
    if (!claimUnusedSegment(generation)) {
      throw new DataDamagedException(
          "file %s: the seal fails its checksum".formatted(segments.getLast().name));
    }
    if (!replay.isSnapshotRestored()) {
      throw new DataDamagedException(
          "file %s ends at offset %d, before a batch that the manifest refers to"
              .formatted(segments.getLast().name, segments.getLast().endOffset));
    }
  }

  private JournalSegment openSegment(int generation) throws IOException {
    String name = JournalSegment.formatName(generation);
    claimFile(name);
    DiskFile file = directory.openFile(name);
    openFiles.add(file);
    JournalSegment segment = JournalSegment.readHeader(directory, file, generation);
    if (segment == null) {
      throw new DataDamagedException("file %s: the header fails its checksum".formatted(name));
    }
    return segment;
  }

  /**
   * Keeps the pre-written file of {@code generation}, if there is one, for reuse. Returns false if
   * it has received a batch.
   */
  private boolean claimUnusedSegment(int generation) throws IOException {
    String name = JournalSegment.formatName(generation);
    if (!unusedNames.remove(name)) {
      return true;
    }
    try (DiskFile file = directory.openFile(name)) {
      JournalSegment segment = JournalSegment.readHeader(directory, file, generation);
      if (segment == null) {
        return true;
      }
      int length =
          (int)
              Math.min(
                  file.getSize(), segment.getFirstOffset() + JournalSegment.BATCH_HEADER_BYTES);
      return !segment.hasBatchHeader(
          LogDirectory.readBytes(file, name, 0, length), segment.getFirstOffset());
    }
  }

  private void recoverArchive(Manifest manifest, JournalReplay replay) throws IOException {
    Map<Integer, EpochRanges> epochsByPartition =
        table.decodeEpochs(new ByteReader(manifest.epochs()));
    boolean hasEpochs = manifest.epochs().length > 0;
    boolean damaged = false;
    for (ArchiveFile file : manifest.files()) {
      unusedNames.remove(ArchiveFile.formatName(file.id()));
      table.indexBlocks(file, damage.acceptIndex(file, file.readIndex(directory)));
      damaged |= damage.isDamaged(file);
      if (damage.isDamaged(file) && !hasEpochs) {
        // Earlier files may hold truncated records that only this file replaced.
        table.getLogs().forEach(log -> log.archiveIndex.removeFrom(0));
      }
      archiveFiles.add(file);
    }
    for (PartitionLog log : table.getLogs()) {
      EpochRanges epochs = epochsByPartition.getOrDefault(log.partition, new EpochRanges());
      long lastIndex = Math.min(log.archivedIndex, replay.getLastKeptIndex(log.partition));
      log.archiveIndex.removeFrom(lastIndex + 1);
      log.archiveIndex.removeOtherEpochs(epochs, log.base.index());
      if (damaged) {
        damage.markGaps(log, hasEpochs ? epochs : log.archiveIndex.getEpochs());
      } else if (log.archiveIndex.getLastMissingIndex(log.archivedIndex) > log.base.index()) {
        throw new DataDamagedException(
            "partition %d: the archive lacks records between index %d and %d"
                .formatted(log.partition, log.base.index() + 1, log.archivedIndex));
      }
    }
  }

  /**
   * Without its header, a dropped batch cannot be completed by the sectors of a later torn write.
   */
  private void eraseTornBatch(JournalSegment segment) throws IOException {
    int length = Math.clamp(segment.file.getSize() - segment.endOffset, 0, segment.sectorBytes);
    directory.writeBytes(segment.file, segment.endOffset, new byte[length], length);
    segment.file.sync();
  }

  private void claimFile(String name) throws DataDamagedException {
    if (!unusedNames.remove(name)) {
      throw new DataDamagedException("file %s is missing".formatted(name));
    }
  }
}
