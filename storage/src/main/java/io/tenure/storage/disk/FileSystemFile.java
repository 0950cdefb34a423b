package io.tenure.storage.disk;

import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.DiskErrors;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} of the operating system. */
final class FileSystemFile implements DiskFile {
  private static final long MAX_YIELD_NANOS = 10_000_000;

  private final Path path;
  private final FileChannel channel;

  /** Opened by the first hint, because a channel does not expose its descriptor. */
  private @Nullable FileCache cache;

  FileSystemFile(Path path) throws IOException {
    this(
        path,
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
  }

  private FileSystemFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  static FileSystemFile openForReading(Path path) throws IOException {
    return new FileSystemFile(path, FileChannel.open(path, StandardOpenOption.READ));
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long offset, ByteBuffer target) throws IOException {
    long endOffset = offset + target.remaining();
    while (target.hasRemaining()) {
      if (readWithRetry(target, endOffset - target.remaining()) < 0) {
        throw new EOFException(
            "%s has %d bytes; cannot read offsets %d to %d"
                .formatted(path, channel.size(), offset, endOffset));
      }
    }
  }

  /** Names the file and the offsets of a read that the disk fails twice. */
  private int readWithRetry(ByteBuffer target, long offset) throws IOException {
    for (boolean firstAttempt = true; ; firstAttempt = false) {
      try {
        return channel.read(target, offset);
      } catch (IOException failure) {
        if (!DiskErrors.reportsUnreadableData(failure)) {
          throw failure;
        }
        if (!firstAttempt) {
          throw new UnreadableDataException(
              path,
              "file %s is unreadable between offsets %d and %d: %s"
                  .formatted(path, offset, offset + target.remaining(), failure.getMessage()),
              failure);
        }
      }
    }
  }

  @Override
  public synchronized void loadRange(long offset, long length) {
    if (channel.isOpen()) {
      cache = cache == null ? new LinuxFileCache(path) : cache;
      cache.loadRange(offset, length);
    }
  }

  @Override
  public void write(long offset, ByteBuffer source) throws IOException {
    long nextOffset = offset;
    while (source.hasRemaining()) {
      nextOffset += channel.write(source, nextOffset);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  /** Calls {@code fdatasync}, which covers the size but skips timestamps. */
  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  /** Sleeps twice as long as the sync took. */
  @Override
  public void syncAndYield() throws IOException {
    long startNanos = System.nanoTime();
    sync();
    LockSupport.parkNanos(Math.min(MAX_YIELD_NANOS, 2 * (System.nanoTime() - startNanos)));
  }

  @Override
  public synchronized void close() throws IOException {
    if (cache != null) {
      cache.close();
      cache = null;
    }
    channel.close();
  }
}
