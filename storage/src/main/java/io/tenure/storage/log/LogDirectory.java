package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.YieldPoints;
import io.tenure.storage.DiskErrors;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The blocking file operations that the journal, the archive and the manifest share. */
record LogDirectory(Directory directory, UUID clusterId) {
  /** Bulk writers sync after this many bytes, which bounds what a journal sync can queue behind. */
  static final int BULK_SYNC_BYTES = 1 << 20;

  /** Bounds the native buffer that the JDK keeps per thread for heap transfers. */
  private static final int MAX_TRANSFER_BYTES = 4 << 20;

  private static final byte[] ZEROS = new byte[64 << 10];

  /** Returns {@code prefix} and ten decimal digits, so that names sort by {@code number}. */
  static String formatName(String prefix, int number) {
    String digits = Integer.toString(number);
    return prefix + "0".repeat(Math.max(0, 10 - digits.length())) + digits;
  }

  DiskFile openFile(String name) throws IOException {
    try {
      return directory.openFile(name);
    } catch (IOException failure) {
      throw classifyFailure(failure);
    }
  }

  void renameFile(String source, String target) throws IOException {
    try {
      directory.renameFile(source, target);
    } catch (IOException failure) {
      throw classifyFailure(failure);
    }
  }

  /** Writes the first {@code length} of {@code bytes}, or throws {@link DiskFullException}. */
  void writeBytes(DiskFile file, long offset, byte[] bytes, int length) throws IOException {
    try {
      for (int start = 0; start < length; start += MAX_TRANSFER_BYTES) {
        file.write(
            offset + start,
            ByteBuffer.wrap(bytes, start, Math.min(MAX_TRANSFER_BYTES, length - start)));
      }
    } catch (IOException failure) {
      throw classifyFailure(failure);
    }
  }

  /**
   * Appends zeros up to {@code targetSize}. A full disk is an error only below {@code minimumSize}.
   * The caller syncs the file.
   */
  void extendFile(DiskFile file, long minimumSize, long targetSize) throws IOException {
    long unsyncedBytes = 0;
    try {
      for (long size = file.getSize(); size < targetSize; size += ZEROS.length) {
        if (unsyncedBytes >= BULK_SYNC_BYTES) {
          file.sync();
          unsyncedBytes = 0;
        }
        writeBytes(file, size, ZEROS, (int) Math.min(ZEROS.length, targetSize - size));
        unsyncedBytes += ZEROS.length;
      }
    } catch (DiskFullException failure) {
      if (file.getSize() < minimumSize) {
        throw failure;
      }
    }
  }

  static void appendZeros(ByteWriter writer, int byteCount) {
    writer.writeRaw(ZEROS, 0, byteCount);
  }

  /** Fills {@code length} bytes of {@code target}, from {@code targetOffset}, with synced data. */
  static void readRange(
      DiskFile file, String name, long offset, byte[] target, int targetOffset, int length)
      throws IOException {
    try {
      for (int start = 0; start < length; start += MAX_TRANSFER_BYTES) {
        YieldPoints.yieldIfDue();
        file.read(
            offset + start,
            ByteBuffer.wrap(
                target, targetOffset + start, Math.min(MAX_TRANSFER_BYTES, length - start)));
      }
    } catch (EOFException failure) {
      throw new DataDamagedException(
          "file %s ends before offset %d".formatted(name, offset + length), failure);
    }
  }

  static byte[] readBytes(DiskFile file, String name, long offset, int length) throws IOException {
    byte[] target = new byte[length];
    readRange(file, name, offset, target, 0, length);
    return target;
  }

  /**
   * The JDK exposes no errno and its message depends on the locale, so the free space counts as
   * evidence too.
   */
  private IOException classifyFailure(IOException failure) throws IOException {
    boolean full = DiskErrors.reportsFullDisk(failure) || directory.getFreeBytes() < ZEROS.length;
    return full ? new DiskFullException(failure) : failure;
  }
}
