package io.tenure.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file with blocking, thread-safe positional I/O. Power loss keeps any subset of the 512-byte
 * sectors written since the last {@link #sync}.
 */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /**
   * Fills the remainder of {@code target} from {@code offset}.
   *
   * @throws java.io.EOFException if the file ends first
   */
  void read(long offset, ByteBuffer target) throws IOException;

  /**
   * Hints that a range will be read. That read then causes no read-ahead, whose requests of several
   * MiB would delay the syncs of other files.
   */
  default void loadRange(long offset, long length) {}

  /** Writes the remainder of {@code source} at {@code offset}, extending the file if needed. */
  void write(long offset, ByteBuffer source) throws IOException;

  void truncate(long size) throws IOException;

  /**
   * Makes the content and size durable. After a failure their state is unknown, and the process
   * must end.
   */
  void sync() throws IOException;

  /** Syncs, and may then sleep so that other writers have the disk. For background writers. */
  default void syncAndYield() throws IOException {
    sync();
  }
}
