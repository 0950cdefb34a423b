package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies the entries of journal segments to a {@link LogTable} at start-up.
 *
 * <p>The entries before the manifest's marker lack their predecessors, and serve only to locate
 * records. The snapshot then supplies all other state.
 */
final class JournalReplay {
  private static final EntryType[] ENTRY_TYPES = EntryType.values();

  private final LogTable table;
  private final Manifest manifest;

  /** Where the records end that a reset after the snapshot has kept. */
  private final Map<Integer, Long> keptIndexesByPartition = new HashMap<>();

  private boolean snapshotRestored;

  JournalReplay(LogTable table, Manifest manifest) {
    this.table = table;
    this.manifest = manifest;
    this.snapshotRestored = manifest.snapshot().length == 0;
  }

  boolean isSnapshotRestored() {
    return snapshotRestored;
  }

  /** Returns the last index at which the manifest's epochs still describe {@code partition}. */
  long getLastKeptIndex(int partition) {
    return keptIndexesByPartition.getOrDefault(partition, Long.MAX_VALUE);
  }

  /**
   * Applies the intact batches of {@code segment}, sets its end offset, and returns whether it is
   * sealed.
   */
  boolean replaySegment(JournalSegment segment) throws IOException {
    byte[] content =
        LogDirectory.readBytes(
            segment.file,
            segment.name,
            0,
            Math.toIntExact(Math.max(segment.fileBytes, segment.file.getSize())));
    ByteReader seal = segment.decodeBatch(content, segment.getSealOffset());
    int limit = seal == null ? content.length : seal.readInt();
    int lastBatchOffset = segment.endOffset;
    while (segment.endOffset < limit) {
      ByteReader payload = segment.decodeBatch(content, segment.endOffset);
      if (payload == null) {
        if (seal != null || hasLaterBatch(segment, content)) {
          throw new DataDamagedException(
              "file %s: the synced batch at offset %d fails its checksum"
                  .formatted(segment.name, segment.endOffset));
        }
        break;
      }
      lastBatchOffset = segment.endOffset;
      segment.endOffset += segment.getBatchBytes(payload.getRemaining());
      replayEntries(payload, segment.startPosition - segment.getFirstOffset());
    }
    if (seal == null) {
      segment.rewriteRange(content, lastBatchOffset, segment.endOffset);
    }
    return seal != null;
  }

  private static boolean hasLaterBatch(JournalSegment segment, byte[] content) {
    for (int offset = segment.endOffset + segment.sectorBytes;
        offset < content.length;
        offset += segment.sectorBytes) {
      if (segment.hasBatchHeader(content, offset)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Applies the entries in {@code reader}, whose array starts at journal position {@code
   * arrayPosition}.
   */
  void replayEntries(ByteReader reader, long arrayPosition) throws DataDamagedException {
    while (reader.getRemaining() > 0) {
      switch (reader.readEnum(ENTRY_TYPES)) {
        case RECORD -> {
          PartitionLog log = decodeLog(reader);
          LogRecord record = LogRecord.decode(reader);
          replayRecord(log, record, arrayPosition + reader.getOffset() - record.getSize());
        }
        case TRUNCATE -> decodeLog(reader).truncate(reader.readVarLong());
        case RESET -> decodeLog(reader).reset(LogPosition.decode(reader), table.clock.elapsedNanos);
        case RESET_AND_TIME ->
            replayReset(decodeLog(reader), LogPosition.decode(reader), reader.readVarLong());
        case TRIM -> decodeLog(reader).raiseTrimIndex(reader.readVarLong());
        case COMMIT -> decodeLog(reader).commitIndex = reader.readVarLong();
        case CLOCK_SAMPLE -> decodeLog(reader).clockSample = LogTable.decodeSample(reader);
        case AGE_SAMPLES -> LogTable.decodeAgeSamples(decodeLog(reader), reader);
        case MAP_VERSION -> table.mapVersion = reader.readVarLong();
        case MAP_VERSION_AND_LEADER -> table.decodeMapVersion(reader);
        case COUNTER -> table.counter = StoreCounter.decode(reader);
        case STORE_CLOCK -> table.decodeClock(reader);
        case SNAPSHOT_MARKER -> {
          if (reader.readLong() == manifest.marker() && !snapshotRestored) {
            table.restoreSnapshot(new ByteReader(manifest.snapshot()), manifest.snapshotVersion());
            manifest.historyMarks().forEach(table::restoreHistoryMarks);
            snapshotRestored = true;
          }
        }
      }
    }
  }

  private void replayReset(PartitionLog log, LogPosition base, long baseNanos) {
    if (log.getKeptIndex(base) > 0) {
      keptIndexesByPartition.put(log.partition, log.keptIndex);
    }
    log.reset(base, baseNanos);
  }

  private void replayRecord(PartitionLog log, LogRecord record, long position)
      throws DataDamagedException {
    if (!snapshotRestored && log.journalRecords.getCount() == 0) {
      log.archivedIndex = record.getPreviousIndex();
    }
    if (record.getPreviousIndex() != log.getLastIndex()) {
      throw new DataDamagedException(
          "partition %d: journal record %d does not follow index %d"
              .formatted(log.partition, record.getIndex(), log.getLastIndex()));
    }
    log.addRecord(record, position);
  }

  private PartitionLog decodeLog(ByteReader reader) {
    return table.getLog(LogTable.decodePartition(reader));
  }
}
