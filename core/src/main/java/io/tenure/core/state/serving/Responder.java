package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.rows.RowCache;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends a primary's replies that have no record (R8, R9), and tracks the calls that wait for
 * anything but their own record.
 */
final class Responder {
  /** The caller repeats the call, and the successor of this primary answers it. */
  static final Result STATE_DAMAGED =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the primary's copy of a row is damaged");

  /** A call that waits for an action. It is its own list node, so that no call is hashed. */
  final class Continuation implements Runnable {
    private final ClientCall call;

    // Exactly one of the two is set.
    private final @Nullable Runnable action;
    private final @Nullable Result result;

    private long chargedBytes;
    private @Nullable Continuation older;
    private @Nullable Continuation newer;

    private Continuation(ClientCall call, @Nullable Runnable action, @Nullable Result result) {
      this.call = call;
      this.action = action;
      this.result = result;
      older = newest;
      if (newest != null) {
        newest.newer = this;
      }
      newest = this;
    }

    /**
     * Does nothing if serving has stopped, so that the call is no longer this primary's to answer.
     */
    @Override
    public void run() {
      if (!stopped) {
        removeContinuation();
        if (action != null) {
          action.run();
        } else {
          call.sendResult(announcer.completeResult(call, Objects.requireNonNull(result)));
        }
      }
    }

    /** Answers the call instead of running the action, unless serving has stopped. */
    void refuseForDamage() {
      if (!stopped) {
        removeContinuation();
        call.sendResult(STATE_DAMAGED);
      }
    }

    private void removeContinuation() {
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        newest = older;
      }
      if (chargedBytes > 0) {
        call.getCaller().buffers().release(chargedBytes);
      }
    }
  }

  private final PrimaryLog log;
  private final HoldAnnouncer announcer;
  private @Nullable Continuation newest;
  private boolean stopped;

  Responder(PrimaryLog log, HoldAnnouncer announcer) {
    this.announcer = announcer;
    this.log = log;
  }

  /**
   * Sends {@code result} once the log up to {@code observedIndex} is committed and this primary is
   * confirmed.
   */
  void sendObservedResult(ClientCall call, long observedIndex, Result result) {
    if (result instanceof Result.LockGranted grant && announcer.needsReplacement(call, grant)) {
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
    if (byteCount > 0 && !call.getCaller().buffers().tryCharge(byteCount)) {
      call.sendResult(call.getCaller().buffers().createRefusal("an unconfirmed read result"));
      return;
    }
    Continuation reply = new Continuation(call, null, result);
    reply.chargedBytes = byteCount;
    log.awaitReply(observedIndex, clockRange, reply);
  }

  /** Returns the heap memory that a read's result does not share with the state. */
  private static long estimateBytes(Result result) {
    return switch (result) {
      case Result.Found found -> Math.min(found.valueLength(), RowCache.MAX_COPIED_ROW_BYTES);
      case Result.KeyPage page ->
          page.rows().stream().mapToLong(row -> 96L + row.key().length + row.value().length).sum();
      case Result.Written written -> written.estimateReadBytes();
      case Result.Claimed claimed -> claimed.row().value().length;
      case Result.LockPage page ->
          page.locks().stream().mapToLong(lock -> 64L * (1 + lock.sharedGrants().size())).sum();
      case Result.LeaseStatus lease -> 8L * (lease.keys().size() + lease.lockNames().size());
      default -> 0;
    };
  }

  /**
   * Suspends {@code call}, and returns a task that resumes it with {@code action} unless serving
   * has stopped.
   */
  Continuation createContinuation(ClientCall call, Runnable action) {
    return new Continuation(call, action, null);
  }

  boolean isStopped() {
    return stopped;
  }

  void drainCalls(List<ClientCall> unansweredCalls) {
    stopped = true;
    List<ClientCall> calls = new ArrayList<>();
    while (newest != null) {
      calls.add(newest.call);
      newest.removeContinuation();
    }
    unansweredCalls.addAll(calls.reversed());
  }
}
