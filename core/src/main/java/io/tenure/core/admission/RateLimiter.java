package io.tenure.core.admission;

import io.tenure.protocol.log.LogRecord;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Paces bulk transfers, whose size is known only after they are read. */
public final class RateLimiter {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Urgent transfers are charged but not delayed. They defer the others by about this much at most.
   */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final double nanosPerByte;
  private long nextTransferNanos;

  public RateLimiter(long bytesPerSecond) {
    nanosPerByte = 1e9 / (double) bytesPerSecond;
  }

  public long getDelayNanos(long nowNanos) {
    return Math.max(0, nextTransferNanos - nowNanos);
  }

  public void chargeBytes(long byteCount, long nowNanos) {
    long startNanos =
        Math.clamp(nextTransferNanos, nowNanos - BURST_NANOS, nowNanos + MAX_BACKLOG_NANOS);
    nextTransferNanos = startNanos + (long) ((double) byteCount * nanosPerByte);
  }

  public void chargeRecords(List<LogRecord> records, long nowNanos) {
    chargeBytes(records.stream().mapToLong(LogRecord::getSize).sum(), nowNanos);
  }

  /**
   * Allows {@code byteCount} more bytes, so that a learner gains on a log that grows faster than
   * the rate.
   */
  public void creditBytes(int byteCount) {
    nextTransferNanos = Math.max(0, nextTransferNanos - (long) (byteCount * nanosPerByte));
  }
}
