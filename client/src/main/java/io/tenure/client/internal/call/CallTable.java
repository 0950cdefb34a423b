package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The incomplete calls, indexed and ordered by sequence, without allocation per call. */
final class CallTable {
  /** Indexed by the low bits of the sequence. Sequences whose slot is occupied are skipped. */
  private @Nullable Call[] slots = new Call[8];

  private @Nullable Call first;
  private @Nullable Call last;
  private @Nullable Call firstWrite;
  private int size;
  private long nextSequence = 1;

  /** Adds {@code call} and assigns its sequence. */
  void addCall(Call call) {
    if (++size > slots.length / 2) {
      slots = new Call[slots.length * 2];
      for (Call other = first; other != null; other = other.next) {
        slots[getSlot(other.sequence)] = other;
      }
    }
    while (slots[getSlot(nextSequence)] != null) {
      nextSequence++;
    }
    call.sequence = nextSequence++;
    slots[getSlot(call.sequence)] = call;
    call.previous = last;
    if (last == null) {
      first = call;
    } else {
      last.next = call;
    }
    last = call;
    if (firstWrite == null && call.write) {
      firstWrite = call;
    }
  }

  void removeCall(Call call) {
    size--;
    slots[getSlot(call.sequence)] = null;
    if (call == firstWrite) {
      Call nextWrite = call.next;
      while (nextWrite != null && !nextWrite.write) {
        nextWrite = nextWrite.next;
      }
      firstWrite = nextWrite;
    }
    if (call.previous == null) {
      first = call.next;
    } else {
      call.previous.next = call.next;
    }
    if (call.next == null) {
      last = call.previous;
    } else {
      call.next.previous = call.previous;
    }
    call.previous = null;
    call.next = null;
  }

  int getCallCount() {
    return size;
  }

  @Nullable Call findCall(long sequence) {
    Call call = slots[getSlot(sequence)];
    return call != null && call.sequence == sequence ? call : null;
  }

  /** Returns the call with the lowest sequence; {@link Call#next} leads to the others. */
  @Nullable Call getFirstCall() {
    return first;
  }

  /** Returns a copy of the matching calls, in order of sequence. */
  List<Call> findCalls(Predicate<Call> filter) {
    List<Call> matches = new ArrayList<>();
    for (Call call = first; call != null; call = call.next) {
      if (filter.test(call)) {
        matches.add(call);
      }
    }
    return matches;
  }

  /**
   * Returns the sequence below which no write is retried. Reads, lock waits among them, do not
   * count.
   */
  long getFirstIncompleteSequence() {
    return firstWrite == null ? nextSequence - 1 : firstWrite.sequence;
  }

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  private int getSlot(long sequence) {
    return (int) sequence & (slots.length - 1);
  }
}
