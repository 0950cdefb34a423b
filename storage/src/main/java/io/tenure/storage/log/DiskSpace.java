package io.tenure.storage.log;

import io.tenure.core.NodeSettings;
import io.tenure.core.store.DiskUsage;
import io.tenure.runtime.Directory;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last measured free space and the limits that derive from the size of the disk. History
 * depends only on the journal's disk, and puts also on the state's. Used on the event loop.
 */
final class DiskSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

  /**
   * One measurement. The first two values are equal if both stores are on one disk.
   *
   * @param compactionBytes the part of {@code stateBytes} that the state store needs for itself
   */
  record FreeSpace(long journalBytes, long stateBytes, long compactionBytes, long garbageBytes) {}

  private final Directory directory;
  private final Directory stateDirectory;
  private final long totalBytes;
  private final long reserveBytes;
  private final long stateVolumeId;
  private final boolean sharesVolume;
  private final long stateReserveBytes;
  private long freeBytes = Long.MAX_VALUE;
  private long stateFreeBytes = Long.MAX_VALUE;
  private long compactionBytes;
  private long garbageBytes;
  private long measurementCount;
  private volatile LongSupplier compactionSource = () -> 0;
  private volatile LongSupplier garbageSource = () -> 0;

  DiskSpace(NodeSettings settings, Directory directory, Directory stateDirectory)
      throws IOException {
    this.directory = directory;
    this.stateDirectory = stateDirectory;
    totalBytes = directory.getTotalBytes();
    reserveBytes = settings.computeDiskReserveBytes(totalBytes);
    stateReserveBytes = settings.computeDiskReserveBytes(stateDirectory.getTotalBytes());
    stateVolumeId = stateDirectory.getVolumeId();
    sharesVolume = directory.getVolumeId() == stateVolumeId;
    setFreeSpace(measureFreeSpace());
  }

  void setCompactionSource(LongSupplier source) {
    compactionSource = source;
  }

  void setGarbageSource(LongSupplier source) {
    garbageSource = source;
  }

  /** Blocks. Thread-safe. */
  FreeSpace measureFreeSpace() throws IOException {
    return new FreeSpace(
        directory.getFreeBytes(),
        stateDirectory.getFreeBytes(),
        compactionSource.getAsLong(),
        garbageSource.getAsLong());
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
    applyFreeSpace(new FreeSpace(newFreeBytes, stateFreeBytes, compactionBytes, garbageBytes));
  }

  void setFreeSpace(FreeSpace measured) {
    measurementCount++;
    applyFreeSpace(measured);
  }

  private void applyFreeSpace(FreeSpace measured) {
    boolean wasNearlyFull = isNearlyFull();
    freeBytes = measured.journalBytes();
    stateFreeBytes = measured.stateBytes();
    compactionBytes = measured.compactionBytes();
    garbageBytes = measured.garbageBytes();
    if (isNearlyFull() && !wasNearlyFull) {
      if (freeBytes < reserveBytes) {
        LOGGER.warn(
            "The disk has {} free bytes, below disk_reserve_bytes {}: refusing puts and deleting"
                + " feed history",
            freeBytes,
            reserveBytes);
      } else {
        LOGGER.warn(
            "The disk of {} has {} free bytes, below disk_reserve_bytes {} and {} bytes for a"
                + " compaction: refusing puts",
            stateDirectory,
            stateFreeBytes,
            stateReserveBytes,
            compactionBytes);
      }
    } else if (wasNearlyFull && !isNearlyFull()) {
      LOGGER.info(
          "The disk has {} free bytes: accepting puts again", Math.min(freeBytes, stateFreeBytes));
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

  DiskUsage getUsage(long archiveBytes, UUID bootId) {
    return new DiskUsage(
        Math.min(freeBytes, stateFreeBytes),
        stateFreeBytes - compactionBytes - stateReserveBytes,
        stateReserveBytes,
        garbageBytes + (sharesVolume ? archiveBytes : 0),
        archiveBytes,
        bootId.getLeastSignificantBits() ^ bootId.getMostSignificantBits() ^ stateVolumeId,
        measurementCount);
  }

  boolean isNearlyFull() {
    return freeBytes < reserveBytes || stateFreeBytes - compactionBytes < stateReserveBytes;
  }

  boolean isReserveLow() {
    return freeBytes < reserveBytes / 2 || stateFreeBytes < stateReserveBytes / 2;
  }

  boolean isFull() {
    return freeBytes == 0;
  }
}
