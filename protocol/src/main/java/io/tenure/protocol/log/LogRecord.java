package io.tenure.protocol.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable entry of a partition's log. It is encoded once; the same bytes go to the journal,
 * the secondaries and the feed.
 */
public final class LogRecord {
  /** What a record is for. The ordinal is the stored value. */
  public enum Kind {
    /** Changes the state. Only this kind has a body. */
    EFFECTS,
    /** The first record of a primary (R1). Only this kind can skip indexes (R7). */
    EPOCH_START,
    /** Makes every replica compute a digest of its state. */
    SCRUB,
    /** From this record on, deadlines are judged by ages (R11). It needs feature level 3. */
    AGES_START,
    /** Raises the history floor (R23). It needs feature level 3. */
    HISTORY_FLOOR,
    /** Seals the log for as long as it is the last record (S4). With id 0 it cancels a seal. */
    SEAL,
    /** Sets the {@link SiteHoldoff}. */
    SITE_HOLDOFF
  }

  private static final int HISTORY_FLOOR_TAG = 10;
  private static final int SEAL_ID_TAG = 90;
  private static final int SITE_HOLDOFF_TAG = 91;

  private static final Kind[] KINDS = Kind.values();

  private final byte[] bytes;

  /** The array's length, which is in another cache line. */
  private final int size;

  private final Kind kind;
  private final long index;
  private final long primaryEpoch;
  private final long timeMicros;
  private final int bodyOffset;

  /** 0 until {@link #getEffectsOffset} has run. Threads that race store the same value. */
  private int effectsOffset;

  /** Wraps {@code bytes} without a copy, and decodes the header. */
  public LogRecord(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    this.bytes = bytes;
    this.size = bytes.length;
    this.kind = reader.readEnum(KINDS);
    this.index = reader.readVarLong();
    this.primaryEpoch = reader.readVarLong();
    this.timeMicros = reader.readVarLong();
    readPreviousIndex(reader, kind, index);
    this.bodyOffset = kind == Kind.EFFECTS ? reader.getOffset() : bytes.length;
    this.effectsOffset = kind == Kind.EFFECTS ? 0 : bytes.length;
  }

  /** Writes the start of a record, which the body follows. */
  public static void writeHeader(
      ByteWriter writer, Kind kind, long index, long primaryEpoch, long timeMicros) {
    writer.writeEnum(kind);
    writer.writeVarLong(index);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(timeMicros);
  }

  /** Creates an epoch-start record that follows the record at {@code previousIndex}. */
  public static LogRecord createEpochStart(
      long previousIndex, long index, long primaryEpoch, long timeMicros) {
    return createEpochStart(previousIndex, index, primaryEpoch, timeMicros, /* floorIndex= */ 0);
  }

  /** Creates an epoch-start record that also sets the history floor, unless that is 0. */
  public static LogRecord createEpochStart(
      long previousIndex, long index, long primaryEpoch, long timeMicros, long floorIndex) {
    ByteWriter writer = new ByteWriter(40);
    writeHeader(writer, Kind.EPOCH_START, index, primaryEpoch, timeMicros);
    if (previousIndex != index - 1 || floorIndex != 0) {
      writer.writeVarLong(previousIndex);
    }
    Extensions.writeVarLong(writer, HISTORY_FLOOR_TAG, floorIndex);
    return new LogRecord(writer.toByteArray());
  }

  public static LogRecord createHistoryFloor(
      long index, long primaryEpoch, long timeMicros, long floorIndex) {
    ByteWriter writer = new ByteWriter(40);
    writeHeader(writer, Kind.HISTORY_FLOOR, index, primaryEpoch, timeMicros);
    Extensions.writeVarLong(writer, HISTORY_FLOOR_TAG, floorIndex);
    return new LogRecord(writer.toByteArray());
  }

  /** Returns the index to which this record raises the history floor, or 0. */
  public long findHistoryFloor() {
    return kind == Kind.EFFECTS ? 0 : decodeExtensions().getVarLong(HISTORY_FLOOR_TAG);
  }

  public static LogRecord createSeal(LogPosition position, long timeMicros, long sealId) {
    ByteWriter writer = new ByteWriter(48);
    writeHeader(writer, Kind.SEAL, position.index(), position.primaryEpoch(), timeMicros);
    Extensions.writeVarLong(writer, SEAL_ID_TAG, sealId);
    return new LogRecord(writer.toByteArray());
  }

  /** Returns the id of a seal record, or 0. */
  public long findSealId() {
    return kind == Kind.SEAL ? decodeExtensions().getVarLong(SEAL_ID_TAG) : 0;
  }

  public static LogRecord createSiteHoldoff(
      LogPosition position, long timeMicros, SiteHoldoff holdoff) {
    ByteWriter writer = new ByteWriter(64);
    writeHeader(writer, Kind.SITE_HOLDOFF, position.index(), position.primaryEpoch(), timeMicros);
    Extensions.writeValue(writer, SITE_HOLDOFF_TAG, holdoff, SiteHoldoff::encode);
    return new LogRecord(writer.toByteArray());
  }

  public @Nullable SiteHoldoff findSiteHoldoff() {
    return kind == Kind.SITE_HOLDOFF
        ? decodeExtensions().findValue(SITE_HOLDOFF_TAG, SiteHoldoff::decode)
        : null;
  }

  private Extensions decodeExtensions() {
    ByteReader reader = new ByteReader(bytes);
    decodePreviousIndex(reader);
    return Extensions.decode(reader);
  }

  /** Reads only the index of the record before an encoded record. */
  public static long decodePreviousIndex(ByteReader reader) {
    Kind kind = reader.readEnum(KINDS);
    long index = reader.readVarLong();
    reader.readVarLong();
    reader.readVarLong();
    return readPreviousIndex(reader, kind, index);
  }

  private static long readPreviousIndex(ByteReader reader, Kind kind, long index) {
    if (kind != Kind.EPOCH_START || reader.getRemaining() == 0) {
      return index - 1;
    }
    long previousIndex = reader.readVarLong();
    if (previousIndex < 0 || previousIndex >= index) {
      throw new MalformedDataException(
          "previousIndex %d of a record is not below its index %d".formatted(previousIndex, index));
    }
    return previousIndex;
  }

  /** Reads only the partition time of an encoded record. */
  public static long decodeTimeMicros(ByteReader reader) {
    decodePosition(reader);
    return reader.readVarLong();
  }

  /** Reads only the position of an encoded record. */
  public static LogPosition decodePosition(ByteReader reader) {
    reader.readEnum(KINDS);
    long index = reader.readVarLong();
    return new LogPosition(reader.readVarLong(), index);
  }

  public Kind getKind() {
    return kind;
  }

  public long getIndex() {
    return index;
  }

  /**
   * Returns the index of the record before this one. A record is said to cover the indexes after
   * that one, up to its own.
   */
  public long getPreviousIndex() {
    return kind == Kind.EPOCH_START ? decodePreviousIndex(new ByteReader(bytes)) : index - 1;
  }

  public long getPrimaryEpoch() {
    return primaryEpoch;
  }

  public LogPosition getPosition() {
    return new LogPosition(primaryEpoch, index);
  }

  /** Returns the partition time (R11), which never decreases along the log. */
  public long getTimeMicros() {
    return timeMicros;
  }

  /** Returns the encoded record. The caller must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  public ByteReader openBody() {
    return new ByteReader(bytes, bodyOffset, bytes.length - bodyOffset);
  }

  /** Makes {@code reader} decode the body. */
  public void openBody(ByteReader reader) {
    reader.setRange(bytes, bodyOffset, bytes.length - bodyOffset);
  }

  /** Returns the start of the effects. The first call decodes, and so checks, the cause. */
  int getEffectsOffset() {
    int offset = effectsOffset;
    if (offset == 0) {
      ByteReader body = openBody();
      RecordBody.Cause.decode(body);
      offset = body.getOffset();
      effectsOffset = offset;
    }
    return offset;
  }

  /** Notes that the effects are the last {@code effectBytes}, so that no reader must find them. */
  public void setEffectBytes(int effectBytes) {
    effectsOffset = bytes.length - effectBytes;
  }

  /** Writes the record with its length. */
  public void encode(ByteWriter writer) {
    writer.writeBytes(bytes);
  }

  public static LogRecord decode(ByteReader reader) {
    return new LogRecord(reader.readBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogRecord record && Arrays.equals(bytes, record.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "%s(primaryEpoch=%d, index=%d)".formatted(kind, primaryEpoch, index);
  }
}
