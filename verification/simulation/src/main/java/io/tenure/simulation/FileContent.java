package io.tenure.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A resizable byte sequence in which unwritten ranges read as zero. */
final class FileContent {
  private byte[] bytes;
  private int size;

  /** Takes ownership of {@code bytes}. */
  FileContent(byte[] bytes) {
    this.bytes = bytes;
    this.size = bytes.length;
  }

  int getSize() {
    return size;
  }

  void resize(int newSize) {
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
  }

  void read(int offset, ByteBuffer target) {
    target.put(bytes, offset, target.remaining());
  }

  void write(int offset, byte[] source) {
    resize(Math.max(size, offset + source.length));
    System.arraycopy(source, 0, bytes, offset, source.length);
  }

  /** Returns up to {@code maxLength} bytes from {@code offset}. */
  byte[] copyRange(int offset, int maxLength) {
    return Arrays.copyOfRange(bytes, offset, Math.min(size, offset + maxLength));
  }

  void flipBit(int offset, int bitIndex) {
    if (offset < size) {
      bytes[offset] = (byte) (bytes[offset] ^ (1 << bitIndex));
    }
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }
}
