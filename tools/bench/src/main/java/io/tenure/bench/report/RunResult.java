package io.tenure.bench.report;

import io.tenure.bench.measure.Stall;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.GrantAllowances;
import io.tenure.bench.verify.StreamComparison;
import io.tenure.bench.verify.StreamSummary;
import io.tenure.bench.verify.WriteDigest;
import java.util.List;
import java.util.stream.Stream;

/**
 * The mergeable measurements and digests of some of a run's shards.
 *
 * @param startCursor a cursor before the run's first write, or the empty string if there was no
 *     reader
 */
public record RunResult(
    int formatVersion,
    Identity identity,
    List<ShardTotals> shards,
    List<TimelineRow> timeline,
    List<Stall> stalls,
    WriteDigest acknowledgedWrites,
    WriteDigest unknownWrites,
    GrantAllowances grantAllowances,
    List<StreamSummary> streams,
    String startCursor) {
  public static final int FORMAT_VERSION = 2;

  /** What all shards of a run have in common. {@code originNanos} is the end of the warm-up. */
  public record Identity(
      long runId,
      String keyPrefix,
      String workload,
      String driver,
      double scale,
      double dataScale,
      long originNanos,
      int durationSeconds,
      int shardCount) {}

  /**
   * One shard's counters. {@code markerVersion} is the version at which it wrote the latest-run
   * key. {@code cpuNanos} is the generator's CPU time during the measurement.
   */
  public record ShardTotals(
      int index,
      long seed,
      long markerVersion,
      long cpuNanos,
      long lostLeaseCount,
      long reopenedConnectionCount,
      long readBackCount,
      List<String> errors,
      Findings.Snapshot findings) {}

  public RunResult merge(RunResult other) {
    if (!identity.equals(other.identity)) {
      throw new IllegalArgumentException(
          "the results are of different runs: %s and %s".formatted(identity, other.identity));
    }
    for (ShardTotals shard : other.shards) {
      if (shards.stream().anyMatch(known -> known.index == shard.index)) {
        throw new IllegalArgumentException("there are two results of shard " + shard.index);
      }
    }
    return new RunResult(
        formatVersion,
        identity,
        concatenateLists(shards, other.shards),
        TimelineRow.mergeRows(concatenateLists(timeline, other.timeline)),
        Stall.mergeStalls(concatenateLists(stalls, other.stalls)),
        addDigests(acknowledgedWrites, other.acknowledgedWrites),
        addDigests(unknownWrites, other.unknownWrites),
        grantAllowances.merge(other.grantAllowances),
        StreamSummary.groupEqual(concatenateLists(streams, other.streams)),
        startCursor.isEmpty() ? other.startCursor : startCursor);
  }

  public boolean hasAllShards() {
    return shards.size() == identity.shardCount;
  }

  /**
   * Returns the shards' findings and those of the feed comparisons. Only a result with all shards
   * is compared with the acknowledged writes.
   */
  public Findings.Snapshot collectFindings() {
    Findings findings = new Findings();
    shards.forEach(shard -> findings.addAll(shard.findings));
    // After a failed call, a late commit or expiry may reach only the readers that stop last.
    boolean sameEnd =
        timeline.stream()
            .flatMap(row -> row.metrics().values().stream())
            .allMatch(samples -> samples.failureCount() == 0);
    for (StreamSummary stream : streams) {
      StreamComparison.compareChains(
          streams.getFirst(), stream, sameEnd && hasAllShards(), findings);
      if (hasAllShards()) {
        StreamComparison.compareWithWrites(
            stream, acknowledgedWrites, unknownWrites, grantAllowances, findings);
      }
    }
    return findings.createSnapshot();
  }

  private static WriteDigest addDigests(WriteDigest left, WriteDigest right) {
    WriteDigest sum = left.copy();
    sum.addAll(right);
    return sum;
  }

  private static <T> List<T> concatenateLists(List<T> left, List<T> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
