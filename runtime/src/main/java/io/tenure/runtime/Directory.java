package io.tenure.runtime;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of files. Calls block, so they belong on a {@link Worker} or in start-up code.
 * Thread-safe.
 *
 * <p>Creations, renames and deletions survive power loss only after {@link #sync}.
 */
public interface Directory {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens {@code name} for reading and writing, and creates it if it is absent. */
  DiskFile openFile(String name) throws IOException;

  /** Renames atomically, replacing {@code target}. Open files stay usable. */
  void renameFile(String source, String target) throws IOException;

  /** Deletes {@code name} if it exists. Open files stay usable. */
  void deleteFile(String name) throws IOException;

  /**
   * Deletes a large file that nothing reads or will read, without delaying the syncs of other
   * files. After a power loss, a part of it may exist again.
   */
  default void deleteUnusedFile(String name) throws IOException {
    deleteFile(name);
  }

  /** Hints that the synced file {@code name} need not stay in the page cache. It may be absent. */
  default void evictFile(String name) {}

  void sync() throws IOException;

  long getFreeBytes() throws IOException;

  long getTotalBytes() throws IOException;

  /** Returns a number that the directories of one file system share, until the machine reboots. */
  default long getVolumeId() throws IOException {
    return 0;
  }
}
