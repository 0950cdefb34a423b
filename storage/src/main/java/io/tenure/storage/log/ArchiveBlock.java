package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * An entry of an archive file's index: consecutive records of one partition and one primary epoch.
 *
 * @param firstIndex the first index that the block covers
 * @param skippedCount how many indexes its first record skips
 * @param location the file id in the high half and the offset in the low half
 * @param previousLocation the block with the preceding records, or {@link #NO_LOCATION}
 */
record ArchiveBlock(
    int partition,
    long resetCount,
    long primaryEpoch,
    long firstIndex,
    long skippedCount,
    int recordCount,
    int rawBytes,
    long location,
    long previousLocation) {
  static final long NO_LOCATION = 0;

  /** Only a file's index stores the reset count; see {@link LogTable#assignResetCounts}. */
  static final long UNKNOWN_RESET_COUNT = -1;

  static long toLocation(int fileId, int offset) {
    return ((long) fileId << Integer.SIZE) | offset;
  }

  static int toFileId(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  static int toOffset(long location) {
    return (int) location;
  }

  long getLastIndex() {
    return firstIndex + skippedCount + recordCount - 1;
  }

  ArchiveBlock withResetCount(long newResetCount) {
    return new ArchiveBlock(
        partition,
        newResetCount,
        primaryEpoch,
        firstIndex,
        skippedCount,
        recordCount,
        rawBytes,
        location,
        previousLocation);
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(resetCount);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(firstIndex);
    if (skippedCount > 0) {
      // No block has a record count of 0.
      writer.writeVarInt(0);
      writer.writeVarLong(skippedCount);
    }
    writer.writeVarInt(recordCount);
    writer.writeVarInt(rawBytes);
    writer.writeVarInt(toOffset(location));
    writer.writeVarLong(previousLocation);
  }

  static ArchiveBlock decode(int fileId, ByteReader reader) {
    int partition = LogTable.decodePartition(reader);
    long resetCount = reader.readVarLong();
    long primaryEpoch = reader.readVarLong();
    long firstIndex = reader.readVarLong();
    int recordCount = reader.readVarInt();
    return new ArchiveBlock(
        partition,
        resetCount,
        primaryEpoch,
        firstIndex,
        recordCount == 0 ? reader.readVarLong() : 0,
        recordCount == 0 ? reader.readVarInt() : recordCount,
        reader.readVarInt(),
        toLocation(fileId, reader.readVarInt()),
        reader.readVarLong());
  }
}
