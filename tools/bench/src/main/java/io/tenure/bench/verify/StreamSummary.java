package io.tenure.bench.verify;

import io.tenure.history.HistoryEvent.FeedDigest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What each of the readers {@code readerIds} received during a whole run.
 *
 * @param chains the chained hash of each partition, with reader id 0
 * @param cursor the last cursor that one of the readers saved
 */
public record StreamSummary(
    List<Integer> readerIds, List<FeedDigest> chains, WriteDigest writes, String cursor) {
  /**
   * Combines summaries with equal content. The result starts with the one that most readers share.
   */
  public static List<StreamSummary> groupEqual(List<StreamSummary> summaries) {
    Map<List<Object>, StreamSummary> groups = new LinkedHashMap<>();
    for (StreamSummary summary : summaries) {
      groups.merge(List.of(summary.chains, summary.writes), summary, StreamSummary::addReaders);
    }
    return groups.values().stream()
        .sorted(Comparator.comparingInt(group -> -group.readerIds.size()))
        .toList();
  }

  public long countChanges() {
    return chains.stream().mapToLong(FeedDigest::changeCount).sum();
  }

  private StreamSummary addReaders(StreamSummary other) {
    return new StreamSummary(
        Stream.concat(readerIds.stream(), other.readerIds.stream()).sorted().toList(),
        chains,
        writes,
        cursor);
  }
}
