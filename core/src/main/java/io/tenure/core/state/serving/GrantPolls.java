package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The long polls of a primary's queued waiters, at most one for each. */
final class GrantPolls {
  private record WaiterId(Key name, long leaseId) {}

  private record Poll(ClientCall call, ScheduledTask timeout) {}

  private final SpeculativeState state;
  private final Responder responder;
  private final EventLoop loop;
  private final Map<WaiterId, Poll> polls = new LinkedHashMap<>();

  GrantPolls(SpeculativeState state, Responder responder, EventLoop loop) {
    this.state = state;
    this.responder = responder;
    this.loop = loop;
  }

  void startPoll(ClientCall call, Operation.AwaitGrant await) {
    WaiterId waiter = new WaiterId(new Key(await.name()), await.leaseId());
    Claim claim = state.leases.findClaim(waiter.name(), waiter.leaseId());
    Result refusal = claim == null ? null : Refusals.checkOwner(claim.lease, call.getPrincipal());
    if (refusal != null) {
      responder.sendObservedResult(call, state.getLeaseIndex(), refusal);
    } else if (claim == null || claim.granted) {
      sendClaimStatus(call, waiter);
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
              loop.schedule(TimeUnit.MILLISECONDS.toNanos(waitMillis), () -> finishPoll(waiter))));
    }
  }

  void onLockChanged(Effect.LockChange change) {
    if (!polls.isEmpty()) {
      finishPoll(new WaiterId(new Key(change.key()), change.leaseId()));
    }
  }

  void drainCalls(List<ClientCall> unansweredCalls) {
    for (Poll poll : polls.values()) {
      poll.timeout().cancel();
      unansweredCalls.add(poll.call());
    }
    polls.clear();
  }

  private void finishPoll(WaiterId waiter) {
    Poll poll = polls.remove(waiter);
    if (poll != null) {
      poll.timeout().cancel();
      sendClaimStatus(poll.call(), waiter);
    }
  }

  private void sendClaimStatus(ClientCall call, WaiterId waiter) {
    Claim claim = state.leases.findClaim(waiter.name(), waiter.leaseId());
    Result result;
    if (claim == null) {
      result =
          new Result.Failure(
              ErrorCode.LEASE_NOT_FOUND,
              "lease %d neither holds nor waits for lock %s"
                  .formatted(waiter.leaseId(), waiter.name()));
    } else {
      result =
          claim.granted
              ? new Result.LockGranted(claim.index, waiter.leaseId())
              : new Result.Queued(waiter.leaseId());
    }
    responder.sendObservedResult(call, state.getLeaseIndex(), result);
  }
}
