package io.tenure.storage.state;

import io.tenure.runtime.Directory;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the ranges that have deletions while the disk is below its reserve. Only a compaction
 * frees a deleted row, and RocksDB starts one only after further writes, which are then refused.
 */
final class SpaceReclaimer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RocksDB database;
  private final Directory directory;
  private final long reserveBytes;

  /** The first {@code setCanceled} attaches the flag, which a compaction binds at its start. */
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setCanceled(false);

  private final Thread thread =
      Thread.ofPlatform().name("state-reclaimer").daemon().unstarted(this::runSteps);
  private volatile boolean closed;

  SpaceReclaimer(RocksDB database, Directory directory, long reserveBytes) {
    this.database = database;
    this.directory = directory;
    this.reserveBytes = reserveBytes;
  }

  void start() {
    thread.start();
  }

  /**
   * Returns the size of level 0 and the level below it. One compaction may read all of both, and no
   * option bounds it. Thread-safe.
   */
  long measureCompactionBytes() {
    try {
      Map<String, String> statistics = database.getMapProperty("rocksdb.cfstats");
      long baseLevel = database.getLongProperty("rocksdb.base-level");
      long level0Bytes = getLevelBytes(statistics, 0);
      return level0Bytes == 0 ? 0 : level0Bytes + getLevelBytes(statistics, baseLevel);
    } catch (RocksDBException failure) {
      throw new IllegalStateException("RocksDB lacks the statistics of its levels", failure);
    }
  }

  private static long getLevelBytes(Map<String, String> statistics, long level) {
    return (long)
        Double.parseDouble(statistics.getOrDefault("compaction.L" + level + ".SizeBytes", "0"));
  }

  /** Compacts the range of the table with the most deletions, if the disk needs it. */
  void runStep() throws IOException, RocksDBException {
    if (directory.getFreeBytes() - measureCompactionBytes() >= reserveBytes) {
      return;
    }
    // A deletion in the last level covers nothing, or waits for a view to close. A
    // table in level 0 may be all that keeps the disk nearly full.
    int lastLevel = database.numberLevels() - 1;
    Optional<LiveFileMetaData> table =
        database.getLiveFilesMetaData().stream()
            .filter(
                file -> file.level() == 0 || (file.level() < lastLevel && file.numDeletions() > 0))
            .max(Comparator.comparingLong(LiveFileMetaData::numDeletions));
    if (table.isPresent()) {
      database.compactRange(null, table.get().smallestKey(), table.get().largestKey(), options);
    }
  }

  /** Cancels a compaction that it has started. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    options.setCanceled(true);
    LockSupport.unpark(thread);
    while (thread.isAlive()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    options.close();
  }

  /** Pauses as long as each step took, so that it uses at most half of the disk's time. */
  private void runSteps() {
    boolean failed = false;
    while (!closed) {
      long startNanos = System.nanoTime();
      try {
        runStep();
        failed = false;
      } catch (IOException | RocksDBException failure) {
        // The next write reports a failure that stops the store.
        if (!failed && !closed) {
          LOGGER.warn("The state store cannot free deleted rows: {}", failure.getMessage());
        }
        failed = true;
      }
      if (!closed) {
        LockSupport.parkNanos(Math.max(MIN_PAUSE_NANOS, System.nanoTime() - startNanos));
      }
    }
  }
}
