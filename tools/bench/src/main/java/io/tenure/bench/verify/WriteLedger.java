package io.tenure.bench.verify;

import io.tenure.bench.driver.Reply;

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

  /** Records that the store may have made a grant that the caller never received. */
  public synchronized void recordPossibleGrant(String lock) {
    unknown.addGrant(lock, 0);
  }

  public synchronized WriteDigest copyAcknowledged() {
    return acknowledged.copy();
  }

  public synchronized WriteDigest copyUnknown() {
    return unknown.copy();
  }
}
