package io.tenure.core.node;

import io.tenure.core.admission.Admission;
import io.tenure.core.admission.FairQueue;
import io.tenure.protocol.request.Mutation;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One caller's queued calls of one {@link CallKind}, in order of arrival (R22). */
final class CallFlow extends FairQueue.Flow {
  /** The result of {@link CallerQueue#serveCall} for a call that waits for this caller. */
  static final int CALLER_BLOCKED = IDLE;

  /** The result of {@link CallerQueue#serveCall} for a call that waits for the commit window. */
  static final int QUEUE_PAUSED = PAUSED;

  static final long TARGET_DELAY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Admission.RETRY_DELAY_MILLIS);

  private static final int ANNOUNCED_CALL_COUNT = 24;

  private final CallerQueue owner;
  private final FairQueue queue;
  private @Nullable PendingCall first;
  private @Nullable PendingCall last;

  CallFlow(CallerQueue owner, FairQueue queue) {
    this.owner = owner;
    this.queue = queue;
  }

  boolean isEmpty() {
    return first == null;
  }

  /** Returns for how long the first call has waited. */
  long getDelayNanos(long nowNanos) {
    return first == null ? 0 : nowNanos - first.queuedNanos;
  }

  void addLast(PendingCall call) {
    owner.queues.addQueuedBytes(call.memoryBytes);
    if (last == null) {
      first = call;
      activate();
    } else {
      last.next = call;
    }
    last = call;
  }

  /** Returns a call to the flow. It is served once the flow is activated. */
  void addFirst(PendingCall call) {
    owner.queues.addQueuedBytes(call.memoryBytes);
    call.next = first;
    first = call;
    if (last == null) {
      last = call;
    }
  }

  void activate() {
    queue.activateFlow(this);
  }

  /** Pauses the whole queue until {@code admission}'s commit window has room. */
  int awaitCommitWindow(Admission admission) {
    admission.commitWindow().awaitRoom(queue.getJob());
    return QUEUE_PAUSED;
  }

  /** Removes {@code call}, which is the first. */
  void removeFirst(PendingCall call) {
    owner.queues.addQueuedBytes(-call.memoryBytes);
    first = call.next;
    call.next = null;
    if (first == null) {
      last = null;
    }
  }

  @Override
  protected int serveNext() {
    if (first == null) {
      return IDLE;
    }
    if (!first.announced) {
      announceNextCalls();
    }
    return owner.serveCall(this, first);
  }

  /**
   * The objects of a backlog have left the CPU's cache. The first loop only follows the list, so
   * that the misses of the requests overlap with it.
   */
  private void announceNextCalls() {
    int count = 0;
    for (PendingCall call = first; call != null && count < ANNOUNCED_CALL_COUNT; call = call.next) {
      owner.queues.prefetchedSum += call.getRequest().operation() instanceof Mutation ? 1 : 0;
      count++;
    }
    for (PendingCall call = first; call != null && count-- > 0; call = call.next) {
      owner.queues.announceCall(call);
    }
  }
}
