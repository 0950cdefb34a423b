package io.tenure.client.internal.link;

import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The small or the large calls of a {@link Backlog}, in order. A call that leaves the link stays
 * until it comes first, or until {@link #removeDepartedCalls}.
 */
final class CallQueue {
  private final Predicate<Call> isQueued;

  /** The calls that shedding has passed over. They precede {@link #calls}. */
  private final ArrayDeque<Call> keptCalls = new ArrayDeque<>(0);

  private final ArrayDeque<Call> calls = new ArrayDeque<>(0);
  private long queuedBytes;

  /** The bytes of all answered calls of this queue's size class. */
  long answeredBytes;

  CallQueue(Predicate<Call> isQueued) {
    this.isQueued = isQueued;
  }

  boolean isEmpty() {
    return calls.isEmpty() && keptCalls.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void addCall(Call call) {
    call.queuedAnsweredBytes = answeredBytes;
    queuedBytes += call.windowBytes;
    calls.add(call);
  }

  @Nullable Call peekCall() {
    Call keptCall = peekCall(keptCalls);
    return keptCall != null ? keptCall : peekCall(calls);
  }

  /** Removes the result of {@link #peekCall}. */
  void removeCall() {
    queuedBytes -= (keptCalls.isEmpty() ? calls : keptCalls).remove().windowBytes;
  }

  /** Returns the oldest call that may be refused, or null. */
  @Nullable Call peekSheddableCall() {
    Call call = peekCall(calls);
    while (call != null && (call.priority != Call.Priority.NORMAL || call.mayTakeEffect())) {
      keptCalls.add(calls.remove());
      call = peekCall(calls);
    }
    return call;
  }

  Stream<Call> streamCalls() {
    return Stream.concat(keptCalls.stream(), calls.stream()).filter(isQueued);
  }

  void removeDepartedCalls() {
    keptCalls.removeIf(isQueued.negate());
    calls.removeIf(isQueued.negate());
    queuedBytes = streamCalls().mapToLong(call -> call.windowBytes).sum();
  }

  void clear() {
    keptCalls.clear();
    calls.clear();
    queuedBytes = 0;
  }

  private @Nullable Call peekCall(ArrayDeque<Call> part) {
    while (!part.isEmpty() && !isQueued.test(part.element())) {
      queuedBytes -= part.remove().windowBytes;
    }
    return part.peek();
  }
}
