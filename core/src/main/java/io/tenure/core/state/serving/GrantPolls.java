package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The long polls of a primary's queued waiters, at most one for each. */
final class GrantPolls {
  /** An older poll is no evidence that its waiter still runs, even on an open connection. */
  private static final long MAX_GRANTED_POLL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record WaiterId(Key name, long leaseId) {}

  private record Poll(ClientCall call, long claimId, long arrivalNanos, ScheduledTask timeout) {}

  private final SpeculativeState state;
  private final Responder responder;
  private final UnclaimedGrants unclaimedGrants;
  private final EventLoop loop;
  private final Map<WaiterId, Poll> polls = new LinkedHashMap<>();

  GrantPolls(
      SpeculativeState state,
      Responder responder,
      UnclaimedGrants unclaimedGrants,
      EventLoop loop) {
    this.unclaimedGrants = unclaimedGrants;
    this.state = state;
    this.responder = responder;
    this.loop = loop;
  }

  void startPoll(ClientCall call, Operation.AwaitGrant await) {
    WaiterId waiter = new WaiterId(new Key(await.name()), await.leaseId());
    Claim claim = state.leases.findClaim(waiter.name().bytes, waiter.leaseId(), await.claimId());
    Result refusal = claim == null ? null : Refusals.checkOwner(claim.lease, call.getPrincipal());
    if (refusal != null) {
      responder.sendObservedResult(call, state.getLeaseIndex(), refusal);
    } else if (claim == null) {
      sendClaimStatus(call, waiter, await.claimId());
    } else if (claim.granted) {
      unclaimedGrants.recordContact(claim);
      sendClaimStatus(call, waiter, claim.id);
    } else {
      finishPoll(waiter);
      long waitMillis =
          Math.clamp(
              call.getRequest().deadlineMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getNanos()),
              0,
              await.waitMillis());
      polls.put(
          waiter,
          new Poll(
              call,
              claim.id,
              loop.getNanos(),
              loop.schedule(TimeUnit.MILLISECONDS.toNanos(waitMillis), () -> finishPoll(waiter))));
    }
  }

  /** Returns whether {@code waiter} has a poll on an open connection, or is about to send one. */
  boolean isWaiterPresent(Claim waiter) {
    Poll poll = polls.get(new WaiterId(new Key(waiter.name), waiter.lease.id));
    if (poll != null) {
      return poll.call().isConnected();
    }
    return waiter.index > state.committed.header.appliedIndex
        || (waiter.pollExpected && unclaimedGrants.hasRecentContact(waiter));
  }

  void onLockChanged(Effect.LockChange change) {
    if (polls.isEmpty() && change.claimId() == 0) {
      return;
    }
    WaiterId waiter = new WaiterId(new Key(change.key()), change.leaseId());
    Poll poll = polls.isEmpty() ? null : removePoll(waiter);
    if (poll != null && (change.kind() != EffectKind.LOCK_GRANT || !needsRepetition(poll))) {
      sendClaimStatus(poll.call(), waiter, poll.claimId());
      return;
    }
    if (poll != null) {
      // A running waiter polls again at once. For any other the grant stays unannounced.
      responder.sendObservedResult(
          poll.call(),
          state.getLeaseIndex(),
          new Result.Queued(waiter.leaseId(), poll.claimId(), 0));
    }
    if (change.claimId() != 0) {
      unclaimedGrants.watchGrant(change.key(), change.token());
    }
  }

  void drainCalls(List<ClientCall> unansweredCalls) {
    for (Poll poll : polls.values()) {
      poll.timeout().cancel();
      unansweredCalls.add(poll.call());
    }
    polls.clear();
  }

  private boolean needsRepetition(Poll poll) {
    return ((Operation.AwaitGrant) poll.call().getRequest().operation()).pollsAgain()
        && loop.getNanos() - poll.arrivalNanos() > MAX_GRANTED_POLL_AGE_NANOS;
  }

  private void finishPoll(WaiterId waiter) {
    Poll poll = removePoll(waiter);
    if (poll != null) {
      sendClaimStatus(poll.call(), waiter, poll.claimId());
    }
  }

  private @Nullable Poll removePoll(WaiterId waiter) {
    Poll poll = polls.remove(waiter);
    if (poll != null) {
      poll.timeout().cancel();
    }
    return poll;
  }

  private void sendClaimStatus(ClientCall call, WaiterId waiter, long claimId) {
    Claim claim = state.leases.findClaim(waiter.name().bytes, waiter.leaseId(), claimId);
    Result result;
    if (claim == null) {
      result =
          new Result.Failure(
              ErrorCode.LEASE_NOT_FOUND,
              "the wait of lease %d for lock %s has ended"
                  .formatted(waiter.leaseId(), waiter.name()));
    } else {
      result =
          claim.granted
              ? new Result.LockGranted(claim.index, waiter.leaseId(), 0)
              : new Result.Queued(waiter.leaseId(), claim.id, 0);
    }
    responder.sendObservedResult(call, state.getLeaseIndex(), result);
  }
}
