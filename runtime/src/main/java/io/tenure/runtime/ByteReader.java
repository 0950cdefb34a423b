package io.tenure.runtime;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;

/**
 * Decodes a range of an array. Every method throws {@link MalformedDataException} on invalid input,
 * and allocates in proportion to the input.
 */
public final class ByteReader {
  private byte[] array;
  private int limit;
  private int offset;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    setRange(array, offset, length);
  }

  /** Starts to decode another range, which spares a hot path a new reader. */
  public void setRange(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = Objects.checkFromIndexSize(offset, length, array.length);
    this.limit = offset + length;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return array[advance(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) ByteWriter.INT_VIEW.get(array, advance(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(array, advance(Long.BYTES));
  }

  public long readVarLong() {
    int start = offset;
    if (start < limit && array[start] >= 0) {
      offset = start + 1;
      return array[start];
    }
    if (limit - start > Long.BYTES) {
      // An index, a time or a lease id has up to nine bytes, which are decoded without a loop.
      long word = (long) ByteWriter.LITTLE_ENDIAN_LONG_VIEW.get(array, start);
      long lastByteBits = ~word & ByteWriter.CONTINUATION_BITS;
      if (lastByteBits != 0) {
        offset = start + Long.numberOfTrailingZeros(lastByteBits) / Byte.SIZE + 1;
        return joinGroups(word & (lastByteBits ^ (lastByteBits - 1)));
      }
      if (array[start + Long.BYTES] >= 0) {
        offset = start + Long.BYTES + 1;
        return joinGroups(word) | (long) array[start + Long.BYTES] << (7 * Long.BYTES);
      }
    }
    return readVarLongByBytes();
  }

  /** Concatenates the lower seven bits of the bytes of {@code word}. */
  private static long joinGroups(long word) {
    long pairs = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    long quads = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
    return (quads & 0x000000000FFFFFFFL) | (quads & 0x0FFFFFFF00000000L) >>> 4;
  }

  private long readVarLongByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = array[advance(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer is longer than 10 bytes");
  }

  /** Reads an integer that is not negative. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("integer %d is outside 0 to 2147483647".formatted(value));
    }
    return (int) value;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "%d is not a valid %s"
              .formatted(ordinal, constants.getClass().getComponentType().getSimpleName()));
    }
    return constants[ordinal];
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public byte[] readRaw(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(array, start, start + length);
  }

  public String readString() {
    int length = readVarInt();
    return new String(array, advance(length), length, StandardCharsets.UTF_8);
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  /** Reads a list whose elements take at least one byte each. */
  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    return readList(Integer.MAX_VALUE, decoder);
  }

  /** Reads a list of at most {@code maxCount} elements. */
  public <T> List<T> readList(int maxCount, Function<ByteReader, T> decoder) {
    int count = readCount(maxCount);
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(decoder.apply(this));
    }
    List<T> elements = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      elements.add(decoder.apply(this));
    }
    return Collections.unmodifiableList(elements);
  }

  /** Reads at most {@code maxCount} values. */
  public long[] readVarLongs(int maxCount) {
    long[] values = new long[readCount(maxCount)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarLong();
    }
    return values;
  }

  private int readCount(int maxCount) {
    int count = readVarInt();
    if (count > maxCount) {
      throw new MalformedDataException(
          "list has %d elements; the limit is %d".formatted(count, maxCount));
    }
    if (count > getRemaining()) {
      throw new MalformedDataException(
          "list of %d elements exceeds the remaining %d bytes".formatted(count, getRemaining()));
    }
    return count;
  }

  /** Returns a reader of the next structure, and skips it. Its unread fields are ignored. */
  public ByteReader readStructure() {
    int length = readInt();
    return new ByteReader(array, advance(length), length);
  }

  public <T> List<T> readStructures(Function<ByteReader, T> decoder) {
    return readStructures(Integer.MAX_VALUE, decoder);
  }

  public <T> List<T> readStructures(int maxCount, Function<ByteReader, T> decoder) {
    return readList(maxCount, reader -> decoder.apply(reader.readStructure()));
  }

  public void skip(int byteCount) {
    advance(byteCount);
  }

  public int getRemaining() {
    return limit - offset;
  }

  /** Returns the backing array, for use with {@link #getOffset} where a copy is too costly. */
  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  private int advance(int byteCount) {
    int start = offset;
    if (byteCount < 0 || byteCount > limit - start) {
      throw new MalformedDataException(
          "field of %d bytes exceeds the remaining %d bytes".formatted(byteCount, limit - start));
    }
    offset = start + byteCount;
    return start;
  }
}
