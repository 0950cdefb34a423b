package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.leases.Claim;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.EventLoop;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Releases each grant from a queue whose waiter is absent: it has exited, been cut off or lost its
 * credential, and so cannot leave the queue by itself.
 *
 * <p>That is safe only for a grant that was never announced. Only the primary that made it can know
 * that, unless it is provisional. See journal/absent-waiters.md.
 */
final class UnclaimedGrants {

  private static final long ABSENCE_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Limits.WAITER_ABSENCE_MILLIS);

  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final PrimaryLog log;
  private final EventLoop loop;
  private final long startNanos;
  private final Set<Claim> watchedGrants = Collections.newSetFromMap(new IdentityHashMap<>(0));

  UnclaimedGrants(
      SpeculativeState state, LeaseLifecycle lifecycle, PrimaryLog log, EventLoop loop) {
    this.state = state;
    this.lifecycle = lifecycle;
    this.log = log;
    this.loop = loop;
    this.startNanos = loop.getNanos();
  }

  void recordContact(Claim claim) {
    claim.lastContactNanos = loop.getNanos();
  }

  boolean hasRecentContact(Claim claim) {
    return loop.getNanos() - claim.lastContactNanos < ABSENCE_TIMEOUT_NANOS;
  }

  /**
   * Returns false only if {@code grant} is provisional, or this primary took it from the queue and
   * has told nobody.
   */
  boolean mayBeAnnounced(Claim grant) {
    return !grant.provisional && grant.unannouncedPeriod != state.leases.getServingPeriod();
  }

  /** Watches a grant that no connected call is about to receive. */
  void watchGrant(byte[] name, long token) {
    Claim grant = state.leases.findGrant(name, token);
    if (grant != null && !mayBeAnnounced(grant) && watchedGrants.add(grant)) {
      scheduleCheck(grant);
    }
  }

  /** Watches the provisional grants of earlier primaries. */
  void startWatching() {
    state.leases.listProvisionalGrants().forEach(grant -> watchGrant(grant.name, grant.index));
  }

  void stopWatching() {
    watchedGrants.clear();
  }

  /**
   * Waits for the replies in progress first, so that a stalled commit is not the waiter's absence.
   */
  private void scheduleCheck(Claim grant) {
    log.awaitReply(
        state.getLastIndex(),
        ClockRange.NONE,
        () -> {
          long contactNanos = grant.lastContactNanos;
          loop.schedule(
              Math.max(contactNanos, startNanos) + ABSENCE_TIMEOUT_NANOS - loop.getNanos(),
              () -> checkGrant(grant, contactNanos));
        });
  }

  private void checkGrant(Claim grant, long contactNanos) {
    if (!watchedGrants.remove(grant)) {
      return;
    }
    state.readClock();
    lifecycle.expireLocks(List.of(grant.name));
    if (grant.lastContactNanos != contactNanos) {
      watchGrant(grant.name, grant.index);
    } else if (!mayBeAnnounced(grant) && state.leases.findGrant(grant.name, grant.index) != null) {
      lifecycle.releaseClaim(grant);
      state.appendExpiryRecord(0);
    }
  }
}
