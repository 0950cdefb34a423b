package io.tenure.history.check;

import io.tenure.history.HistoryEvent.FeedDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the digests of readers that received the same range of a partition through the same
 * filter.
 */
final class DigestComparison {
  private final Map<Range, List<FeedDigest>> digestsByRange = new HashMap<>();

  private record Range(String prefix, int partition, long firstIndex, long lastIndex) {}

  DigestComparison(IndexedHistory history) {
    for (ReaderHistory reader : history.readers.values()) {
      reader.digests.values().forEach(digest -> getComparableDigests(reader, digest).add(digest));
    }
  }

  /** Returns the number of {@code reader}'s changes that were compared with another reader's. */
  long compareDigests(ReaderHistory reader, CheckReport report) {
    long changeCount = 0;
    for (FeedDigest digest : reader.digests.values()) {
      FeedDigest other =
          getComparableDigests(reader, digest).stream()
              .filter(candidate -> candidate.readerId() != reader.id)
              .findFirst()
              .orElse(null);
      if (other == null) {
        continue;
      }
      changeCount += digest.changeCount();
      if (other.changeCount() != digest.changeCount() || other.hash() != digest.hash()) {
        report.addViolation(
            "readers %d and %d received different changes from partition %d"
                .formatted(reader.id, other.readerId(), digest.partition()),
            digest,
            other);
      }
    }
    return changeCount;
  }

  private List<FeedDigest> getComparableDigests(ReaderHistory reader, FeedDigest digest) {
    return digestsByRange.computeIfAbsent(
        new Range(reader.prefix, digest.partition(), digest.firstIndex(), digest.lastIndex()),
        _ -> new ArrayList<>());
  }
}
