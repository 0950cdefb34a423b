package io.tenure.storage.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides records among archive files by age. Retention deletes whole files, but copied history and
 * a learner's backlog arrive partition by partition, each from its oldest record to its newest or
 * the reverse. In one file they would keep expired records, or lose young ones to the byte limit.
 *
 * @param heldAgeNanos the age of the oldest file in the archive
 */
record AgeSplitter(long retentionNanos, long heldAgeNanos) {
  /** A file spans about this fraction of the retained history at most. */
  static final int MIN_FILES_PER_WINDOW = 8;

  private static final long MIN_SPAN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Returns the content of each file, oldest first. No run and no file is empty. */
  List<List<RecordRun>> splitRuns(List<RecordRun> runs) {
    long newestAgeNanos = Math.min(retentionNanos, getNewestAgeNanos(runs));
    long oldestAgeNanos =
        Math.min(
            retentionNanos, runs.stream().mapToLong(run -> run.getAgeNanos(0)).max().orElse(0));
    long windowNanos = Math.max(oldestAgeNanos, Math.min(retentionNanos, heldAgeNanos));
    double maxSpanNanos = (double) Math.max(MIN_SPAN_NANOS, windowNanos / MIN_FILES_PER_WINDOW);
    long spanNanos = oldestAgeNanos - newestAgeNanos;
    long fileCount = Math.max(1, Math.round(spanNanos / maxSpanNanos));
    List<List<RecordRun>> files = new ArrayList<>();
    int[] startOffsets = new int[runs.size()];
    for (long remainingCount = fileCount - 1; remainingCount >= 0; remainingCount--) {
      long limitNanos = newestAgeNanos + spanNanos / fileCount * remainingCount;
      List<RecordRun> slices = new ArrayList<>();
      for (int i = 0; i < runs.size(); i++) {
        RecordRun run = runs.get(i);
        int endOffset = remainingCount == 0 ? run.count() : run.countOlderThan(limitNanos);
        if (endOffset > startOffsets[i]) {
          slices.add(run.slice(startOffsets[i], endOffset));
          startOffsets[i] = endOffset;
        }
      }
      if (!slices.isEmpty()) {
        files.add(slices);
      }
    }
    return files;
  }

  static long getNewestAgeNanos(List<RecordRun> runs) {
    return runs.stream().mapToLong(run -> run.getAgeNanos(run.count() - 1)).min().orElse(0);
  }
}
