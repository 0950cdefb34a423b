package io.tenure.bench.verify;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;

/**
 * The digests of the writes that readers must receive, and of those they may receive. Thread-safe.
 */
public final class WriteLedger {
  private final WriteDigest acknowledged = WriteDigest.createEmpty();
  private final WriteDigest unknown = WriteDigest.createEmpty();
  private final GrantAllowances grantAllowances = GrantAllowances.createEmpty();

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

  public synchronized void recordAcquisition(GrantAllowances.Acquisition call) {
    HeldLock grant = call.reply().lock();
    if (grant != null) {
      acknowledged.addGrants(call.lock(), grant.getToken(), isQueued(grant), 1);
    }
    grantAllowances.addAcquisition(call);
  }

  /** Records a release that was acknowledged before {@code grant} can have expired. */
  public synchronized void recordRelease(String lock, HeldLock grant) {
    acknowledged.addQueuedReleases(lock, isQueued(grant) ? 1 : 0);
  }

  public synchronized GrantAllowances copyGrantAllowances() {
    return grantAllowances.copy();
  }

  public synchronized WriteDigest copyAcknowledged() {
    return acknowledged.copy();
  }

  public synchronized WriteDigest copyUnknown() {
    return unknown.copy();
  }

  private static boolean isQueued(HeldLock grant) {
    return grant.getLeaseIndex() < grant.getToken();
  }
}
