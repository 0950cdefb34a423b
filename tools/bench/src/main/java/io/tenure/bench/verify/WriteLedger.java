package io.tenure.bench.verify;

import io.tenure.bench.driver.Reply;
import io.tenure.protocol.Limits;
import java.time.Duration;

/**
 * The digests of the writes that readers must receive, and of those they may receive. Thread-safe.
 */
public final class WriteLedger {
  private final WriteDigest acknowledged = WriteDigest.createEmpty();
  private final WriteDigest unknown = WriteDigest.createEmpty();

  public synchronized void recordPut(long writeId, Reply reply) {
    if (reply.isOk()) {
      acknowledged.addPut(writeId, reply.version());
    } else if (reply.status() == Reply.Status.UNKNOWN) {
      unknown.addPut(writeId, 0);
    }
  }

  public synchronized void recordDelete(String key, Reply reply) {
    if (reply.isOk() && reply.version() > 0) {
      acknowledged.addDelete(key, reply.version());
    } else if (reply.status() == Reply.Status.UNKNOWN) {
      unknown.addDelete(key, 0);
    }
  }

  public synchronized void recordGrant(String lock, long token) {
    acknowledged.addGrant(lock, token);
  }

  /**
   * Records the grants that a finished acquisition may have had without receiving them: one before
   * a failure, and one before each time that a wait can have queued again.
   */
  public synchronized void recordPossibleGrants(
      String lock, Duration leasePeriod, Duration waitTime, long elapsedNanos, boolean granted) {
    // A wait queues again after its lease has ended, or after it was absent at its turn.
    long requeueMillis = Math.min(leasePeriod.toMillis() / 2, Limits.WAITER_ABSENCE_MILLIS);
    long requeueCount =
        waitTime.isZero() ? 0 : elapsedNanos / (Duration.ofMillis(requeueMillis).toNanos() + 1);
    for (long i = 0; i < requeueCount + (granted ? 0 : 1); i++) {
      unknown.addGrant(lock, 0);
    }
  }

  public synchronized WriteDigest copyAcknowledged() {
    return acknowledged.copy();
  }

  public synchronized WriteDigest copyUnknown() {
    return unknown.copy();
  }
}
