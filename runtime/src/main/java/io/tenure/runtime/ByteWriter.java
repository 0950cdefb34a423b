package io.tenure.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;

/**
 * A growable buffer that encodes what {@link ByteReader} decodes. Fixed-width integers are
 * big-endian.
 */
public final class ByteWriter {
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static final VarHandle LITTLE_ENDIAN_LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** In each byte of a variable-length integer, the bit that says that another byte follows. */
  static final long CONTINUATION_BITS = 0x8080808080808080L;

  /** For a longer text, the JDK's encoder is faster than a loop. */
  private static final int MAX_SHORT_TEXT_LENGTH = 32;

  private byte[] array;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    ensureRemaining(1);
    array[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    ensureRemaining(Integer.BYTES);
    INT_VIEW.set(array, size, value);
    size += Integer.BYTES;
  }

  /** Overwrites four bytes at {@code offset}, such as a length that was not known in advance. */
  public void setInt(int offset, int value) {
    INT_VIEW.set(array, offset, value);
  }

  public void writeLong(long value) {
    ensureRemaining(Long.BYTES);
    LONG_VIEW.set(array, size, value);
    size += Long.BYTES;
  }

  /** Writes seven bits per byte, least significant first. A negative value takes ten bytes. */
  public void writeVarLong(long value) {
    ensureRemaining(10);
    if (value >>> 7 == 0) {
      array[size++] = (byte) value;
      return;
    }
    int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7;
    long word = splitGroups(value) | CONTINUATION_BITS;
    LITTLE_ENDIAN_LONG_VIEW.set(array, size, word);
    array[size + Long.BYTES] = (byte) (value >>> (7 * Long.BYTES) | 0x80);
    size += byteCount;
    array[size - 1] = (byte) (value >>> (7 * (byteCount - 1)));
  }

  /** Puts the lower 56 bits of {@code value} into the lower seven bits of each byte. */
  private static long splitGroups(long value) {
    long quads = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
    long pairs = (quads & 0x00003FFF00003FFFL) | (quads & 0x0FFFC0000FFFC000L) << 2;
    return (pairs & 0x007F007F007F007FL) | (pairs & 0x3F803F803F803F80L) << 1;
  }

  /** Writes a count and the values. */
  public void writeVarLongs(long[] values) {
    writeVarInt(values.length);
    for (long value : values) {
      writeVarLong(value);
    }
  }

  /** Writes an integer that is not negative. */
  public void writeVarInt(int value) {
    writeVarLong(value);
  }

  /** Writes the ordinal, so constants of an encoded enum may only be appended. */
  @SuppressWarnings("EnumOrdinal")
  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  /** Writes a length and the bytes. */
  public void writeBytes(byte[] bytes) {
    writeVarInt(bytes.length);
    writeRaw(bytes, 0, bytes.length);
  }

  /** Writes bytes without a length. */
  public void writeRaw(byte[] bytes, int offset, int length) {
    ensureRemaining(length);
    System.arraycopy(bytes, offset, array, size, length);
    size += length;
  }

  public void writeString(String text) {
    if (text.length() > MAX_SHORT_TEXT_LENGTH || !tryWriteAscii(text)) {
      writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Writes a short text without a temporary array, or nothing if it is not ASCII. */
  private boolean tryWriteAscii(String text) {
    int length = text.length();
    ensureRemaining(1 + length);
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      allBits |= text.charAt(i);
      array[size + 1 + i] = (byte) text.charAt(i);
    }
    if (allBits > Byte.MAX_VALUE) {
      return false;
    }
    array[size] = (byte) length;
    size += 1 + length;
    return true;
  }

  public void writeUuid(UUID value) {
    writeLong(value.getMostSignificantBits());
    writeLong(value.getLeastSignificantBits());
  }

  public <T> void writeList(List<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarInt(elements.size());
    for (int i = 0; i < elements.size(); i++) {
      encoder.accept(elements.get(i), this);
    }
  }

  /** Writes {@code value} behind its length, so that a later version can append fields to it. */
  public <T> void writeStructure(T value, BiConsumer<T, ByteWriter> encoder) {
    int lengthOffset = size;
    writeInt(0);
    encoder.accept(value, this);
    setInt(lengthOffset, size - lengthOffset - Integer.BYTES);
  }

  public <T> void writeStructures(List<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeList(elements, (element, writer) -> writer.writeStructure(element, encoder));
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the backing array, whose first {@link #getSize} bytes are valid until the next write.
   */
  public byte[] getArray() {
    return array;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Makes {@link #getArray} at least {@code byteCount} longer than {@link #getSize}. */
  public void ensureRemaining(int byteCount) {
    if (array.length - size < byteCount) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, byteCount), array.length * 2));
    }
  }
}
