package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement.TimeProof;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * A follower's last append before its primaries' time fell behind its node's clock (R11). Unlike a
 * primary's sample, it outlasts a failover.
 */
final class AppendSample {
  private long primaryEpoch;
  private long index;
  private long timeMicros;
  private long arrivalNanos;

  void recordAppend(Append append, long nowNanos) {
    if (primaryEpoch == 0 || !isAheadOf(append.timeMicros(), nowNanos)) {
      primaryEpoch = append.primaryEpoch();
      index =
          Math.max(
              append.commitIndex(),
              append.records().isEmpty()
                  ? append.previous().index()
                  : append.records().getLast().getIndex());
      timeMicros = append.timeMicros();
      arrivalNanos = nowNanos;
    }
  }

  /** Returns null unless this sample proves notably more than {@code partitionMicros}. */
  @Nullable TimeProof createProof(long partitionMicros, long nowNanos) {
    return primaryEpoch != 0 && isAheadOf(partitionMicros, nowNanos)
        ? new TimeProof(primaryEpoch, index, computeProvenMicros(nowNanos))
        : null;
  }

  private boolean isAheadOf(long partitionMicros, long nowNanos) {
    return computeProvenMicros(nowNanos) - partitionMicros >= Primary.MIN_MISSED_MICROS;
  }

  private long computeProvenMicros(long nowNanos) {
    return timeMicros + Limits.discountDrift((nowNanos - arrivalNanos) / 1000);
  }
}
