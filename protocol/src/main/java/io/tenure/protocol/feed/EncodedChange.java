package io.tenure.protocol.feed;

import io.tenure.protocol.LockShare;
import io.tenure.protocol.Origins;
import io.tenure.protocol.PartitionLists;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A change in the payload of {@link FeedChanges}. It refers to the payload's array, so decoding
 * copies neither the key nor the value.
 */
public class EncodedChange {
  private static final EffectKind[] KINDS = EffectKind.values();

  private static final int VERSION_1_FLAG = 1;

  private final byte[] array;
  private final int kindCode;
  private final long index;
  private final int ordinal;
  private final long ttlMillis;
  private final long token;
  private final long leaseField;
  private final boolean version1;
  private final int metadataOffset;
  private final byte metadataLength;
  private final int keyOffset;
  private final int keyLength;
  private final int valueOffset;
  private final int valueLength;

  /** Decodes the next change of {@code reader}. */
  public EncodedChange(ByteReader reader) {
    array = reader.getArray();
    int headerLength = reader.readByte();
    int headerEndOffset = reader.getOffset() + headerLength;
    index = reader.readVarLong();
    ordinal = reader.readVarInt();
    kindCode = reader.readVarInt();
    leaseField = reader.readVarLong();
    token = reader.readVarLong();
    ttlMillis = reader.readVarLong();
    version1 = reader.getOffset() < headerEndOffset && (reader.readByte() & VERSION_1_FLAG) != 0;
    metadataOffset = reader.getOffset();
    metadataLength = (byte) (headerEndOffset - metadataOffset);
    reader.skip(headerEndOffset - metadataOffset);
    keyLength = reader.readVarInt();
    keyOffset = reader.getOffset();
    reader.skip(keyLength);
    valueLength = reader.readVarInt();
    valueOffset = reader.getOffset();
    reader.skip(valueLength);
  }

  /** Writes the start of a change. Its key and its value follow, each with its length. */
  public static void writeHeader(
      ByteWriter writer,
      long index,
      int ordinal,
      EffectKind kind,
      long leaseId,
      long token,
      long ttlMillis) {
    writeHeader(writer, index, ordinal, kind, leaseId, token, ttlMillis, LockShare.EXCLUSIVE);
  }

  /** For a change of a lock, whose value {@link #writeShare} writes. */
  public static void writeHeader(
      ByteWriter writer,
      long index,
      int ordinal,
      EffectKind kind,
      long leaseId,
      long token,
      long ttlMillis,
      LockShare share) {
    int lengthOffset = writer.getSize();
    writer.writeByte(0);
    writer.writeVarLong(index);
    writer.writeVarInt(ordinal);
    writer.writeVarInt(kind.getCode(!share.isExclusive()));
    writer.writeVarLong(leaseId);
    writer.writeVarLong(token);
    writer.writeVarLong(ttlMillis);
    writer.getArray()[lengthOffset] = (byte) (writer.getSize() - lengthOffset - 1);
  }

  /** Writes the value of a change other than a put, which is empty unless it has a share. */
  public static void writeShare(ByteWriter writer, LockShare share) {
    if (share.isExclusive()) {
      writer.writeVarInt(0);
    } else {
      ByteWriter value = new ByteWriter(8);
      share.encode(value);
      writer.writeBytes(value.toByteArray());
    }
  }

  /**
   * Writes the changes of {@code record} that pass {@code filter}, and returns their number.
   *
   * @param prefixes the filter's encoded prefixes
   */
  public static int writeChanges(
      ByteWriter writer, LogRecord record, FeedFilter filter, byte[]... prefixes) {
    int changeCount = filter.includesJobRows() ? writeMarker(writer, record) : 0;
    EffectReader effect = RecordBody.openEffects(record);
    for (int ordinal = 0; effect.readNext(); ordinal++) {
      if (filter.includesKind(effect.getKind())
          && hasAnyPrefix(effect, prefixes)
          && (!filter.exact() || effect.getKeyLength() == prefixes[0].length)
          && (filter.exact()
              || !effect.hasInternalKey()
              || (filter.includesJobRows() && effect.isJobRow()))) {
        writeEffect(writer, record, ordinal, effect);
        changeCount++;
      }
    }
    return changeCount;
  }

  /** Writes the {@link TransactionMarker} of {@code record} and returns 1, or 0 if it has none. */
  private static int writeMarker(ByteWriter writer, LogRecord record) {
    TransactionEntry entry = TransactionEntry.readEntry(record.openBody());
    if (entry == null || entry instanceof TransactionEntry.Abort) {
      return 0;
    }
    int lengthOffset = writer.getSize();
    writeHeader(writer, record.getIndex(), 0, EffectKind.PUT, 0, 0, 0);
    writer.writeByte(0);
    writeMetadata(writer, record.openBody());
    writer.getArray()[lengthOffset] = (byte) (writer.getSize() - lengthOffset - 1);
    writer.writeString(TransactionMarker.KEY);
    writer.writeBytes(TransactionMarker.encodeValue(record, entry));
    return 1;
  }

  private static void writeMetadata(ByteWriter writer, ByteReader body) {
    int metadataLength = RecordMetadata.skipIfPresent(body);
    writer.writeRaw(body.getArray(), body.getOffset() - metadataLength, metadataLength);
  }

  /**
   * Writes the id and the partitions of the transaction whose record at {@code index} has {@code
   * entry}.
   */
  private static void writeTransaction(ByteWriter writer, TransactionEntry entry, long index) {
    if (entry instanceof TransactionEntry.Decision decision) {
      new RecordId(decision.attempt().homePartition(), index).encode(writer);
      PartitionLists.encode(decision.changedPartitions(), writer);
    } else if (entry instanceof TransactionEntry.Commit commit) {
      commit.decision().encode(writer);
      PartitionLists.encode(commit.changedPartitions(), writer);
    }
  }

  private static boolean hasAnyPrefix(EffectReader effect, byte[][] prefixes) {
    for (byte[] prefix : prefixes) {
      if (effect.hasKeyPrefix(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** Writes the current effect of {@code record}, without the fields that only nodes need. */
  public static void writeEffect(
      ByteWriter writer, LogRecord record, int ordinal, EffectReader effect) {
    EffectKind kind = effect.getKind();
    long deadlineOrToken = effect.getDeadlineMicros();
    long token =
        switch (kind) {
          case LOCK_GRANT, LOCK_RELEASE, LOCK_EXPIRE -> deadlineOrToken;
          default -> 0;
        };
    long ttlMillis =
        kind == EffectKind.PUT && deadlineOrToken != 0
            ? Math.max(1, (deadlineOrToken - record.getTimeMicros()) / 1000)
            : 0;
    int lengthOffset = writer.getSize();
    LockShare share = effect.getShare();
    writeHeader(
        writer, record.getIndex(), ordinal, kind, effect.getLeaseId(), token, ttlMillis, share);
    writer.writeByte(RecordBody.isVersion1(record, effect) ? VERSION_1_FLAG : 0);
    ByteReader body = record.openBody();
    writeMetadata(writer, body);
    ByteReader entry = TransactionEntry.readBlock(body);
    if (entry != null) {
      writeTransaction(writer, TransactionEntry.decode(entry), record.getIndex());
    }
    writer.getArray()[lengthOffset] = (byte) (writer.getSize() - lengthOffset - 1);
    writer.writeVarInt(effect.getKeyLength());
    writer.writeRaw(effect.getArray(), effect.getKeyOffset(), effect.getKeyLength());
    if (kind == EffectKind.PUT) {
      writer.writeVarInt(effect.getValueLength());
      writer.writeRaw(effect.getArray(), effect.getValueOffset(), effect.getValueLength());
    } else {
      writeShare(writer, share);
    }
  }

  /** Returns false for a kind of a later version, which a reader skips. */
  public final boolean hasKnownKind() {
    return (kindCode & ~EffectKind.SHARED_FLAG) < KINDS.length;
  }

  public final EffectKind getEffectKind() {
    return KINDS[kindCode & ~EffectKind.SHARED_FLAG];
  }

  /** Returns whether this is a change of a lock or its queue whose claim is not exclusive. */
  public final boolean isShared() {
    return (kindCode & EffectKind.SHARED_FLAG) != 0;
  }

  public final LockShare getShare() {
    return isShared()
        ? LockShare.decode(new ByteReader(array, valueOffset, valueLength))
        : LockShare.EXCLUSIVE;
  }

  public final long index() {
    return index;
  }

  /** Returns the number of this change's effect within its record, which no filter alters. */
  public final int ordinal() {
    return ordinal;
  }

  public final long token() {
    return token;
  }

  public final Optional<Duration> ttl() {
    return ttlMillis == 0 ? Optional.empty() : Optional.of(Duration.ofMillis(ttlMillis));
  }

  public final Optional<Instant> time() {
    return metadataLength == 0
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(openMetadata().readVarLong()));
  }

  /** Returns the principal whose call caused this change's record, or an empty string. */
  public final String getRecordPrincipal() {
    if (metadataLength == 0) {
      return "";
    }
    ByteReader metadata = openMetadata();
    metadata.readVarLong();
    return metadata.readString();
  }

  public final Optional<String> transactionId() {
    ByteReader fields = openTransactionFields();
    return fields.getRemaining() == 0
        ? Optional.empty()
        : Optional.of(RecordId.decode(fields).toString());
  }

  public final List<Integer> transactionPartitions() {
    ByteReader fields = openTransactionFields();
    if (fields.getRemaining() == 0) {
      return List.of();
    }
    RecordId.decode(fields);
    return PartitionLists.decode(fields);
  }

  private ByteReader openTransactionFields() {
    ByteReader metadata = openMetadata();
    if (metadataLength != 0) {
      metadata.readVarLong();
      metadata.skip(metadata.readVarInt());
    }
    return metadata;
  }

  private ByteReader openMetadata() {
    return new ByteReader(array, metadataOffset, Byte.toUnsignedInt(metadataLength));
  }

  public final long lease() {
    return Origins.toLeaseId(leaseField);
  }

  /** Returns one of {@link Origins} for a restored key, and otherwise 0. */
  public final long getOrigin() {
    return Math.min(leaseField, 0);
  }

  /** Returns whether this is a put or a grant from a log record of release 0.1.0. */
  public final boolean isVersion1() {
    return version1;
  }

  public final String key() {
    return new String(array, keyOffset, keyLength, StandardCharsets.UTF_8);
  }

  public final byte[] copyKeyBytes() {
    return Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength);
  }

  public final byte[] value() {
    return Arrays.copyOfRange(array, valueOffset, valueOffset + (isShared() ? 0 : valueLength));
  }

  public final ByteBuffer keyBuffer() {
    return ByteBuffer.wrap(array).slice(keyOffset, keyLength).asReadOnlyBuffer();
  }

  public final ByteBuffer valueBuffer() {
    return ByteBuffer.wrap(array)
        .slice(valueOffset, isShared() ? 0 : valueLength)
        .asReadOnlyBuffer();
  }
}
