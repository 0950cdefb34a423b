package io.tenure.storage.valuelog;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records that are not yet in the log, and their format: a CRC32C of the row's key and
 * the rest of the record; the payload's length; the value's length if the payload is compressed, or
 * else 0; the payload; and zeros up to the size class.
 */
final class RecordBuffer {
  private static final int MAX_HEADER_BYTES = Integer.BYTES + 2 * 3;
  static final int MAX_VALUE_BYTES = Location.MAX_RECORD_BYTES - MAX_HEADER_BYTES;

  /** A shorter value rarely shrinks. */
  private static final int MIN_COMPRESSED_BYTES = 128;

  private static final byte[] PADDING = new byte[Location.MAX_RECORD_BYTES / 127];
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.nativeInstance().safeDecompressor();

  private final ByteWriter records = new ByteWriter();
  private byte[] compressed = new byte[0];

  int getSize() {
    return records.getSize();
  }

  byte[] getArray() {
    return records.getArray();
  }

  void clear() {
    records.truncate(0);
  }

  /** Returns the location of the record within this buffer. */
  long addRow(
      LZ4Compressor compressor,
      byte[] key,
      byte[] value,
      int valueOffset,
      int valueLength,
      boolean hasDeadline) {
    int offset = records.getSize();
    records.writeInt(0);
    int compressedLength = compressValue(compressor, value, valueOffset, valueLength);
    if (compressedLength < valueLength - valueLength / 16) {
      records.writeVarInt(compressedLength);
      records.writeVarInt(valueLength);
      records.writeRaw(compressed, 0, compressedLength);
    } else {
      records.writeVarInt(valueLength);
      records.writeVarInt(0);
      records.writeRaw(value, valueOffset, valueLength);
    }
    long location =
        Location.withPosition(Location.create(records.getSize() - offset, hasDeadline), 0, offset);
    records.writeRaw(PADDING, 0, Location.getEndOffset(location) - records.getSize());
    records.setInt(offset, computeChecksum(key, records.getArray(), offset, records.getSize()));
    return location;
  }

  /**
   * Copies the record that has {@code location}, unchecked, so that damage stays detectable.
   * Returns its location within this buffer.
   */
  long addRecord(long location, byte[] source, int sourceOffset) {
    int offset = records.getSize();
    records.writeRaw(source, sourceOffset, Location.getRecordBytes(location));
    return Location.withPosition(location, 0, offset);
  }

  /** Returns the value, or null if {@code record} is damaged or belongs to another key. */
  static byte @Nullable [] decodeValue(byte[] key, byte[] record) {
    ByteReader reader = new ByteReader(record);
    if (reader.readInt() != computeChecksum(key, record, 0, record.length)) {
      return null;
    }
    int payloadLength = reader.readVarInt();
    int valueLength = reader.readVarInt();
    if (valueLength == 0) {
      return reader.readRaw(payloadLength);
    }
    byte[] value = new byte[valueLength];
    try {
      DECOMPRESSOR.decompress(record, reader.getOffset(), payloadLength, value, 0, valueLength);
      return value;
    } catch (LZ4Exception _) {
      return null;
    }
  }

  private int compressValue(
      LZ4Compressor compressor, byte[] value, int valueOffset, int valueLength) {
    if (valueLength < MIN_COMPRESSED_BYTES) {
      return valueLength;
    }
    int maxLength = compressor.maxCompressedLength(valueLength);
    if (compressed.length < maxLength) {
      compressed = new byte[maxLength + maxLength / 8];
    }
    return compressor.compress(value, valueOffset, valueLength, compressed, 0, maxLength);
  }

  private static int computeChecksum(byte[] key, byte[] array, int offset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(array, offset + Integer.BYTES, endOffset - offset - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
