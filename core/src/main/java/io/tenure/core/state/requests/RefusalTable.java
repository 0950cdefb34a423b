package io.tenure.core.state.requests;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.request.Request;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashMap;

/**
 * The retried writes that this node answered without a record, whose delayed earlier attempts must
 * not take effect (R10). It needs no replication, because an attempt is valid for one primary epoch
 * only.
 */
public final class RefusalTable {
  /** The heap size of an entry. */
  private static final int REFUSAL_BYTES = 160;

  private static final long RETENTION_NANOS = RequestTable.RETENTION_MICROS * 1000;
  private static final long EXPIRY_INTERVAL_NANOS = RequestTable.EXPIRY_INTERVAL_MICROS * 1000;

  private record RefusedAttempt(int attempt, long expiryNanos, MemoryAccount account) {}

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

  /**
   * Blocks the earlier attempts of {@code request}, or returns false if {@code account} is full.
   */
  public boolean blockEarlierAttempts(Request request, MemoryAccount account) {
    if (request.attempt() <= 1) {
      return true;
    }
    if (!account.tryCharge(REFUSAL_BYTES)) {
      return false;
    }
    if (refusals.isEmpty()) {
      loop.schedule(RETENTION_NANOS, this::removeExpiredRefusals);
    }
    RefusedAttempt previous =
        refusals.putLast(
            new RequestId(request),
            new RefusedAttempt(request.attempt(), loop.getNanos() + RETENTION_NANOS, account));
    if (previous != null) {
      previous.account().release(REFUSAL_BYTES);
    }
    return true;
  }

  private void removeExpiredRefusals() {
    long nowNanos = loop.getNanos();
    while (!refusals.isEmpty() && refusals.firstEntry().getValue().expiryNanos() <= nowNanos) {
      refusals.pollFirstEntry().getValue().account().release(REFUSAL_BYTES);
    }
    if (!refusals.isEmpty()) {
      loop.schedule(EXPIRY_INTERVAL_NANOS, this::removeExpiredRefusals);
    }
  }
}
