package io.tenure.simulation;

/**
 * A call that changes the disk.
 *
 * @param viewUpdate makes the change visible to running code
 * @param completion hands the change to the page cache or, for a sync, to the medium
 */
record DiskCall(boolean sync, Runnable viewUpdate, Runnable completion) {}
