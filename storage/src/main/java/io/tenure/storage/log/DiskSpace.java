package io.tenure.storage.log;

import io.tenure.core.NodeSettings;
import io.tenure.core.store.DiskUsage;
import io.tenure.runtime.Directory;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last measured free space and the limits that derive from the size of the disk. Used on the
 * event loop.
 */
final class DiskSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

  private final long totalBytes;
  private final long reserveBytes;
  private long freeBytes = Long.MAX_VALUE;

  DiskSpace(NodeSettings settings, Directory directory) throws IOException {
    totalBytes = directory.getTotalBytes();
    reserveBytes = settings.computeDiskReserveBytes(totalBytes);
    setFreeBytes(directory.getFreeBytes());
  }

  /**
   * Like {@link Worker#submit}, but a {@link DiskFullException} leads to {@code onDiskFull} and
   * does not end the process.
   */
  <T> void submitWrite(Worker worker, Callable<T> task, Consumer<T> callback, Runnable onDiskFull) {
    worker.<Runnable>submit(
        () -> {
          try {
            T result = task.call();
            return () -> callback.accept(result);
          } catch (DiskFullException failure) {
            return () -> {
              setFreeBytes(0);
              onDiskFull.run();
            };
          }
        },
        Runnable::run);
  }

  void setFreeBytes(long newFreeBytes) {
    boolean wasNearlyFull = isNearlyFull();
    freeBytes = newFreeBytes;
    if (isNearlyFull() && !wasNearlyFull) {
      LOGGER.warn(
          "The disk has {} free bytes, below disk_reserve_bytes {}: refusing puts and deleting feed"
              + " history",
          freeBytes,
          reserveBytes);
    } else if (wasNearlyFull && !isNearlyFull()) {
      LOGGER.info("The disk has {} free bytes: accepting puts again", freeBytes);
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /**
   * Returns the space that history may still take. It turns negative one reserve before puts are
   * refused.
   */
  long getAvailableBytes() {
    return freeBytes - 2 * reserveBytes;
  }

  DiskUsage getUsage() {
    return new DiskUsage(Math.max(0, totalBytes - freeBytes), freeBytes - reserveBytes);
  }

  boolean isNearlyFull() {
    return freeBytes < reserveBytes;
  }

  boolean isFull() {
    return freeBytes == 0;
  }
}
