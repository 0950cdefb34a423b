package io.tenure.client.internal.support;

import java.util.concurrent.atomic.AtomicLong;

/** Limits one kind of buffered data for all clients of a runtime. Thread-safe. */
public final class SharedMemoryLimit {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public SharedMemoryLimit(long limitBytes) {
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
