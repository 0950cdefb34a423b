package io.tenure.core.rebuild;

/**
 * Tells whether a learner gets closer to its join. Only a new best value since it was last in sync
 * counts, so a copy that repeats, or that falls behind the writes, makes no progress.
 */
final class LearnerProgress {
  private final Runnable onAdvanced;
  private long maxSnapshotBytes;
  private long minMissingCount = Long.MAX_VALUE;
  private long minFirstIndex = Long.MAX_VALUE;

  LearnerProgress(Runnable onAdvanced) {
    this.onAdvanced = onAdvanced;
  }

  void recordSnapshotBytes(long storedBytes) {
    if (storedBytes > maxSnapshotBytes) {
      maxSnapshotBytes = storedBytes;
      onAdvanced.run();
    }
  }

  void recordMissingCount(long missingCount) {
    if (missingCount < minMissingCount) {
      minMissingCount = missingCount;
      onAdvanced.run();
    }
  }

  void recordFirstIndex(long firstIndex) {
    if (firstIndex < minFirstIndex) {
      minFirstIndex = firstIndex;
      onAdvanced.run();
    }
  }

  void reset() {
    maxSnapshotBytes = 0;
    minMissingCount = Long.MAX_VALUE;
    minFirstIndex = Long.MAX_VALUE;
  }
}
