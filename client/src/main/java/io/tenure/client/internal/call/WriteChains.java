package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Links each partition's incomplete ordered writes (R22). The primary enforces their order; the
 * links name each attempt's predecessor, and hold back attempts that it would refuse. See
 * journal/write-order.md.
 */
final class WriteChains {
  private static final int MIN_RESEND_BATCH_SIZE = 4;
  private static final int MAX_RESEND_BATCH_SIZE = 1 << 16;

  /** By partition, the last write of the chain. */
  private final Map<Integer, Call> lastWrites = new HashMap<>();

  /**
   * By partition, the highest sequence that ended in {@code OUTCOME_UNKNOWN}, until a later write
   * has a record. Until then every write asks for one: timeouts differ, so a write with a lower
   * sequence can follow an unknown outcome too.
   */
  private final Map<Integer, Long> unknownSequences = new HashMap<>();

  void addWrite(Call call) {
    Call predecessor = lastWrites.put(call.partition, call);
    call.predecessor = predecessor;
    if (predecessor != null) {
      predecessor.successor = call;
    }
  }

  void removeWrite(Call call, Result result, boolean refusedByNode) {
    if (result.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
      unknownSequences.merge(call.partition, call.sequence, Math::max);
    } else if (call.recordRequested
        && !(result instanceof Result.Failure)
        && call.sequence > unknownSequences.getOrDefault(call.partition, Long.MAX_VALUE)) {
      unknownSequences.remove(call.partition);
    }
    if (call.predecessor != null) {
      call.predecessor.successor = call.successor;
    }
    if (call.successor != null) {
      call.successor.predecessor = call.predecessor;
      if (call.successor.state == Call.State.BLOCKED) {
        call.successor.resendBatchSize =
            refusedByNode ? 0 : Math.min(2 * call.resendBatchSize, MAX_RESEND_BATCH_SIZE);
      }
    } else if (call.predecessor != null) {
      lastWrites.put(call.partition, call.predecessor);
    } else {
      lastWrites.remove(call.partition);
    }
    call.predecessor = null;
    call.successor = null;
  }

  @Nullable Call findLastWrite(int partition) {
    return lastWrites.get(partition);
  }

  /** Returns whether an ordered write to {@code partition} may still take effect. */
  boolean hasUndecidedWrites(int partition) {
    return lastWrites.containsKey(partition) || hasUnknownOutcome(partition);
  }

  /** Returns the order of the next attempt of {@code call}. */
  WriteOrder selectOrder(Call call) {
    if (!call.ordered) {
      return WriteOrder.UNORDERED;
    }
    call.recordRequested = hasUnknownOutcome(call.partition);
    return call.recordRequested ? WriteOrder.AFTER_UNKNOWN_OUTCOME : WriteOrder.ORDERED;
  }

  /**
   * Returns whether an attempt of {@code call} would follow an acceptable one of its predecessor.
   */
  static boolean canDispatch(Call call) {
    return call.predecessor == null || isExpectedToSucceed(call.predecessor);
  }

  /**
   * Returns whether the blocked {@code call} may be sent now. After a refusal a chain is sent again
   * in batches that double, because another refusal makes the node refuse all that follow.
   */
  static boolean tryJoinResendBatch(Call call) {
    Call predecessor = call.predecessor;
    if (predecessor == null) {
      call.resendIndex = 0;
      call.resendBatchSize = Math.max(call.resendBatchSize, MIN_RESEND_BATCH_SIZE);
      return true;
    }
    int batchSize = Math.max(predecessor.resendBatchSize, MIN_RESEND_BATCH_SIZE);
    if (!isExpectedToSucceed(predecessor) || predecessor.resendIndex + 1 >= batchSize) {
      return false;
    }
    call.resendIndex = predecessor.resendIndex + 1;
    call.resendBatchSize = batchSize;
    return true;
  }

  /**
   * Notes that the node will refuse the attempts that follow {@code call}. A new write then waits
   * until they have been sent again; otherwise every write of a busy chain would be sent twice.
   */
  static void expectRefusalsAfter(Call call) {
    for (Call next = call.successor;
        next != null && isExpectedToSucceed(next);
        next = next.successor) {
      next.refusalExpected = true;
    }
  }

  private static boolean isExpectedToSucceed(Call call) {
    return (call.state == Call.State.SENT || call.state == Call.State.QUEUED)
        && !call.refusalExpected;
  }

  private boolean hasUnknownOutcome(int partition) {
    return !unknownSequences.isEmpty() && unknownSequences.containsKey(partition);
  }
}
