package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.DelayEstimator;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Decides what a response means for its call: a result, a retry or a new route (R10). */
final class ResponseHandler {
  /** The limit of a refusal that ends as soon as the node has written some responses. */
  private static final String BUFFER_LIMIT_NAME = "buffer_memory";

  private static final Result.Failure RESULT_REFUSAL =
      new Result.Failure(
          ErrorCode.OVERLOADED,
          "values arrive faster than this process's callbacks consume them",
          BUFFER_LIMIT_NAME,
          0);

  private final EventLoop loop;
  private final CallDispatcher dispatcher;
  private final NodeLinks links;
  private final ClientCounters counters;

  ResponseHandler(
      EventLoop loop, CallDispatcher dispatcher, NodeLinks links, ClientCounters counters) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.links = links;
    this.counters = counters;
  }

  void handleResponse(NodeLink link, Response response) {
    Call call = dispatcher.findCall(response.sequence());
    if (call == null) {
      return;
    }
    boolean lastAttempt = response.attempt() == call.attemptCount;
    boolean awaited = lastAttempt && call.state == Call.State.SENT;
    Result result = response.result();
    if (awaited && !call.isLongPoll()) {
      long nowNanos = loop.getNanos();
      link.addClockSample(response.clockNanos(), call.sendNanos, nowNanos);
      link.recordAnswer(call, nowNanos);
      boolean refused =
          result instanceof Result.Redirect
              || result instanceof Result.NotEvaluated
              || result.isTransient();
      dispatcher.getPacer().recordResponse(call, refused, nowNanos);
      links.getDelayEstimator().addSample(nowNanos - call.dispatchNanos);
    }
    if (result instanceof Result.Redirect redirect) {
      handleRedirect(link, call, redirect, awaited);
    } else if (result instanceof Result.NotEvaluated refusal) {
      call.refusedAttemptCount++;
      if (awaited) {
        switch (refusal.reason()) {
          case PREDECESSOR_MISSING -> handleMissingPredecessor(call);
          case ORIGIN_TOO_OLD -> handleOldOrigin(call);
        }
      }
    } else if (result instanceof Result.OutsideWindow) {
      call.refusedAttemptCount++;
      if (awaited && call.mayTakeEffect()) {
        dispatcher.failCall(
            call, ErrorCode.UNAVAILABLE, "the primary's wall clock is outside the call's window");
      } else if (awaited) {
        dispatcher.completeCall(call, result);
      }
    } else if (result instanceof Result.Failure failure && failure.isTransient()) {
      handleRefusal(call, failure, awaited);
    } else if (lastAttempt
        && result instanceof Result.Failure failure
        && failure.code() == ErrorCode.NOT_AUTHORIZED) {
      // An earlier attempt may have taken effect before the permission was withdrawn.
      call.refusedAttemptCount++;
      dispatcher.failCall(call, failure.code(), failure.message());
    } else if (lastAttempt || !(call.write || call.isLongPoll())) {
      // An earlier attempt's result says nothing about the effect of a later attempt of a write,
      // or of a poll, which replaces the token of a grant from before a restart (R7).
      if (call.resultReserver != null && !call.resultReserver.test(result)) {
        handleRefusal(call, RESULT_REFUSAL, awaited);
        return;
      }
      links.getSearchTokens().recordSuccess();
      if (call.backoff == null) {
        dispatcher.getLinks(call).getRetryTokens().recordSuccess();
      } else {
        dispatcher.getLinks(call).getRetryTokens().recordRecovery();
      }
      dispatcher.completeCall(call, result);
    }
  }

  private void handleRedirect(NodeLink link, Call call, Result.Redirect redirect, boolean awaited) {
    counters.redirects.incrementAndGet();
    RouteTable routes = dispatcher.getRoutes();
    long nowNanos = loop.getNanos();
    if (!redirect.outcomeUnknown()) {
      call.refusedAttemptCount++;
    }
    if (routes.applyRedirect(redirect.config())) {
      dispatcher.deferReroute();
    }
    if (routes.isOfLaterTerm(redirect.config())) {
      dispatcher.getWatcher().fetchNextTerm(link, nowNanos);
    } else if (redirect.mapVersion() > routes.getVersion()) {
      dispatcher.getWatcher().scheduleRefresh();
    }
    if (awaited) {
      call.lastRefusal =
          new Result.Failure(ErrorCode.UNAVAILABLE, link.getAddress() + " is not the primary");
      dispatcher.parkCall(call, nowNanos);
      if (routes.getPrimaryEpoch(call.partition) == call.primaryEpoch) {
        dispatcher.getWatcher().watchPartition(call.partition, nowNanos);
      }
    }
  }

  private void handleMissingPredecessor(Call call) {
    CallDispatcher.blockCall(call);
    // Without a known cause, the predecessor's next attempt or its completion resumes the call.
    if (call.refusalExpected || call.predecessor == null) {
      dispatcher.resumeIfBlocked(call);
    }
  }

  /**
   * The next attempt gets a new origin if all earlier ones are refused, which takes a moment to
   * learn.
   */
  private void handleOldOrigin(Call call) {
    long nowNanos = loop.getNanos();
    String message =
        "partition %d has discarded request ids that are as recent as this call"
            .formatted(call.partition);
    if (call.mayTakeEffect() && nowNanos - call.startNanos >= DelayEstimator.MAX_TIMEOUT_NANOS) {
      dispatcher.failCall(call, ErrorCode.UNAVAILABLE, message);
    } else {
      call.lastRefusal = new Result.Failure(ErrorCode.UNAVAILABLE, message);
      dispatcher.parkCall(call, nowNanos);
    }
  }

  private void handleRefusal(Call call, Result.Failure refusal, boolean awaited) {
    if (refusal.code() != ErrorCode.OUTCOME_UNKNOWN) {
      call.refusedAttemptCount++;
    }
    if (!awaited) {
      return;
    }
    boolean retried =
        switch (refusal.code()) {
          case OVERLOADED ->
              call.priority != Call.Priority.NORMAL
                  || refusal.limitName().equals(BUFFER_LIMIT_NAME);
          case DISK_FULL -> call.priority == Call.Priority.URGENT;
          default -> true;
        };
    // Retrying against a lasting refusal would only hold up the partition's later writes (R22).
    boolean lasting =
        (refusal.code() == ErrorCode.DISK_FULL && !retried)
            || (Call.isHoldoffRefusal(refusal) && call.successor != null)
            || (refusal.code() == ErrorCode.UNAVAILABLE
                && TimeUnit.MILLISECONDS.toNanos(refusal.retryDelayMillis())
                    > call.deadlineNanos - loop.getNanos());
    if (!lasting && (retried || call.mayTakeEffect())) {
      call.lastRefusal = refusal;
      dispatcher.parkCall(call, loop.getNanos());
    } else {
      dispatcher.failCall(call, refusal.code(), refusal.message());
    }
  }
}
