package io.tenure.storage.valuelog;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.disk.FileCache;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One file of the value log. It holds only records, and only the index knows where they start. */
final class Segment {
  final int id;

  /** Orders the segments by creation within this process. */
  final long sequence;

  /** Whether the garbage collector wrote it, so that its rows are older than itself. */
  final boolean relocated;

  final FileCache cache;

  /** The size of the records that the index refers to, or is about to. */
  final AtomicLong liveBytes = new AtomicLong();

  /** Counts the reads in progress, and the views and collections that need the file. */
  final AtomicInteger referenceCount = new AtomicInteger();

  volatile int byteCount;

  /** Whether the flushed index no longer refers to it. */
  volatile boolean obsolete;

  /** When the collector may select it again after a failed read, by {@link System#nanoTime}. */
  long retryNanos = System.nanoTime();

  private final DiskFile file;
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private int evictedBytes;
  private @Nullable IOException syncFailure;

  Segment(int id, long sequence, boolean relocated, DiskFile file, FileCache cache) {
    this.id = id;
    this.sequence = sequence;
    this.relocated = relocated;
    this.file = file;
    this.cache = cache;
  }

  static String formatName(int id) {
    return String.format(Locale.ROOT, "values-%05d", id);
  }

  /** Returns the id in {@code name}, or 0 if it is not the name of a segment. */
  static int parseName(String name) {
    return name.matches("values-[0-9]{5}") ? Integer.parseInt(name.substring(7)) : 0;
  }

  /** Returns the record at {@code location}, or null if reading it would take long. */
  byte @Nullable [] tryReadRecord(long location) {
    int recordBytes = Location.getRecordBytes(location);
    if (recordBytes > FileCache.MAX_READ_BYTES) {
      return null;
    }
    byte[] record = new byte[recordBytes];
    return cache.tryRead(Location.getOffset(location), record) ? record : null;
  }

  void readRange(int offset, byte[] target, int length) throws IOException {
    try {
      file.read(offset, ByteBuffer.wrap(target, 0, length));
    } catch (EOFException failure) {
      throw new DataDamagedException(
          "state store: file %s ends before offset %d".formatted(formatName(id), offset + length),
          failure);
    }
  }

  /** Returns how many bytes are not synced. */
  long writeRange(int offset, byte[] source, int length) throws IOException {
    file.write(offset, ByteBuffer.wrap(source, 0, length));
    return unsyncedBytes.addAndGet(length);
  }

  /** Returns once the writes that ended before this call are durable. A failure is permanent. */
  synchronized void syncWrites() throws IOException {
    if (syncFailure == null && unsyncedBytes.getAndSet(0) > 0) {
      try {
        file.sync();
      } catch (IOException failure) {
        syncFailure = failure;
      }
    }
    if (syncFailure != null) {
      throw new IOException("state store: cannot sync " + formatName(id), syncFailure);
    }
  }

  /** Drops from the page cache what was written since the last call. Only the appender calls it. */
  void evictWrittenPages() {
    // The kernel keeps a page that is partly outside the range, and pages can be large.
    int offset = evictedBytes & -(2 << 20);
    cache.evictRange(offset, byteCount - offset);
    evictedBytes = byteCount;
  }

  void releaseReference() {
    referenceCount.decrementAndGet();
  }

  synchronized void close() throws IOException {
    unsyncedBytes.set(0);
    cache.close();
    file.close();
  }
}
