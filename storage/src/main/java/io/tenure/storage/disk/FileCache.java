package io.tenure.storage.disk;

/** The operating system's cached pages of one file. Thread-safe. */
public interface FileCache {
  /** A longer read would delay the event loop even if it were cached. */
  int MAX_READ_BYTES = 32 << 10;

  /**
   * Fills {@code target}, of at most {@link #MAX_READ_BYTES}, if that needs no wait. Otherwise it
   * may start to load the pages, and returns false.
   */
  boolean tryRead(long offset, byte[] target);

  /**
   * Starts to load a range. A read of the range then needs no read-ahead, whose requests of several
   * MiB would delay the journal's syncs.
   */
  void loadRange(long offset, long length);

  /** Drops the synced pages of a range. */
  void evictRange(long offset, long length);

  void close();
}
