package io.tenure.bench.verify;

import io.tenure.bench.verify.Findings.Check;
import io.tenure.history.HistoryEvent.FeedDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Compares what readers received with each other and with what writers were told. */
public final class StreamComparison {
  private static final FeedDigest EMPTY_CHAIN = new FeedDigest(0, 0, 0, 0, 0, 0);

  private StreamComparison() {}

  /**
   * Reports each partition whose chains differ.
   *
   * @param sameEnd whether no change can have committed after the readers began to stop, so that
   *     chains must also end at the same index
   */
  public static void compareChains(
      StreamSummary expected, StreamSummary actual, boolean sameEnd, Findings findings) {
    Map<Integer, FeedDigest> expectedChains = indexByPartition(expected);
    Map<Integer, FeedDigest> actualChains = indexByPartition(actual);
    Set<Integer> partitions = new TreeSet<>(expectedChains.keySet());
    partitions.addAll(actualChains.keySet());
    for (int partition : partitions) {
      FeedDigest left = expectedChains.getOrDefault(partition, EMPTY_CHAIN);
      FeedDigest right = actualChains.getOrDefault(partition, EMPTY_CHAIN);
      if (!left.equals(right) && (sameEnd || left.lastIndex() == right.lastIndex())) {
        findings.addViolation(
            Check.FEED_DIVERGENCE,
            "partition %d: %s; %s"
                .formatted(partition, describeChain(expected, left), describeChain(actual, right)));
      }
    }
  }

  /**
   * Reports each bucket that is not the acknowledged writes plus a subset of those with an unknown
   * outcome.
   */
  public static void compareWithWrites(
      StreamSummary stream,
      WriteDigest acknowledged,
      WriteDigest unknown,
      GrantAllowances allowances,
      Findings findings) {
    WriteDigest received = stream.writes();
    for (int bucket = 0; bucket < WriteDigest.BUCKET_COUNT; bucket++) {
      long extraCount = received.counts()[bucket] - acknowledged.counts()[bucket];
      String kind = WriteDigest.getKindName(bucket);
      int grantBucket = bucket - WriteDigest.FIRST_GRANT_BUCKET;
      long allowedCount =
          grantBucket < 0
              ? unknown.counts()[bucket]
              : allowances.countAllowed(grantBucket, received.grants(), acknowledged.grants());
      String problem;
      if (extraCount < 0) {
        problem = "missed %d acknowledged %s".formatted(-extraCount, kind);
      } else if (extraCount > allowedCount) {
        problem = "received %d duplicate or refused %s".formatted(extraCount - allowedCount, kind);
      } else if (extraCount == 0 && received.sums()[bucket] != acknowledged.sums()[bucket]) {
        problem = "received %s that differ from the acknowledged ones".formatted(kind);
      } else if (extraCount > 0
          && grantBucket >= 0
          && !allowances.allowsTokens(
              grantBucket, extraCount, received.grants(), acknowledged.grants())) {
        problem = "received %s outside the acquisitions that can explain them".formatted(kind);
      } else {
        continue;
      }
      findings.addViolation(
          Check.FEED_COMPLETENESS,
          "%s %s (digest bucket %d)".formatted(describeReaders(stream), problem, bucket));
    }
  }

  private static Map<Integer, FeedDigest> indexByPartition(StreamSummary stream) {
    Map<Integer, FeedDigest> chains = new HashMap<>();
    stream.chains().forEach(chain -> chains.put(chain.partition(), chain));
    return chains;
  }

  private static String describeChain(StreamSummary stream, FeedDigest chain) {
    return "%s received %d changes up to index %d with hash %x"
        .formatted(describeReaders(stream), chain.changeCount(), chain.lastIndex(), chain.hash());
  }

  private static String describeReaders(StreamSummary stream) {
    List<Integer> ids = stream.readerIds();
    return "reader "
        + ids.getFirst()
        + (ids.size() > 1 ? " and %d more".formatted(ids.size() - 1) : "");
  }
}
