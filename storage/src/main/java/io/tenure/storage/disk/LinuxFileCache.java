package io.tenure.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A {@link FileCache} with a descriptor of its own. Where the file system lacks {@code RWF_NOWAIT},
 * every {@link #tryRead} returns false.
 */
public final class LinuxFileCache implements FileCache {
  private static final int FADV_RANDOM = 1;
  private static final int FADV_WILLNEED = 3;
  private static final int FADV_DONTNEED = 4;

  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  /** An {@code iovec} and the buffer that it points to. */
  private static final ThreadLocal<MemorySegment> READ_BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

  /** Is -1 if the file could not be opened, which makes every call fail without effect. */
  private final int descriptor;

  public LinuxFileCache(Path path) {
    descriptor = NativeCalls.openFile(path);
    NativeCalls.adviseRange(descriptor, 0, 0, FADV_RANDOM);
    NativeCalls.disableAccessTimes(descriptor);
  }

  @Override
  public boolean tryRead(long offset, byte[] target) {
    Objects.checkIndex(target.length, MAX_READ_BYTES + 1);
    MemorySegment buffer = READ_BUFFERS.get();
    buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
    buffer.set(JAVA_LONG, Long.BYTES, target.length);
    if (NativeCalls.readWithoutWaiting(descriptor, buffer, offset) != target.length) {
      return false;
    }
    MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, target, 0, target.length);
    return true;
  }

  @Override
  public void loadRange(long offset, long length) {
    NativeCalls.adviseRange(descriptor, offset, length, FADV_WILLNEED);
  }

  @Override
  public void evictRange(long offset, long length) {
    NativeCalls.adviseRange(descriptor, offset, length, FADV_DONTNEED);
  }

  @Override
  public void close() {
    NativeCalls.closeFile(descriptor);
  }
}
