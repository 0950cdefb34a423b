package io.tenure.core.state.requests;

import io.tenure.protocol.request.Request;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashMap;

/**
 * The retried writes that this node answered without a record, whose delayed earlier attempts must
 * not take effect (R10). It needs no replication, because an attempt is valid for one primary epoch
 * only.
 */
public final class RefusalTable {
  public static final int MAX_REFUSALS = 250_000;

  private record RefusedAttempt(int attempt, long expiryNanos) {}

  private final EventLoop loop;
  private final LinkedHashMap<RequestId, RefusedAttempt> refusals = new LinkedHashMap<>();

  public RefusalTable(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns whether this attempt of {@code request} or a later one was already answered without a
   * record.
   */
  public boolean isSuperseded(Request request) {
    RefusedAttempt refused = refusals.isEmpty() ? null : refusals.get(new RequestId(request));
    return refused != null && request.attempt() <= refused.attempt();
  }

  /** Blocks the earlier attempts of {@code request}, or returns false if the table is full. */
  public boolean blockEarlierAttempts(Request request) {
    if (request.attempt() <= 1) {
      return true;
    }
    long nowNanos = loop.getNanos();
    while (!refusals.isEmpty() && refusals.firstEntry().getValue().expiryNanos() <= nowNanos) {
      refusals.pollFirstEntry();
    }
    if (refusals.size() >= MAX_REFUSALS) {
      return false;
    }
    refusals.putLast(
        new RequestId(request),
        new RefusedAttempt(request.attempt(), nowNanos + RequestTable.RETENTION_MICROS * 1000));
    return true;
  }
}
