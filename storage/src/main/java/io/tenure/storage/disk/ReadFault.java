package io.tenure.storage.disk;

import io.tenure.storage.DiskErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** What further reads show about a file whose read has failed. */
public enum ReadFault {
  /** The whole file is readable, or it no longer exists. */
  NONE,

  /** A part of the file is unreadable, while its directory is otherwise readable. */
  BAD_SECTOR,

  /** Reads fail in several places, as during an outage of the volume. */
  OUTAGE;

  private static final int SECTOR_BYTES = 4096;
  private static final int BUFFER_BYTES = 1 << 20;

  /** Reads {@code file} and, if that fails, both ends of each file in its directory. Blocks. */
  public static ReadFault probeFile(Path file) {
    if (!hasReadError(file, 0, Long.MAX_VALUE)) {
      return NONE;
    }
    int failureCount = 0;
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(file.resolveSibling("."))) {
      for (Path path : paths) {
        long size = Files.size(path);
        // Closing any descriptor of a lock file, which is empty, would release its lock.
        if (size > 0 && FileStatus.isRegularFile(path)) {
          long lastOffset = (size - 1) / SECTOR_BYTES * SECTOR_BYTES;
          failureCount += hasReadError(path, 0, 1) ? 1 : 0;
          failureCount += lastOffset > 0 && hasReadError(path, lastOffset, 1) ? 1 : 0;
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      return OUTAGE;
    }
    return failureCount > 1 ? OUTAGE : BAD_SECTOR;
  }

  private static boolean hasReadError(Path file, long offset, long maxBytes) {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, maxBytes));
    try (FileChannel channel = FileChannel.open(file)) {
      long byteCount = 0;
      while (byteCount < maxBytes && channel.read(buffer.clear(), offset + byteCount) >= 0) {
        byteCount += buffer.position();
      }
      return false;
    } catch (IOException failure) {
      return DiskErrors.reportsUnreadableData(failure);
    }
  }
}
