package io.tenure.storage.log;

import io.tenure.core.store.AgeSample;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every partition's log and the node-wide values. A manifest holds a snapshot of it, and the
 * journal holds the later changes.
 */
final class LogTable {
  /** What a snapshot has of a log's clock sample. The ordinal is the stored value. */
  private enum SampleKind {
    NONE,
    TIME,
    TIME_AND_AGES
  }

  final StoreClock clock = new StoreClock();
  long mapVersion;
  long mapLeaderId;

  /** The counter of the last batch that was closed. */
  StoreCounter counter = StoreCounter.ZERO;

  private final List<PartitionLog> logs = new ArrayList<>();
  private @Nullable PartitionLog[] logsByPartition = new PartitionLog[0];

  /** Returns the log of {@code partition}, which is created empty on first use. */
  PartitionLog getLog(int partition) {
    PartitionLog log = findLog(partition);
    if (log == null) {
      if (partition >= logsByPartition.length) {
        logsByPartition = Arrays.copyOf(logsByPartition, 2 * partition + 1);
      }
      log = new PartitionLog(partition);
      logsByPartition[partition] = log;
      logs.add(log);
    }
    return log;
  }

  @Nullable PartitionLog findLog(int partition) {
    return partition < logsByPartition.length ? logsByPartition[partition] : null;
  }

  List<PartitionLog> getLogs() {
    return logs;
  }

  /**
   * Gives each of {@code blocks} the present reset count of its log. That is safe for a block from
   * before a reset too: every retained record is in a later file, whose block overrides it.
   */
  List<ArchiveBlock> assignResetCounts(List<ArchiveBlock> blocks) {
    return blocks.stream()
        .map(block -> block.withResetCount(getLog(block.partition()).resetCount))
        .toList();
  }

  /**
   * Adds the {@code blocks} of {@code file} to the logs that were not reset since it was written.
   */
  void indexBlocks(ArchiveFile file, List<ArchiveBlock> blocks) {
    indexBlocks(file, blocks, log -> log.archiveIndex);
  }

  /** Adds the blocks to the index that {@code indexSelector} returns for their log. */
  void indexBlocks(
      ArchiveFile file,
      List<ArchiveBlock> blocks,
      Function<PartitionLog, ArchiveIndex> indexSelector) {
    for (ArchiveBlock block : file.prepended() ? blocks.reversed() : blocks) {
      PartitionLog log = getLog(block.partition());
      log.indexBlock(block, indexSelector.apply(log), file.prepended());
    }
  }

  List<Manifest.HistoryMarks> listHistoryMarks() {
    return logs.stream()
        .filter(log -> log.trimIndex > 0 || log.keptIndex > 0)
        .map(log -> new Manifest.HistoryMarks(log.partition, log.trimIndex, log.keptIndex))
        .toList();
  }

  void restoreHistoryMarks(Manifest.HistoryMarks marks) {
    PartitionLog log = getLog(marks.partition());
    log.trimIndex = Math.max(log.trimIndex, marks.trimIndex());
    log.keptIndex = marks.keptIndex();
  }

  byte[] encodeEpochs() {
    ByteWriter writer = new ByteWriter();
    for (PartitionLog log : logs) {
      writer.writeVarInt(log.partition);
      writer.writeVarLong(log.resetCount);
      log.archiveIndex.getEpochs().encode(writer);
    }
    return writer.toByteArray();
  }

  /** Returns the result of {@link #encodeEpochs} for the logs that were not reset since. */
  Map<Integer, EpochRanges> decodeEpochs(ByteReader reader) {
    Map<Integer, EpochRanges> epochsByPartition = new HashMap<>();
    while (reader.getRemaining() > 0) {
      PartitionLog log = getLog(decodePartition(reader));
      long resetCount = reader.readVarLong();
      EpochRanges epochs = EpochRanges.decode(reader);
      if (resetCount == log.resetCount) {
        epochsByPartition.put(log.partition, epochs);
      }
    }
    return epochsByPartition;
  }

  /**
   * Continues at {@code localNanos} of boot {@code bootId}. No time is provable across boots, so
   * clock samples then advance to the last reading of the earlier boot, and restart from {@code
   * localNanos} (R11).
   */
  void advanceClock(UUID bootId, long localNanos) {
    if (!clock.isSameBoot(bootId, localNanos)) {
      for (PartitionLog log : logs) {
        if (log.clockSample != null) {
          long elapsedNanos = clock.getNanosSince(log.clockSample.localNanos());
          log.clockSample =
              new ClockSample(
                  log.clockSample.timeMicros() + elapsedNanos / 1000,
                  localNanos,
                  log.clockSample.ageSamples());
        }
      }
    }
    clock.advance(bootId, localNanos);
  }

  void encodeClock(ByteWriter writer) {
    writer.writeUuid(clock.bootId);
    writer.writeVarLong(clock.localNanos);
    writer.writeVarLong(clock.elapsedNanos);
  }

  void decodeClock(ByteReader reader) {
    advanceClock(reader.readUuid(), reader.readVarLong());
    clock.elapsedNanos = reader.readVarLong();
  }

  void encodeMapVersion(ByteWriter writer) {
    writer.writeVarLong(mapVersion);
    writer.writeLong(mapLeaderId);
  }

  void decodeMapVersion(ByteReader reader) {
    mapVersion = reader.readVarLong();
    mapLeaderId = reader.readLong();
  }

  byte[] encodeSnapshot() {
    ByteWriter writer = new ByteWriter(64 + 32 * logs.size());
    encodeClock(writer);
    encodeMapVersion(writer);
    counter.encode(writer);
    for (PartitionLog log : logs) {
      writer.writeVarInt(log.partition);
      writer.writeVarLong(log.resetCount);
      log.base.encode(writer);
      writer.writeVarLong(log.baseNanos);
      writer.writeVarLong(log.archivedIndex);
      writer.writeVarInt(log.journalRecords.getCount());
      writer.writeVarLong(log.commitIndex);
      ClockSample sample = log.clockSample;
      writer.writeEnum(
          sample == null
              ? SampleKind.NONE
              : sample.ageSamples().isEmpty() ? SampleKind.TIME : SampleKind.TIME_AND_AGES);
      if (sample != null) {
        encodeSample(sample, writer);
        if (!sample.ageSamples().isEmpty()) {
          AgeSample.encodeList(sample.ageSamples(), writer);
        }
      }
    }
    return writer.toByteArray();
  }

  /**
   * Restores everything but the locations of records, which replay has rebuilt up to the point of
   * the snapshot.
   */
  void restoreSnapshot(ByteReader reader, int formatVersion) throws DataDamagedException {
    decodeClock(reader);
    if (formatVersion == 1) {
      mapVersion = reader.readVarLong();
    } else {
      decodeMapVersion(reader);
      counter = StoreCounter.decode(reader);
    }
    while (reader.getRemaining() > 0) {
      PartitionLog log = getLog(decodePartition(reader));
      log.resetCount = reader.readVarLong();
      log.base = LogPosition.decode(reader);
      log.baseNanos = formatVersion == 1 ? clock.elapsedNanos : reader.readVarLong();
      log.checkpointedIndex = log.base.index();
      // Release 0.2.0 stores no trim mark, but only its retention gives a base an epoch.
      log.trimIndex = log.base.primaryEpoch() == 0 ? 0 : log.base.index() + 1;
      log.archivedIndex = reader.readVarLong();
      int expectedCount = reader.readVarInt();
      if (expectedCount != log.journalRecords.getCount()) {
        throw new DataDamagedException(
            "partition %d: the journal holds %d records, but the manifest expects %d"
                .formatted(log.partition, log.journalRecords.getCount(), expectedCount));
      }
      log.commitIndex = reader.readVarLong();
      SampleKind kind = reader.readEnum(SampleKind.values());
      log.clockSample = kind == SampleKind.NONE ? null : decodeSample(reader);
      if (kind == SampleKind.TIME_AND_AGES) {
        decodeAgeSamples(log, reader);
      }
    }
  }

  static int decodePartition(ByteReader reader) {
    int partition = reader.readVarInt();
    if (partition >= Limits.MAX_PARTITIONS) {
      throw new MalformedDataException(
          "partition %d is not below the limit %d".formatted(partition, Limits.MAX_PARTITIONS));
    }
    return partition;
  }

  static void encodeSample(ClockSample sample, ByteWriter writer) {
    writer.writeLong(sample.timeMicros());
    writer.writeLong(sample.localNanos());
  }

  static ClockSample decodeSample(ByteReader reader) {
    return new ClockSample(reader.readLong(), reader.readLong());
  }

  /** Adds the age samples in {@code reader} to the clock sample that was just decoded. */
  static void decodeAgeSamples(PartitionLog log, ByteReader reader) {
    ClockSample sample = log.clockSample;
    if (sample == null) {
      throw new MalformedDataException(
          "partition %d has age samples without a clock sample".formatted(log.partition));
    }
    log.clockSample =
        new ClockSample(sample.timeMicros(), sample.localNanos(), AgeSample.decodeList(reader));
  }
}
