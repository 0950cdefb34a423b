package io.tenure.storage.valuelog;

/**
 * The sizes of a {@link ValueLogStore}.
 *
 * @param indexBytes the native memory for the hash index
 * @param segmentBytes the size from which a segment takes no more records
 * @param pageCacheBytes an estimate of the memory that the operating system has for caching values
 */
public record ValueLogOptions(long indexBytes, int segmentBytes, long pageCacheBytes) {
  /** Leaves space for one more chunk below {@link Location#MAX_OFFSET}. */
  public static final int MAX_SEGMENT_BYTES = 30 << 20;

  private static final int MIN_SEGMENT_BYTES = 1 << 20;

  /**
   * Returns a size whose live rows a nearly full disk can still copy, since only that frees a
   * segment. A large disk with a small reserve gets no more than 4,096 short segments.
   */
  public static int computeSegmentBytes(long diskBytes, long reserveBytes) {
    return Math.clamp(
        Math.max(reserveBytes / 8, diskBytes / 4096), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
  }

  /** Returns the size from which buffered records are written, and written ones synced. */
  int getChunkBytes() {
    return segmentBytes / 30;
  }
}
