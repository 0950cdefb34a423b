package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import java.io.IOException;
import java.util.List;

/** Holds one full journal segment in memory while the archive's worker regroups its records. */
final class SegmentContent {
  /** The records of a chunk are verified while it is in the CPU's cache. */
  private static final int MIN_CHUNK_BYTES = 128 << 10;

  /** Each chunk visits every partition, so many partitions make it larger. */
  private static final int CHUNK_BYTES_PER_PARTITION = 256;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCH_RECORDS = 8;

  /** The hardware prefetches the rest of a longer record. */
  private static final int MAX_PREFETCH_BYTES = 1024;

  /** Keeps the compiler from removing the loads that only fill the CPU's cache. */
  int prefetchedSum;

  private byte[] buffer = new byte[0];
  private long startPosition;

  /** Replaces the content with that of {@code segment}, and verifies the records. Blocks. */
  void readSegment(JournalSegment segment, List<RecordLocations> partitionRecords)
      throws IOException {
    int usedBytes = segment.getUsedBytes();
    if (buffer.length < usedBytes || buffer.length > 2L * segment.fileBytes) {
      buffer = new byte[Math.max(usedBytes, segment.fileBytes)];
    }
    startPosition = segment.startPosition;
    int chunkBytes = Math.max(MIN_CHUNK_BYTES, CHUNK_BYTES_PER_PARTITION * partitionRecords.size());
    int[] verifiedCounts = new int[partitionRecords.size()];
    for (int offset = 0; offset < usedBytes; offset += chunkBytes) {
      int length = Math.min(chunkBytes, usedBytes - offset);
      LogDirectory.readRange(
          segment.file, segment.name, segment.getFirstOffset() + offset, buffer, offset, length);
      for (int i = 0; i < verifiedCounts.length; i++) {
        RecordLocations records = partitionRecords.get(i);
        while (verifiedCounts[i] < records.getCount()
            && records.getEndPosition(verifiedCounts[i]) <= startPosition + offset + length) {
          records.verifyRecord(verifiedCounts[i]++, segment, buffer, startPosition);
        }
      }
    }
  }

  /** Returns one of the verified records. It is fastest in ascending order of {@code index}. */
  ByteReader openRecord(RecordLocations records, int index) {
    if (index % PREFETCH_RECORDS == 0) {
      prefetchRecords(records, index, Math.min(index + PREFETCH_RECORDS, records.getCount()));
    }
    return new ByteReader(buffer, getOffset(records, index), records.getLength(index));
  }

  /** A partition's records are scattered, and the CPU overlaps the cache misses of this loop. */
  private void prefetchRecords(RecordLocations records, int fromIndex, int toIndex) {
    int sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      int startOffset = getOffset(records, index);
      int endOffset = startOffset + Math.min(records.getLength(index), MAX_PREFETCH_BYTES);
      for (int offset = startOffset; offset < endOffset; offset += CACHE_LINE_BYTES) {
        sum += buffer[offset];
      }
    }
    prefetchedSum += sum;
  }

  private int getOffset(RecordLocations records, int index) {
    return (int) (records.getPosition(index) - startPosition);
  }
}
