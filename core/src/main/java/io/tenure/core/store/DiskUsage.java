package io.tenure.core.store;

/**
 * The space of the state's volume, as measured up to about a second ago.
 *
 * @param freeBytes the free space of this or the journal's volume, whichever is less
 * @param spareBytes the free space above {@code disk_reserve_bytes}, negative below it
 * @param reclaimableBytes the garbage and history that yield to replicas when space is short
 * @param historyBytes the size of the archive, on whichever volume
 * @param volumeId equal for the nodes that share the volume
 * @param measurementCount rises with each measurement
 */
public record DiskUsage(
    long freeBytes,
    long spareBytes,
    long reserveBytes,
    long reclaimableBytes,
    long historyBytes,
    long volumeId,
    long measurementCount) {}
