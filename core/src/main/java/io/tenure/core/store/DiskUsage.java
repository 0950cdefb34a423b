package io.tenure.core.store;

/**
 * A measurement of the state's volume, about a second old.
 *
 * @param spareBytes the free space above {@code disk_reserve_bytes}, negative below it
 * @param freeBytes the free space of this or the journal's volume, whichever is less
 */
public record DiskUsage(long usedBytes, long spareBytes, long reserveBytes, long freeBytes) {}
