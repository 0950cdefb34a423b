package io.tenure.bench.measure;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A latency distribution in which a failed request is infinitely slow. Precision is 1%. Not
 * thread-safe.
 */
public final class Latencies {
  private final Histogram micros = new Histogram(2);
  private long failureCount;
  private long rejectionCount;

  /** The compressed form, as held in a timeline. */
  @SuppressWarnings("ArrayRecordComponent") // Serialized as Base64.
  public record Encoded(byte[] histogram, long failureCount, long rejectionCount) {}

  public void addLatency(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1000);
  }

  public void addFailure() {
    failureCount++;
  }

  /** Counts a valid negative answer, whose latency is added like any other. */
  public void addRejection() {
    rejectionCount++;
  }

  public void addAll(Latencies other) {
    micros.add(other.micros);
    failureCount += other.failureCount;
    rejectionCount += other.rejectionCount;
  }

  public void addAll(Encoded other) {
    try {
      micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(other.histogram()), 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is corrupt: " + e.getMessage(), e);
    }
    failureCount += other.failureCount();
    rejectionCount += other.rejectionCount();
  }

  public Encoded encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Encoded(Arrays.copyOf(buffer.array(), length), failureCount, rejectionCount);
  }

  public long getAnswerCount() {
    return micros.getTotalCount();
  }

  /** Returns a percentile of the answered requests alone. */
  public double getAnswerPercentileMillis(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  public long countAnswersOver(Duration latency) {
    return getAnswerCount() - micros.getCountBetweenValues(0, latency.toNanos() / 1000);
  }

  public long getFailureCount() {
    return failureCount;
  }

  public long getRejectionCount() {
    return rejectionCount;
  }

  public boolean isEmpty() {
    return getAnswerCount() + failureCount == 0;
  }

  /**
   * Returns infinity if {@code percentile} falls on a failed request, and 0 if there is no sample.
   */
  public double getPercentileMillis(double percentile) {
    if (isEmpty()) {
      return 0;
    }
    double answerPercentile =
        failureCount == 0
            ? percentile
            : percentile * (getAnswerCount() + failureCount) / getAnswerCount();
    return answerPercentile > 100
        ? Double.POSITIVE_INFINITY
        : micros.getValueAtPercentile(answerPercentile) / 1000.0;
  }
}
