package io.tenure.runtime;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields at the end of a frame, structure or row: entries of a tag, a length and that
 * many bytes, in any order. A reader ignores the tags that it does not know, and an empty list
 * takes no bytes.
 *
 * <p>A list follows every positional field, so a writer that adds one must first write the optional
 * positional fields with their neutral values. A reader of an earlier release ignores the whole
 * list, so a field that changes an operation's meaning needs a new operation type too.
 */
public final class Extensions {
  private static final Extensions EMPTY = new Extensions(new byte[0], 0, 0);

  private final byte[] array;
  private final int offset;
  private final int length;

  private Extensions(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Writes an entry with one integer, unless {@code value} is 0. */
  public static void writeVarLong(ByteWriter writer, int tag, long value) {
    if (value != 0) {
      writer.writeVarInt(tag);
      writer.writeVarInt((Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7);
      writer.writeVarLong(value);
    }
  }

  /** Writes an entry, unless {@code value} is null. */
  public static <T> void writeValue(
      ByteWriter writer, int tag, @Nullable T value, BiConsumer<T, ByteWriter> encoder) {
    if (value != null) {
      ByteWriter content = new ByteWriter(32);
      encoder.accept(value, content);
      writer.writeVarInt(tag);
      writer.writeVarInt(content.getSize());
      writer.writeRaw(content.getArray(), 0, content.getSize());
    }
  }

  /** Consumes the rest of {@code reader}. The result shares its array, so do not retain it. */
  public static Extensions decode(ByteReader reader) {
    int length = reader.getRemaining();
    if (length == 0) {
      return EMPTY;
    }
    Extensions extensions = new Extensions(reader.getArray(), reader.getOffset(), length);
    reader.skip(length);
    return extensions;
  }

  /** Returns the integer of the entry with {@code tag}, or 0 if there is none. */
  public long getVarLong(int tag) {
    ByteReader content = findContent(tag);
    return content == null ? 0 : content.readVarLong();
  }

  /** Returns the value of the entry with {@code tag}. Bytes that it leaves unread are ignored. */
  public <T> @Nullable T findValue(int tag, Function<ByteReader, T> decoder) {
    ByteReader content = findContent(tag);
    return content == null ? null : decoder.apply(content);
  }

  private @Nullable ByteReader findContent(int tag) {
    if (length == 0) {
      return null;
    }
    ByteReader reader = new ByteReader(array, offset, length);
    while (reader.getRemaining() > 0) {
      int entryTag = reader.readVarInt();
      int contentLength = reader.readVarInt();
      reader.skip(contentLength);
      if (entryTag == tag) {
        return new ByteReader(array, reader.getOffset() - contentLength, contentLength);
      }
    }
    return null;
  }
}
