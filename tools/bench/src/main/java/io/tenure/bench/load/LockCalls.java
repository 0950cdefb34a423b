package io.tenure.bench.load;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.GrantAllowances;
import io.tenure.bench.verify.LockTracker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Sends blocking lock calls, and measures and checks their replies. Thread-safe. */
public final class LockCalls {
  private static final Reply RENEWED = Reply.ofVersion(0);
  private static final Reply LOST =
      Reply.ofFailure(
          Reply.Status.UNKNOWN, "no renewal was acknowledged before the lease's deadline");
  private static final Reply STILL_HELD =
      Reply.ofFailure(Reply.Status.REFUSED, "the lock was still held when the wait time ended");

  private final LoadContext context;
  private final LongAdder lostLeaseCount = new LongAdder();

  public LockCalls(LoadContext context) {
    this.context = context;
  }

  /** Returns how many holds were lost while their holders were renewing them. */
  public long getLostLeaseCount() {
    return lostLeaseCount.sum();
  }

  /** Returns null if the lock was not granted, which counts as a failure. */
  @Nullable HeldLock acquireLock(
      Metric metric,
      StoreClient client,
      LockTracker tracker,
      Duration leasePeriod,
      Duration waitTime,
      long intendedNanos) {
    long startNanos = EpochClock.getNanos();
    long previousToken = tracker.getHighestToken();
    Reply reply =
        client
            .acquireLock(tracker.getName(), leasePeriod, waitTime)
            .thenApply(
                result -> {
                  context.metrics.recordReply(
                      metric,
                      intendedNanos,
                      result.status() == Reply.Status.REJECTED ? STILL_HELD : result);
                  return result;
                })
            .join();
    context.ledger.recordAcquisition(
        new GrantAllowances.Acquisition(
            tracker.getName(),
            leasePeriod,
            waitTime,
            previousToken,
            EpochClock.getNanos() - startNanos,
            reply));
    HeldLock lock = reply.lock();
    if (lock != null) {
      tracker.checkGrant(lock);
      lock.onRenewed(
          latencyNanos ->
              context.metrics.recordReply(
                  Metric.LEASE_RENEW, EpochClock.getNanos() - latencyNanos, RENEWED));
    }
    return lock;
  }

  /** Ends a hold that was never abandoned, and returns whether the lock is certainly free. */
  boolean releaseLock(LockTracker tracker, HeldLock lock) {
    tracker.recordRelease(lock);
    if (!lock.isHeld()) {
      lostLeaseCount.increment();
      context.metrics.recordReply(Metric.LEASE_RENEW, EpochClock.getNanos(), LOST);
      return false;
    }
    long startNanos = EpochClock.getNanos();
    long remainingNanos = lock.getRemainingNanos();
    boolean released = awaitReply(Metric.LOCK_RELEASE, startNanos, lock.release()).isOk();
    if (released && EpochClock.getNanos() - startNanos < remainingNanos) {
      context.ledger.recordRelease(tracker.getName(), lock);
    }
    return released;
  }

  /** Records the latency in the callback, so that it excludes the time to wake the caller. */
  private Reply awaitReply(Metric metric, long intendedNanos, CompletableFuture<Reply> call) {
    return call.thenApply(
            reply -> {
              context.metrics.recordReply(metric, intendedNanos, reply);
              return reply;
            })
        .join();
  }
}
