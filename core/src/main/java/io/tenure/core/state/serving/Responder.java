package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.rows.RowCache;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Result;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends a primary's replies that have no record (R8, R9), and tracks the calls that wait for
 * anything but their own record.
 */
final class Responder {
  private final PrimaryLog log;
  private final HoldAnnouncer announcer;
  private final Set<ClientCall> suspendedCalls = new LinkedHashSet<>();

  private final StateResources resources;
  private long delayedResultBytes;

  Responder(StateResources resources, PrimaryLog log, HoldAnnouncer announcer) {
    this.announcer = announcer;
    this.resources = resources;
    this.log = log;
  }

  /**
   * Sends {@code result} once the log up to {@code observedIndex} is committed and this primary is
   * confirmed.
   */
  void sendObservedResult(ClientCall call, long observedIndex, Result result) {
    if (result instanceof Result.LockGranted grant && announcer.isBelowBaseIndex(call, grant)) {
      Result replacement = announcer.replaceGrant(call, grant);
      sendObservedResult(call, log.getLastIndex(), replacement);
      return;
    }
    ClockRange clockRange = call.getRequest().clockRange();
    if (log.canReply(observedIndex, clockRange)) {
      call.sendResult(announcer.completeResult(call, result));
      return;
    }
    long byteCount = estimateBytes(result);
    if (byteCount > 0 && resources.delayedResultBytes > resources.tableBudgetBytes) {
      resources.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
      call.sendResult(
          new Result.Failure(
              ErrorCode.OVERLOADED,
              "the node's unconfirmed read results exceed "
                  + resources.tableBudgetBytes
                  + " bytes"));
      return;
    }
    addDelayedBytes(byteCount);
    log.awaitReply(
        observedIndex,
        clockRange,
        createContinuation(
            call,
            () -> {
              addDelayedBytes(-byteCount);
              call.sendResult(announcer.completeResult(call, result));
            }));
  }

  private void addDelayedBytes(long byteCount) {
    delayedResultBytes += byteCount;
    resources.delayedResultBytes += byteCount;
  }

  /** Returns the heap memory that a read's result does not share with the state. */
  private static long estimateBytes(Result result) {
    return switch (result) {
      case Result.Found found -> Math.min(found.valueLength(), RowCache.MAX_COPIED_ROW_BYTES);
      case Result.KeyPage page ->
          page.rows().stream().mapToLong(row -> 96L + row.key().length + row.value().length).sum();
      case Result.LockPage page -> 64L * page.locks().size();
      case Result.LeaseStatus lease -> 8L * (lease.keys().size() + lease.lockNames().size());
      default -> 0;
    };
  }

  /**
   * Suspends {@code call}, and returns a task that resumes it with {@code action} unless serving
   * has stopped.
   */
  Runnable createContinuation(ClientCall call, Runnable action) {
    suspendCall(call);
    return () -> {
      if (resumeCall(call)) {
        action.run();
      }
    };
  }

  void suspendCall(ClientCall call) {
    suspendedCalls.add(call);
  }

  /**
   * Returns false if serving has stopped, so that the call is no longer this primary's to answer.
   */
  boolean resumeCall(ClientCall call) {
    return suspendedCalls.remove(call);
  }

  void drainCalls(List<ClientCall> unansweredCalls) {
    unansweredCalls.addAll(suspendedCalls);
    suspendedCalls.clear();
    addDelayedBytes(-delayedResultBytes);
  }
}
