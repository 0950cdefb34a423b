package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Worker;
import io.tenure.storage.FileHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs the archive's jobs one at a time and in rotation: archive a segment, write prepended
 * history, delete a file, verify a file, repair a file, drop damaged history, save kept indexes.
 * Used on the event loop.
 *
 * <p>A job creates its files, changes the {@link LogTable}, saves the manifest, and only then
 * deletes or recycles a file.
 */
final class Archiver {
  private static final long MAX_SCRUB_BYTES_PER_TICK = 8 << 20;

  /** A slice takes about 0.2 ms. */
  private static final int MAX_LOGS_PER_SLICE = 128;

  /** The small segments of tests and of the simulator have slices too. */
  private static final int SEGMENT_BYTES_PER_SLICED_LOG = 4096;

  private final NodeContext context;
  private final LogDirectory directory;
  private final ManifestFiles manifestFiles;
  private final LogTable table;
  private final DiskSpace space;
  private final ArchiveDamage damage;
  private final Journal journal;
  private final LogReader reader;
  private final Retention retention;
  private final HistoryBuffer history;
  private final BlockRepairs repairs;
  private final KeepRequests keepRequests;
  private final Worker worker;
  private final int logsPerSlice;

  /** Each starts its job and returns true, or returns false if there is nothing to do. */
  private final List<BooleanSupplier> jobs =
      List.of(
          this::archiveSegment,
          this::deleteExpiredFile,
          this::flushHistory,
          this::verifyNextFile,
          this::repairFile,
          this::dropDamagedHistory,
          this::saveKeptIndexes);

  private int nextJobIndex;
  private boolean busy;
  private boolean measuring;
  private int lastFileId;
  private int lastVerifiedFileId;
  private long scrubBudgetBytes;

  /** Used on the worker. */
  private final SegmentContent segmentContent = new SegmentContent();

  /** One partition's records in the segment that is being archived. */
  private record SegmentPart(
      int partition,
      long resetCount,
      long chainLocation,
      long nowMicros,
      int datedCount,
      RecordLocations records) {}

  /** The files that a job has written, and each partition's blocks in the order of the files. */
  private record Output(
      List<ArchiveWriter.WrittenFile> files, Map<Integer, List<ArchiveBlock>> blocksByPartition) {
    Output(List<ArchiveWriter.WrittenFile> files) {
      this(
          files,
          files.stream()
              .flatMap(written -> written.blocks().stream())
              .collect(Collectors.groupingBy(ArchiveBlock::partition)));
    }
  }

  Archiver(
      NodeContext context,
      Recovery recovery,
      DiskSpace space,
      Journal journal,
      LogReader reader,
      Retention retention,
      HistoryBuffer history,
      BlockRepairs repairs,
      KeepRequests keepRequests) {
    this.context = context;
    this.directory = recovery.directory;
    this.manifestFiles = recovery.manifestFiles;
    this.table = recovery.table;
    this.damage = recovery.damage;
    this.space = space;
    this.journal = journal;
    this.reader = reader;
    this.retention = retention;
    this.history = history;
    this.repairs = repairs;
    this.keepRequests = keepRequests;
    this.worker = context.workers().createWorker("archive-write");
    this.logsPerSlice =
        Math.clamp(
            context.settings().journalSegmentBytes / SEGMENT_BYTES_PER_SLICED_LOG,
            1,
            MAX_LOGS_PER_SLICE);
    if (!retention.getFilesById().isEmpty()) {
      lastFileId = retention.getFilesById().lastKey();
      // A random start covers every file of a node that restarts often.
      lastVerifiedFileId =
          context.loop().getRandom().nextInt(retention.getFilesById().firstKey(), lastFileId + 1);
    }
  }

  /** Runs once per second. */
  void onTick() {
    history.onTick();
    keepRequests.trimIfShortOfSpace();
    long bytesPerTick =
        Math.ceilDiv(retention.getTotalBytes(), context.settings().scrubInterval.toSeconds());
    scrubBudgetBytes =
        Math.min(
            retention.getTotalBytes(),
            scrubBudgetBytes + Math.min(MAX_SCRUB_BYTES_PER_TICK, bytesPerTick));
    if (!measuring) {
      measuring = true;
      measureFreeSpace(() -> measuring = false);
    }
  }

  void startNextJob() {
    for (int i = 0; i < jobs.size() && !busy; i++) {
      busy = jobs.get(nextJobIndex).getAsBoolean();
      nextJobIndex = (nextJobIndex + 1) % jobs.size();
    }
  }

  private void finishJob() {
    measureFreeSpace(() -> busy = false);
  }

  /**
   * Leaves the free space as it is, so that a write that found the disk full is not repeated before
   * the next tick or deletion.
   */
  private void abortJob() {
    busy = false;
    startNextJob();
  }

  private void measureFreeSpace(Runnable callback) {
    worker.submit(
        space::measureFreeSpace,
        measured -> {
          space.setFreeSpace(measured);
          callback.run();
          journal.retryWrites();
          startNextJob();
        });
  }

  private boolean archiveSegment() {
    if (!journal.hasFullSegment() || space.isFull()) {
      return false;
    }
    JournalSegment segment = journal.getOldestSegment();
    List<SegmentPart> parts = new ArrayList<>();
    visitLogs(
        0,
        log -> {
          int count = log.journalRecords.countBefore(segment.getEndPosition());
          if (count > 0) {
            parts.add(
                new SegmentPart(
                    log.partition,
                    log.resetCount,
                    log.archiveIndex.getChainLocation(),
                    log.getTimeMicros(context.loop().getNanos()),
                    log.countDatedRecords(),
                    log.journalRecords.copyRange(0, count)));
          }
        },
        () -> writeSegment(segment, parts));
    return true;
  }

  /** Visits the logs from {@code fromIndex} on, one slice in each iteration of the loop. */
  private void visitLogs(int fromIndex, Consumer<PartitionLog> visitor, Runnable onDone) {
    List<PartitionLog> logs = table.getLogs();
    int toIndex = Math.min(logs.size(), fromIndex + logsPerSlice);
    logs.subList(fromIndex, toIndex).forEach(visitor);
    if (toIndex < logs.size()) {
      context.loop().execute(() -> visitLogs(toIndex, visitor, onDone));
    } else {
      onDone.run();
    }
  }

  private void writeSegment(JournalSegment segment, List<SegmentPart> parts) {
    if (parts.isEmpty()) {
      context.loop().execute(() -> releaseSegment(segment, Map.of()));
    } else {
      writeFiles(
          false,
          () -> readSegment(segment, parts),
          output -> releaseSegment(segment, output.blocksByPartition()),
          this::abortJob);
    }
  }

  private List<RecordRun> readSegment(JournalSegment segment, List<SegmentPart> parts)
      throws IOException {
    segmentContent.readSegment(segment, parts.stream().map(SegmentPart::records).toList());
    return parts.stream()
        .map(
            part ->
                new RecordRun(
                    part.partition,
                    part.resetCount,
                    part.chainLocation,
                    part.nowMicros,
                    part.datedCount,
                    part.records.getCount(),
                    index -> segmentContent.openRecord(part.records, index)))
        .toList();
  }

  /** To a log that waits for its slice, the files are still being written. */
  private void releaseSegment(
      JournalSegment segment, Map<Integer, List<ArchiveBlock>> blocksByPartition) {
    visitLogs(
        0,
        log -> {
          for (ArchiveBlock block : blocksByPartition.getOrDefault(log.partition, List.of())) {
            log.indexBlock(block, log.archiveIndex, /* prepended= */ false);
          }
          log.markArchived(segment.getEndPosition());
        },
        () -> {
          journal.removeOldestSegment();
          saveManifest(
              () -> {
                reader.awaitReads(() -> journal.recycleSegment(segment));
                finishJob();
              });
        });
  }

  private boolean flushHistory() {
    if (space.isFull()) {
      history.releaseCallbacks();
      return false;
    }
    if (!history.isFlushDue()) {
      return false;
    }
    List<HistoryBuffer.Chunk> chunks = history.startFlush();
    List<RecordRun> runs = chunks.stream().map(this::toRun).toList();
    writeFiles(
        true,
        () -> runs,
        output -> {
          output.files().forEach(written -> table.indexBlocks(written.file(), written.blocks()));
          history.completeFlush(chunks);
          saveManifest(
              () -> {
                chunks.forEach(
                    chunk -> chunk.log().historyUnsaved = !chunk.log().pendingHistory.isEmpty());
                finishJob();
              });
        },
        () -> {
          history.abortFlush();
          abortJob();
        });
    return true;
  }

  private RecordRun toRun(HistoryBuffer.Chunk chunk) {
    return new RecordRun(
        chunk.log().partition,
        chunk.log().resetCount,
        ArchiveBlock.NO_LOCATION,
        chunk.log().getTimeMicros(context.loop().getNanos()),
        /* datedCount= */ chunk.records().size(),
        chunk.records().size(),
        index -> new ByteReader(chunk.records().get(index).getBytes()));
  }

  /** Writes the runs that {@code runReader} returns on the worker. */
  private void writeFiles(
      boolean prepended,
      Callable<List<RecordRun>> runReader,
      Consumer<Output> onWritten,
      Runnable onDiskFull) {
    int firstFileId = Math.incrementExact(lastFileId);
    long storeNanos = table.clock.getElapsedNanos(context.loop().getNanos());
    AgeSplitter splitter =
        new AgeSplitter(context.settings().retention.toNanos(), retention.getOldestAgeNanos());
    BooleanSupplier isUrgent = () -> prepended || journal.isArchivingUrgent();
    space.submitWrite(
        worker,
        () -> {
          List<List<RecordRun>> contents = splitter.splitRuns(runReader.call());
          // Recovery indexes the files in order of id, so each must adjoin the records before it.
          return new Output(
              ArchiveWriter.writeFiles(
                  directory,
                  firstFileId,
                  prepended,
                  storeNanos,
                  isUrgent,
                  prepended ? contents.reversed() : contents));
        },
        output -> {
          for (ArchiveWriter.WrittenFile written : output.files()) {
            lastFileId = written.file().id();
            retention.addFile(written.file());
          }
          onWritten.accept(output);
        },
        onDiskFull);
  }

  private boolean deleteExpiredFile() {
    ArchiveFile file = retention.findExpiredFile();
    if (file == null) {
      return false;
    }
    readIndex(
        file,
        blocks -> {
          if (retention.tryRemoveFile(file, blocks)) {
            deleteFile(file);
          } else {
            abortJob();
          }
        });
    return true;
  }

  private void deleteFile(ArchiveFile file) {
    Runnable deletion =
        () ->
            worker.run(
                () -> directory.directory().deleteUnusedFile(ArchiveFile.formatName(file.id())),
                this::finishJob);
    saveManifest(() -> reader.releaseFile(file.id(), deletion));
  }

  /** Passes the index of {@code file} to {@code callback}, or ends the job if it is damaged. */
  private void readIndex(ArchiveFile file, Consumer<List<ArchiveBlock>> callback) {
    worker.submit(
        () -> file.readIndex(directory),
        index -> {
          if (index.lacksBlocksOf(file)) {
            reindexFiles(0, new HashMap<>());
          } else {
            callback.accept(damage.acceptIndex(file, index));
          }
        });
  }

  /**
   * Rebuilds the logs' indexes as a start does, because their chains can pass through lost blocks.
   * Ends the job.
   *
   * @param indexesByPartition the result for the files up to {@code previousFileId}
   */
  private void reindexFiles(int previousFileId, Map<Integer, ArchiveIndex> indexesByPartition) {
    Function<PartitionLog, ArchiveIndex> indexSelector =
        log -> indexesByPartition.computeIfAbsent(log.partition, _ -> new ArchiveIndex());
    Map.Entry<Integer, ArchiveFile> next = retention.getFilesById().higherEntry(previousFileId);
    if (next != null) {
      ArchiveFile file = next.getValue();
      worker.submit(
          () -> file.readIndex(directory),
          index -> {
            table.indexBlocks(file, damage.acceptIndex(file, index), indexSelector);
            reindexFiles(file.id(), indexesByPartition);
          });
      return;
    }
    for (PartitionLog log : table.getLogs()) {
      EpochRanges epochs = log.archiveIndex.getEpochs();
      log.archiveIndex = indexSelector.apply(log);
      log.removalCount++;
      damage.markGaps(log, epochs);
    }
    abortJob();
  }

  private boolean dropDamagedHistory() {
    if (damage.dropCheckpointedHistory(context.loop().getNanos())) {
      saveManifest(this::finishJob);
      return true;
    }
    ArchiveDamage.DamagedFile damaged = damage.findReleasedFile();
    if (damaged == null) {
      return false;
    }
    if (damaged.blocks().isEmpty()) {
      retention.removeFile(damaged.file());
      deleteFile(damaged.file());
    } else if (space.isFull()) {
      return false;
    } else {
      replaceIndex(damaged.file(), damaged.endOffset(), damaged.blocks());
    }
    return true;
  }

  private boolean saveKeptIndexes() {
    List<Runnable> callbacks = keepRequests.applyReadyRequests();
    if (callbacks.isEmpty()) {
      return false;
    }
    saveManifest(
        () -> {
          callbacks.forEach(Runnable::run);
          finishJob();
        });
    return true;
  }

  private boolean verifyNextFile() {
    NavigableMap<Integer, ArchiveFile> filesById = retention.getFilesById();
    if (filesById.isEmpty()) {
      return false;
    }
    ArchiveFile file =
        Objects.requireNonNullElse(
                filesById.higherEntry(lastVerifiedFileId), filesById.firstEntry())
            .getValue();
    if (scrubBudgetBytes < file.fileBytes()) {
      return false;
    }
    scrubBudgetBytes -= file.fileBytes();
    lastVerifiedFileId = file.id();
    if (damage.isDamaged(file)) {
      return false;
    }
    verifyFile(file);
    return true;
  }

  private void verifyFile(ArchiveFile file) {
    readIndex(
        file,
        blocks ->
            worker.submit(
                () -> findDamagedBlocks(file, blocks),
                failures -> {
                  repairs.reportFile(file, blocks, failures);
                  finishJob();
                }));
  }

  /** Runs on the worker. The file's pages would displace stored values from the page cache. */
  private Map<ArchiveBlock, IOException> findDamagedBlocks(
      ArchiveFile file, List<ArchiveBlock> blocks) throws IOException {
    Map<ArchiveBlock, IOException> failures = ArchiveReader.findDamagedBlocks(directory, blocks);
    directory.directory().evictFile(ArchiveFile.formatName(file.id()));
    return failures;
  }

  /**
   * Stores a rebuilt index, verifies a file in which a read has found damage, or writes its blocks
   * that were fetched.
   */
  private boolean repairFile() {
    repairs.removeObsoleteRepairs(
        fileId -> {
          ArchiveFile file = retention.getFilesById().get(fileId);
          return file == null || damage.isDamaged(file);
        });
    ArchiveFile rebuilt = retention.getFilesById().get(damage.findRebuiltIndexFileId());
    if (rebuilt != null && !space.isFull()) {
      readIndex(rebuilt, blocks -> replaceIndex(rebuilt, rebuilt.indexOffset(), blocks));
      return true;
    }
    ArchiveFile unverified = retention.getFilesById().get(repairs.findUnverifiedFileId());
    if (unverified != null) {
      verifyFile(unverified);
      return true;
    }
    ArchiveFile file = retention.getFilesById().get(repairs.findRepairableFileId());
    if (file == null || space.isFull()) {
      return false;
    }
    NavigableMap<Long, byte[]> blocksByLocation = repairs.getReplacements(file.id());
    space.submitWrite(
        worker,
        () -> {
          ArchiveRewriter.replaceBlocks(directory, file, blocksByLocation);
          return blocksByLocation.keySet();
        },
        locations ->
            reader.releaseFile(
                file.id(),
                () -> {
                  repairs.completeRepairs(locations);
                  finishJob();
                }),
        this::abortJob);
    return true;
  }

  /** After a crash before the manifest has the new checksum, the index is rebuilt again. */
  private void replaceIndex(ArchiveFile file, int offset, List<ArchiveBlock> blocks) {
    space.submitWrite(
        worker,
        () -> ArchiveRewriter.replaceIndex(directory, file, offset, blocks),
        repaired -> {
          retention.removeFile(file);
          retention.addFile(repaired);
          saveManifest(() -> reader.releaseFile(file.id(), this::finishJob));
        },
        this::abortJob);
  }

  /**
   * The snapshot may include changes that are not durable yet, so the manifest is written only
   * after the snapshot's marker is.
   */
  private void saveManifest(Runnable onDurable) {
    long marker = context.loop().getRandom().nextLong();
    Manifest manifest =
        new Manifest(
            journal.getOldestSegment().generation,
            List.copyOf(retention.getFilesById().values()),
            marker,
            table.encodeSnapshot(),
            FileHeader.FORMAT_VERSION,
            table.encodeEpochs(),
            table.listHistoryMarks());
    journal.getBuffer().writeEnum(EntryType.SNAPSHOT_MARKER);
    journal.getBuffer().writeLong(marker);
    journal.requestSync(() -> writeManifest(manifest, onDurable));
    journal.suspendBackpressure();
  }

  private void writeManifest(Manifest manifest, Runnable onDurable) {
    space.submitWrite(
        worker,
        () -> {
          manifestFiles.writeManifest(manifest);
          return onDurable;
        },
        Runnable::run,
        () ->
            context
                .loop()
                .schedule(DiskLogStore.TICK_NANOS, () -> writeManifest(manifest, onDurable)));
  }
}
