package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;

/**
 * One client's budget for every packet that a failure or a delay causes: retries, reconnects, route
 * watches and probes. Renewals, releases and resends to a new epoch or connection are free. See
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

  /** Takes a token for a search: a route watch, a map poll or a probe. */
  public boolean tryAcquire(long nowNanos) {
    return tryAcquireAbove(0, nowNanos);
  }

  /** Takes a token for a repetition. Half of the tokens stay for the searches, which can end it. */
  boolean tryAcquireForRetry(long nowNanos) {
    return tryAcquireAbove(MAX_TOKENS / 2, nowNanos);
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
    refillTokens(nowNanos);
    return tokenCount >= 1;
  }

  private void refillTokens(long nowNanos) {
    long elapsedNanos = nowNanos - refillNanos;
    if (elapsedNanos >= REFILL_NANOS) {
      tokenCount = Math.min(MAX_TOKENS, tokenCount + (double) elapsedNanos / REFILL_NANOS);
      refillNanos = nowNanos;
    }
  }

  private boolean tryAcquireAbove(double reserveCount, long nowNanos) {
    refillTokens(nowNanos);
    if (tokenCount < reserveCount + 1) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
