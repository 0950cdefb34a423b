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

  /** Returns the size from which buffered records are written, and written ones synced. */
  int getChunkBytes() {
    return segmentBytes / 30;
  }
}
