package io.tenure.client.internal.support;

import java.util.concurrent.atomic.AtomicLong;

/** Limits the rows that the scans of all clients of one runtime buffer. Thread-safe. */
public final class ScanMemory {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ScanMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds {@code byteCount}, which is negative for a release. */
  public void addUsage(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getFreeBytes() {
    return Math.max(0, limitBytes - usedBytes.get());
  }
}
