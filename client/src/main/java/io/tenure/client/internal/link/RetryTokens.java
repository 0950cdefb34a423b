package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;

/**
 * A budget for packets that a failure or a delay causes. A client has one for retries and
 * reconnects, and one for route watches, map polls and probes, so that neither kind starves the
 * other. Renewals, releases and resends to a new epoch or connection are free. See
 * journal/client-recovery.md.
 */
public final class RetryTokens {
  /** The refill time of one token. */
  static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final double MAX_TOKENS = 10;
  private static final double TOKENS_PER_SUCCESS = 0.1;
  private static final double TOKENS_PER_RECOVERY = 4;

  private double tokenCount = MAX_TOKENS;
  private long refillNanos;

  public boolean tryAcquire(long nowNanos) {
    if (!isAvailable(nowNanos)) {
      return false;
    }
    tokenCount--;
    return true;
  }

  public void recordSuccess() {
    if (tokenCount < MAX_TOKENS) {
      tokenCount = Math.min(MAX_TOKENS, tokenCount + TOKENS_PER_SUCCESS);
    }
  }

  /**
   * Reports that a retry or reconnect has succeeded, or that a watch has found a new primary. The
   * others probably will too, so the budget grows exponentially, above its limit until the next
   * refill.
   */
  public void recordRecovery() {
    tokenCount += TOKENS_PER_RECOVERY;
  }

  public boolean isAvailable(long nowNanos) {
    long elapsedNanos = nowNanos - refillNanos;
    if (elapsedNanos >= REFILL_NANOS) {
      tokenCount = Math.min(MAX_TOKENS, tokenCount + (double) elapsedNanos / REFILL_NANOS);
      refillNanos = nowNanos;
    }
    return tokenCount >= 1;
  }
}
