package io.tenure.core.node;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryPool;
import io.tenure.runtime.Connection;
import java.util.concurrent.TimeUnit;

/** Charges a caller for its connection's unsent output, and detects that it does not read. */
final class ResponseBuffer {
  /** Output up to this size is part of a session's fixed charge. */
  static final int FREE_BYTES = 1 << 10;

  /**
   * When memory becomes scarce, output must halve within this time. The time falls to a tenth with
   * the fair shares.
   */
  static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CallQueues queues;
  private final Connection connection;
  private final MemoryAccount account;
  private final Runnable onTick;
  private final Runnable onStalled;
  private long chargedBytes;

  /** The most output since {@link #drainedNanos}. */
  private long peakBytes;

  private long drainedNanos;
  private boolean watched;
  private boolean readingPaused;

  ResponseBuffer(
      CallQueues queues,
      Connection connection,
      MemoryAccount account,
      Runnable onTick,
      Runnable onStalled) {
    this.queues = queues;
    this.connection = connection;
    this.account = account;
    this.onTick = onTick;
    this.onStalled = onStalled;
  }

  /** Charges what was sent since the last call. */
  void chargeOutput() {
    if (connection.getQueuedBytes() > chargedBytes + FREE_BYTES) {
      if (chargedBytes == 0) {
        peakBytes = 0;
        drainedNanos = queues.getTickNanos();
      }
      updateCharge();
      requestTick();
      // Even refusals would pile up. This does nothing where callers share a socket.
      if (!readingPaused && !connection.isWritable() && !account.canCharge(0)) {
        readingPaused = true;
        connection.setReading(false);
      }
    }
  }

  /** Runs {@code onTick} at the next tick. */
  void requestTick() {
    if (!watched) {
      watched = true;
      queues.watchBuffer(this);
    }
  }

  void updateCharge() {
    long queuedBytes = connection.isOpen() ? connection.getQueuedBytes() : 0;
    account.charge(queuedBytes - chargedBytes);
    chargedBytes = queuedBytes;
    peakBytes = Math.max(peakBytes, queuedBytes);
  }

  void handleWritable() {
    updateCharge();
    drainedNanos = queues.getTickNanos();
    if (readingPaused) {
      readingPaused = false;
      connection.setReading(true);
    }
  }

  void handleTick(long nowNanos) {
    watched = false;
    MemoryPool pool = queues.admission.memory().getBuffers();
    if (chargedBytes <= Math.max(FREE_BYTES, peakBytes / 2)) {
      peakBytes = chargedBytes;
      drainedNanos = nowNanos;
    } else if (pool.isUnderPressure()
        && nowNanos - drainedNanos > MAX_DRAIN_NANOS * Math.max(0.1, pool.getShareFactor())) {
      onStalled.run();
    }
    if (chargedBytes > 0) {
      requestTick();
    }
    onTick.run();
  }
}
