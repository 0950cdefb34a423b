package io.tenure.core.state.serving;

import io.tenure.core.state.StepSender;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionPart;
import io.tenure.protocol.request.TransactionStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the parts of a transaction twice, without a record (T9). If nothing has changed, all values
 * were current at once between the two rounds.
 */
final class OptimisticRead {
  private final StepSender sender;
  private final IntentGate.TrackedCall call;
  private final Operation.Transaction transaction;
  private final List<TransactionPart> parts;

  /** If set, the first round keeps its keys locked until the second. */
  private final @Nullable AttemptId lockOwner;

  private final Runnable onChanged;
  private final Result.Written[] firstResults;
  private int awaitedCount;
  private long valueBytes;
  private boolean ended;

  /** {@code onChanged} runs instead of an answer to {@code call} if the rounds differ. */
  OptimisticRead(
      StepSender sender,
      IntentGate.TrackedCall call,
      Operation.Transaction transaction,
      List<TransactionPart> parts,
      @Nullable AttemptId lockOwner,
      Runnable onChanged) {
    this.sender = sender;
    this.call = call;
    this.transaction = transaction;
    this.parts = parts;
    this.lockOwner = lockOwner;
    this.onChanged = onChanged;
    this.firstResults = new Result.Written[parts.size()];
  }

  void startRead() {
    if (lockOwner == null) {
      sendRound(/* first= */ true);
    } else {
      awaitedCount = parts.size();
      sendRead(/* first= */ true, 0);
    }
  }

  private void sendRound(boolean first) {
    awaitedCount = parts.size();
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      sendRead(first, partIndex);
    }
  }

  private void sendRead(boolean first, int partIndex) {
    TransactionPart part = parts.get(partIndex);
    sender.sendStep(
        part.partition(),
        new TransactionStep.Read(first, part.operation(), lockOwner),
        result -> {
          handleResult(first, partIndex, result);
          if (first && lockOwner != null && call.isAnswered()) {
            releaseLocks(lockOwner, partIndex + 1);
          }
        });
  }

  private void releaseLocks(AttemptId owner, int partCount) {
    for (TransactionPart part : parts.subList(0, partCount)) {
      sender.sendStep(part.partition(), new TransactionStep.Abort(owner), _ -> {});
    }
  }

  private void handleResult(boolean first, int partIndex, Result result) {
    if (ended || call.isAnswered()) {
      return;
    }
    if (!(result instanceof Result.Written written)) {
      // A failed condition of one partition is the outcome at that instant, whatever the others
      // hold.
      call.sendResult(parts.get(partIndex).translateRefusal(result));
    } else if (first) {
      firstResults[partIndex] = written;
      valueBytes += TransactionCoordinator.countValueBytes(written);
      Result refusal = TransactionCoordinator.reserveValues(call, written, valueBytes);
      if (refusal != null) {
        call.sendResult(refusal);
      } else if (--awaitedCount == 0) {
        sendRound(/* first= */ false);
      } else if (lockOwner != null) {
        sendRead(/* first= */ true, partIndex + 1); // Ascending order cannot deadlock (T7).
      }
    } else if (hasChanged(firstResults[partIndex], written)) {
      ended = true;
      onChanged.run();
    } else if (--awaitedCount == 0) {
      call.sendResult(
          TransactionPart.mergeResults(transaction, parts, List.of(firstResults), /* index= */ 0));
    }
  }

  /** Version 0 in both rounds would hide a put and a delete between them. */
  private static boolean hasChanged(Result.Written first, Result.Written second) {
    List<Long> versions = second.counters().subList(1, second.counters().size());
    long lastRemovalIndex = second.counters().getFirst();
    return !versions.equals(first.counters().subList(1, first.counters().size()))
        || (versions.contains(0L) && lastRemovalIndex > first.index());
  }
}
