package io.tenure.bench.verify;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The digests of the writes that readers must receive, and of those they may receive. Thread-safe.
 */
public final class WriteLedger {
  /** One monitor that thousands of virtual threads contend for would limit the generator's rate. */
  private static final int STRIPE_COUNT = 64;

  private final List<Stripe> stripes = Stream.generate(Stripe::new).limit(STRIPE_COUNT).toList();

  /** A partial sum, guarded by its own monitor. */
  private static final class Stripe {
    final WriteDigest acknowledged = WriteDigest.createEmpty();
    final WriteDigest unknown = WriteDigest.createEmpty();
    final GrantAllowances grantAllowances = GrantAllowances.createEmpty();
  }

  public void recordPut(long writeId, Reply reply) {
    Stripe stripe = selectStripe();
    synchronized (stripe) {
      if (reply.isOk()) {
        stripe.acknowledged.addPut(writeId, reply.version());
      } else if (reply.status() == Reply.Status.UNKNOWN) {
        stripe.unknown.addPut(writeId, 0);
      }
    }
  }

  public void recordDelete(String key, Reply reply) {
    Stripe stripe = selectStripe();
    synchronized (stripe) {
      if (reply.isOk() && reply.version() > 0) {
        stripe.acknowledged.addDelete(key, reply.version());
      } else if (reply.status() == Reply.Status.UNKNOWN) {
        stripe.unknown.addDelete(key, 0);
      }
    }
  }

  public void recordAcquisition(GrantAllowances.Acquisition call) {
    HeldLock grant = call.reply().lock();
    Stripe stripe = selectStripe();
    synchronized (stripe) {
      if (grant != null) {
        stripe.acknowledged.addGrants(call.lock(), grant.getToken(), isQueued(grant), 1);
      }
      stripe.grantAllowances.addAcquisition(call);
    }
  }

  /** Records a release that was acknowledged before {@code grant} can have expired. */
  public void recordRelease(String lock, HeldLock grant) {
    if (isQueued(grant)) {
      Stripe stripe = selectStripe();
      synchronized (stripe) {
        stripe.acknowledged.addQueuedReleases(lock, 1);
      }
    }
  }

  public GrantAllowances copyGrantAllowances() {
    GrantAllowances sum = GrantAllowances.createEmpty();
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        sum = sum.merge(stripe.grantAllowances);
      }
    }
    return sum;
  }

  public WriteDigest copyAcknowledged() {
    return sumDigests(stripe -> stripe.acknowledged);
  }

  public WriteDigest copyUnknown() {
    return sumDigests(stripe -> stripe.unknown);
  }

  private WriteDigest sumDigests(Function<Stripe, WriteDigest> selector) {
    WriteDigest sum = WriteDigest.createEmpty();
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        sum.addAll(selector.apply(stripe));
      }
    }
    return sum;
  }

  private Stripe selectStripe() {
    return stripes.get(ThreadLocalRandom.current().nextInt(STRIPE_COUNT));
  }

  private static boolean isQueued(HeldLock grant) {
    return grant.getLeaseIndex() < grant.getToken();
  }
}
