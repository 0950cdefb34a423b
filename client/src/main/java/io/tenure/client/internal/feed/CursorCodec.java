package io.tenure.client.internal.feed;

import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes format versions 2 to 5, and also reads version 1. See {@code docs/formats/cursor.md}. */
final class CursorCodec {
  private static final int FORMAT_VERSION = 2;
  private static final int SEVERAL_PREFIXES_VERSION = 3;
  private static final int COVERED_ROWS_VERSION = 4;
  private static final int SHARED_GRANTS_VERSION = 5;
  private static final int ALL_KINDS = 0;
  private static final int KEEPS_VERSION_1_IDS = 1;
  private static final int EXACT_NAME = 2;
  private static final int OMITS_UNREAD = 4;

  private static final int HAS_ORDINAL = 1;
  private static final int HAS_SNAPSHOT_BOUND = 2;
  private static final int HAS_SKIP = 4;
  private static final int FLAG_BITS = 3;
  private static final int VERSION_1_FLAG_BITS = 2;

  private static final int EXPECTED_HEADER_BYTES = 64;
  private static final int EXPECTED_POSITION_BYTES = 6;

  private CursorCodec() {}

  static byte[] encodeCursor(PositionCursor cursor) {
    ByteWriter writer =
        new ByteWriter(EXPECTED_HEADER_BYTES + EXPECTED_POSITION_BYTES * cursor.getSlotCount());
    int version = selectVersion(cursor);
    writer.writeByte(version);
    writer.writeUuid(cursor.getClusterId());
    writer.writeVarInt(cursor.getPartitionCount());
    FeedFilter filter = cursor.getFilter();
    writer.writeString(filter.prefix());
    writer.writeVarInt(
        filter.kindMask() == FeedFilter.ALL.kindMask() ? ALL_KINDS : filter.kindMask());
    boolean omitsUnread = omitsUnreadPositions(cursor);
    writer.writeByte(
        (cursor.keepsVersion1Ids() ? KEEPS_VERSION_1_IDS : 0)
            | (filter.exact() ? EXACT_NAME : 0)
            | (omitsUnread ? OMITS_UNREAD : 0));
    if (version >= SEVERAL_PREFIXES_VERSION) {
      writer.writeList(filter.alternatives(), (prefix, target) -> target.writeString(prefix));
    }
    int previousPartition = -1;
    long previousIndex = 0;
    for (int slot = 0; slot < cursor.getSlotCount(); slot++) {
      Position position = cursor.getPositionAt(slot);
      if (omitsUnread && slot > 0 && position.equals(Position.UNREAD)) {
        continue;
      }
      int partition = cursor.getPartitionAt(slot);
      writePosition(writer, position, partition - previousPartition - 1, previousIndex, version);
      if (version >= COVERED_ROWS_VERSION) {
        writeCoveredRows(writer, position, version);
      }
      previousPartition = partition;
      previousIndex = position.index();
    }

    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.getSize()));
    return writer.toByteArray();
  }

  private static int selectVersion(PositionCursor cursor) {
    int version =
        cursor.getFilter().alternatives().isEmpty() ? FORMAT_VERSION : SEVERAL_PREFIXES_VERSION;
    for (int slot = 0; slot < cursor.getSlotCount(); slot++) {
      Position position = cursor.getPositionAt(slot);
      if (isInsideSharedLock(position)) {
        return SHARED_GRANTS_VERSION;
      } else if (hasCoveredRows(position)) {
        version = COVERED_ROWS_VERSION;
      }
    }
    return version;
  }

  private static boolean isInsideSharedLock(Position position) {
    return position.snapshotBound() != null
        && (hasToken(position.snapshotBound())
            || position.getCoveredRanges().stream().anyMatch(range -> hasToken(range.lastRow())));
  }

  private static boolean hasToken(@Nullable SnapshotBound bound) {
    return bound != null && bound.lastToken() != SnapshotBound.WHOLE_NAME;
  }

  /**
   * The unread positions after the first are omitted if they are the majority of a cursor of all
   * partitions, as under a hash-tagged prefix.
   */
  private static boolean omitsUnreadPositions(PositionCursor cursor) {
    int unreadCount = 0;
    for (int slot = 0; slot < cursor.getSlotCount(); slot++) {
      Position position = cursor.getPositionAt(slot);
      unreadCount += position.index() == 0 && position.equals(Position.UNREAD) ? 1 : 0;
    }
    return cursor.getSlotCount() == cursor.getPartitionCount()
        && unreadCount > cursor.getSlotCount() / 2;
  }

  /** The index is a difference, because a restore or a recovery raises all partitions alike. */
  private static void writePosition(
      ByteWriter writer, Position position, int skippedCount, long previousIndex, int version) {
    SnapshotBound bound = position.snapshotBound();
    writer.writeVarLong(
        (position.primaryEpoch() << FLAG_BITS)
            | (position.nextOrdinal() > 0 ? HAS_ORDINAL : 0)
            | (bound != null ? HAS_SNAPSHOT_BOUND : 0)
            | (skippedCount > 0 ? HAS_SKIP : 0));
    if (skippedCount > 0) {
      writer.writeVarInt(skippedCount);
    }
    long difference = position.index() - previousIndex;
    writer.writeVarLong((difference << 1) ^ (difference >> 63));
    if (position.nextOrdinal() > 0) {
      writer.writeVarInt(position.nextOrdinal());
    }
    if (bound != null) {
      writeLastRow(writer, bound, version);
      writer.writeVarLong(bound.coveredIndex());
    }
  }

  private static void writeLastRow(ByteWriter writer, SnapshotBound bound, int version) {
    writer.writeBoolean(bound.locksComplete());
    writer.writeBytes(bound.lastName());
    if (version >= SHARED_GRANTS_VERSION) {
      writer.writeVarLong(hasToken(bound) ? bound.lastToken() : 0);
    }
  }

  private static SnapshotBound readLastRow(ByteReader reader, int version) {
    boolean locksComplete = reader.readBoolean();
    byte[] lastName = reader.readBytes();
    long lastToken = version >= SHARED_GRANTS_VERSION ? reader.readVarLong() : 0;
    if (lastToken != 0 && lastName.length == 0) {
      throw new MalformedDataException("token %d has no lock name".formatted(lastToken));
    }
    return new SnapshotBound(
        locksComplete, lastName, lastToken == 0 ? SnapshotBound.WHOLE_NAME : lastToken);
  }

  private static boolean hasCoveredRows(Position position) {
    return position.pendingRowHashes() != null || !position.getCoveredRanges().isEmpty();
  }

  private static void writeCoveredRows(ByteWriter writer, Position position, int version) {
    if (position.nextOrdinal() > 0) {
      List<Long> hashes = position.pendingRowHashes();
      writer.writeBoolean(hashes != null);
      if (hashes != null) {
        writeHashes(writer, hashes);
      }
    }
    if (position.snapshotBound() != null) {
      writer.writeList(
          position.getCoveredRanges(), (range, target) -> writeRange(target, range, version));
    }
  }

  private static void writeRange(ByteWriter writer, CoveredRange range, int version) {
    SnapshotBound lastRow = range.lastRow();
    writer.writeVarLong(range.index());
    writer.writeBoolean(lastRow != null);
    if (lastRow != null) {
      writeLastRow(writer, lastRow, version);
    }
    writeHashes(writer, range.pendingRowHashes());
  }

  private static void writeHashes(ByteWriter writer, List<Long> hashes) {
    writer.writeList(hashes, (hash, target) -> target.writeLong(hash));
  }

  private static CoveredRange readRange(ByteReader reader, int version) {
    return new CoveredRange(
        reader.readVarLong(),
        reader.readBoolean() ? readLastRow(reader, version) : null,
        readHashes(reader));
  }

  private static List<Long> readHashes(ByteReader reader) {
    return reader.readList(reader.getRemaining(), ByteReader::readLong);
  }

  static PositionCursor decodeCursor(byte[] bytes) {
    int contentBytes = bytes.length - Integer.BYTES;
    if (contentBytes < 1
        || ByteBuffer.wrap(bytes).getInt(contentBytes)
            != Checksums.computeChecksum(bytes, 0, contentBytes)) {
      throw new IllegalArgumentException(
          "cursor of %d bytes fails its checksum: it is truncated, altered or not a cursor"
              .formatted(bytes.length));
    }
    try {
      return decodeContent(new ByteReader(bytes, 0, contentBytes));
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException("cursor is malformed: " + e.getMessage(), e);
    }
  }

  private static PositionCursor decodeContent(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > SHARED_GRANTS_VERSION) {
      throw new IllegalArgumentException(
          "cursor has format version %d; this client supports 1 to %d"
              .formatted(version, SHARED_GRANTS_VERSION));
    }
    UUID clusterId = reader.readUuid();
    int partitionCount = reader.readVarInt();
    Limits.checkRange("cursor's partition count", partitionCount, 1, Limits.MAX_PARTITIONS);
    // Version 1 has no filter, so it resumes with any.
    FeedFilter filter = version == 1 ? FeedFilter.ALL : readFilter(reader);
    int flags = version == 1 ? KEEPS_VERSION_1_IDS : reader.readByte();
    filter = new FeedFilter(filter.prefix(), filter.kindMask(), (flags & EXACT_NAME) != 0);
    if (version >= SEVERAL_PREFIXES_VERSION) {
      filter = filter.decodeAlternatives(reader);
    }
    Position[] positions = new Position[partitionCount];
    if ((flags & OMITS_UNREAD) != 0) {
      Arrays.fill(positions, Position.UNREAD);
    }
    long partition = -1;
    long index = 0;
    do {
      long header = reader.readVarLong();
      long primaryEpoch = 0;
      if (version == 1) {
        partition += 1 + (header >>> VERSION_1_FLAG_BITS);
        index = reader.readVarLong() - 1;
      } else {
        primaryEpoch = header >>> FLAG_BITS;
        partition += 1L + ((header & HAS_SKIP) != 0 ? reader.readVarInt() : 0);
        long zigzag = reader.readVarLong();
        index += (zigzag >>> 1) ^ -(zigzag & 1);
      }
      Limits.checkRange("cursor's partition", partition, 0, partitionCount - 1L);
      Limits.checkRange("cursor's index", index, Position.UNRESOLVED, Long.MAX_VALUE - 1);
      int nextOrdinal = (header & HAS_ORDINAL) != 0 ? reader.readVarInt() : 0;
      SnapshotBound bound = readBound(reader, header, version);
      List<Long> pendingRowHashes = null;
      if (version >= COVERED_ROWS_VERSION && nextOrdinal > 0 && reader.readBoolean()) {
        pendingRowHashes = readHashes(reader);
      }
      if (version >= COVERED_ROWS_VERSION && bound != null) {
        bound =
            bound.withCoverage(
                bound.coveredIndex(),
                reader.readList(reader.getRemaining(), range -> readRange(range, version)));
      }
      positions[(int) partition] =
          new Position(index, primaryEpoch, nextOrdinal, bound, pendingRowHashes);
    } while (reader.getRemaining() > 0);
    return new PositionCursor(clusterId, filter, positions, (flags & KEEPS_VERSION_1_IDS) != 0);
  }

  private static FeedFilter readFilter(ByteReader reader) {
    String prefix = reader.readString();
    int kindMask = reader.readVarInt();
    return new FeedFilter(prefix, kindMask == ALL_KINDS ? FeedFilter.ALL.kindMask() : kindMask);
  }

  private static @Nullable SnapshotBound readBound(ByteReader reader, long header, int version) {
    return (header & HAS_SNAPSHOT_BOUND) != 0
        ? readLastRow(reader, version)
            .withCoverage(version == 1 ? 0 : reader.readVarLong(), List.of())
        : null;
  }
}
