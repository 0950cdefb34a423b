package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement.TimeProof;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A follower's last append before each time that its primaries' time fell behind its node's clock
 * (R11). Unlike a primary's sample, these outlast a failover.
 */
final class AppendSample {
  /** This many consecutive acknowledgements carry every proof. */
  static final int MAX_SAMPLE_COUNT = 4;

  private record Sample(long primaryEpoch, long index, long timeMicros, long arrivalNanos) {
    boolean isAheadOf(long partitionMicros, long nowNanos) {
      return computeProvenMicros(nowNanos) - partitionMicros >= Primary.MIN_MISSED_MICROS;
    }

    long computeProvenMicros(long nowNanos) {
      return timeMicros + Limits.discountDrift((nowNanos - arrivalNanos) / 1000);
    }
  }

  /** In order of arrival. Each proves a later time than its successor, for fewer records. */
  private final List<Sample> samples = new ArrayList<>(1);

  private int proofIndex;

  void recordAppend(Append append, long nowNanos) {
    while (!samples.isEmpty() && !samples.getLast().isAheadOf(append.timeMicros(), nowNanos)) {
      samples.removeLast();
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      // The first sample proves the most time, and the third covers the records of the second.
      samples.remove(1);
    }
    long index =
        Math.max(
            append.commitIndex(),
            append.records().isEmpty()
                ? append.previous().index()
                : append.records().getLast().getIndex());
    samples.add(new Sample(append.primaryEpoch(), index, append.timeMicros(), nowNanos));
  }

  /**
   * Returns, in round-robin order, the proof of a sample that proves notably more than {@code
   * partitionMicros}, or null if none does.
   */
  @Nullable TimeProof createProof(long partitionMicros, long nowNanos) {
    int proofCount = 0;
    while (proofCount < samples.size()
        && samples.get(proofCount).isAheadOf(partitionMicros, nowNanos)) {
      proofCount++;
    }
    if (proofCount == 0) {
      return null;
    }
    proofIndex = (proofIndex + 1) % proofCount;
    Sample sample = samples.get(proofIndex);
    return new TimeProof(sample.primaryEpoch, sample.index, sample.computeProvenMicros(nowNanos));
  }
}
