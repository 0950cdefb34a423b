package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionPart;
import io.tenure.protocol.request.TransactionStep;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call of a transaction across partitions in its home. It collects the participants' votes
 * (T7), locks the home's keys, checks the fences (T8) and appends the decision (T3). Whatever
 * answers the call also ends its attempt.
 */
final class TransactionCoordinator {
  /** What the coordinators of one primary share. */
  record Home(
      StateResources resources,
      SpeculativeState state,
      WriteAdmission admission,
      Responder responder,
      PartEvaluator evaluator,
      IntentGate gate,
      Decisions decisions) {}

  /** One attempt's progress (T1). */
  private final class Attempt {
    final AttemptId id = home.decisions.openAttempt(call.getRequest().primaryEpoch());
    final boolean parallel;

    /** The result of each part. That of a participant is its vote. */
    final Result.Written[] results = new Result.Written[parts.size()];

    int sentCount;
    int voteCount;
    long valueBytes;

    /** The keys of the home's part, from their turn on. */
    IntentLocks.@Nullable Lock homeLock;

    int openCheckCount;
    TransactionEntry.@Nullable Decision decision;
    long decisionIndex;
    boolean closed;

    Attempt(boolean parallel) {
      this.parallel = parallel;
    }
  }

  private final Home home;
  private final SpeculativeState state;
  private final IntentGate.TrackedCall call;
  private final Operation.Transaction transaction;

  /** The participants in ascending order, and then the home. */
  private final List<TransactionPart> parts;

  private final List<Integer> changedPartitions;
  private @Nullable Attempt current;

  TransactionCoordinator(
      Home home, ClientCall original, Operation.Transaction transaction, int partitionCount) {
    this.home = home;
    this.state = home.state;
    this.transaction = transaction;
    this.parts = TransactionPart.splitTransaction(transaction, partitionCount);
    this.changedPartitions =
        parts.stream()
            .filter(part -> !part.operation().mutations().isEmpty())
            .map(TransactionPart::partition)
            .toList();
    this.call =
        home.gate.new TrackedCall(original, transaction) {
          @Override
          void onAnswered() {
            endAttempt();
          }
        };
  }

  void startCall() {
    if (call.getRequest().isOrdered()) {
      call.sendResult(
          new Result.Failure(
              ErrorCode.INVALID_ARGUMENT,
              "a transaction across partitions cannot be an ordered write"));
    } else if (!transaction.isWrite() && !hasFence()) {
      readOptimistically(/* keepsLocks= */ false);
    } else if (!transaction.isWrite() || home.admission.admitCall(call)) {
      startAttempt(/* parallel= */ parts.size() > 2);
    }
  }

  static long countValueBytes(Result.Written result) {
    return result.readRows().stream().mapToLong(row -> row.value().length).sum();
  }

  /**
   * Charges the rows of {@code result} to the caller. Returns a refusal if that fails, or if {@code
   * valueBytes}, the size of the values so far, exceeds the limit.
   */
  static @Nullable Result reserveValues(ClientCall call, Result.Written result, long valueBytes) {
    boolean write = call.getRequest().operation().isWrite();
    int maxBytes = write ? Limits.MAX_STORED_READ_BYTES : Limits.MAX_TRANSACTION_BYTES;
    if (valueBytes > maxBytes) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "the transaction gets at least %d bytes of values; the limit is %d%s"
              .formatted(
                  valueBytes,
                  maxBytes,
                  write ? " if it also writes, so get them first and require their versions" : ""));
    }
    return result.readRows().isEmpty() || call.reserveResponse(result.estimateReadBytes())
        ? null
        : call.getCaller().buffers().createRefusal("the values of a transaction");
  }

  private boolean hasFence() {
    return transaction.conditions().stream().anyMatch(Condition.LockHeld.class::isInstance);
  }

  private void readOptimistically(boolean keepsLocks) {
    if (call.isExpired()) {
      call.sendResult(
          new Result.Failure(
              ErrorCode.UNAVAILABLE, "the read across partitions reached its deadline"));
      return;
    }
    new OptimisticRead(
            home.resources.getStepSender(),
            call,
            transaction,
            parts,
            keepsLocks ? home.decisions.createAttemptId(call.getRequest().primaryEpoch()) : null,
            () -> startAttempt(/* parallel= */ false))
        .startRead();
  }

  private void startAttempt(boolean parallel) {
    endAttempt();
    Attempt attempt = new Attempt(parallel);
    current = attempt;
    advanceAttempt(attempt);
  }

  private void advanceAttempt(Attempt attempt) {
    int participantCount = parts.size() - 1;
    if (call.isExpired()) {
      call.sendResult(
          new Result.Failure(
              ErrorCode.UNAVAILABLE, "the transaction reached its deadline behind others"));
    } else if (attempt.voteCount == participantCount) {
      IntentGate.TrackedCall homeCall =
          home.gate.new TrackedCall(call, parts.getLast().operation());
      home.gate.startPart(
          homeCall,
          (lock, readKeys) -> {
            homeCall.detachCall();
            checkFences(attempt, lock, readKeys);
          });
    } else {
      while (attempt.sentCount < (attempt.parallel ? participantCount : attempt.voteCount + 1)) {
        sendPrepare(attempt, attempt.sentCount++);
      }
    }
  }

  private void sendPrepare(Attempt attempt, int partIndex) {
    TransactionPart part = parts.get(partIndex);
    home.resources
        .getStepSender()
        .sendStep(
            part.partition(),
            new TransactionStep.Prepare(
                attempt.id,
                changedPartitions,
                call.getPrincipal(),
                /* mayWait= */ !attempt.parallel,
                part.operation()),
            vote -> handleVote(attempt, partIndex, vote));
  }

  private void handleVote(Attempt attempt, int partIndex, Result vote) {
    if (!isOpen(attempt)) {
      if (vote instanceof Result.Written) {
        sendAbort(attempt, partIndex); // The first abort may have overtaken the prepare.
      }
    } else if (vote instanceof Result.Failure failure
        && failure.limitName().equals(TransactionStep.KEYS_LOCKED)) {
      startAttempt(/* parallel= */ false);
    } else if (acceptResult(attempt, partIndex, vote)) {
      attempt.voteCount++;
      advanceAttempt(attempt);
    }
  }

  /** Keeps the result of a part and returns true, or ends the attempt with a refusal. */
  private boolean acceptResult(Attempt attempt, int partIndex, Result result) {
    Result refusal = parts.get(partIndex).translateRefusal(result);
    if (result instanceof Result.Written written) {
      attempt.results[partIndex] = written;
      attempt.valueBytes += countValueBytes(written);
      refusal = reserveValues(call, written, attempt.valueBytes);
    }
    if (refusal != null) {
      refuseCall(refusal);
    }
    return refusal == null;
  }

  /** An attempt whose primary has stopped serving is not open, though nobody has closed it. */
  private boolean isOpen(Attempt attempt) {
    return !attempt.closed && !call.isAnswered();
  }

  /**
   * While the fences of other partitions are checked, the home's part is an intent in memory. So
   * when a grant is found current, all that the next holder sends waits for this transaction (T8).
   */
  private void checkFences(Attempt attempt, IntentLocks.Lock lock, List<Key> readKeys) {
    attempt.homeLock = lock;
    Operation.Transaction part = parts.getLast().operation();
    home.evaluator.expireObservedState(part, readKeys);
    Result refusal = home.evaluator.checkLeases(part);
    if (refusal != null) {
      refuseCall(refusal);
      return;
    }
    if (transaction.conditions().stream().noneMatch(this::isRemoteFence)) {
      decideAttempt(attempt);
      return;
    }
    TransactionEntry.Intent intent =
        home.evaluator.createIntent(attempt.id, changedPartitions, "", part, readKeys);
    state.intents.startIntent(
        lock, attempt.id.homePartition(), intent.ttlKeys(), intent.firstDeadlineMicros());
    if (lock.modesByKey.keySet().stream()
        .anyMatch(key -> state.committed.rows.findUncommittedRow(key) != null)) {
      state.runAfterCommit(() -> sendChecks(attempt));
    } else {
      sendChecks(attempt);
    }
  }

  private boolean isRemoteFence(Condition condition) {
    return condition instanceof Condition.LockHeld && state.isRemoteLock(condition.key());
  }

  private void sendChecks(Attempt attempt) {
    List<Condition> conditions = transaction.conditions();
    attempt.openCheckCount = (int) conditions.stream().filter(this::isRemoteFence).count();
    for (int i = 0; i < conditions.size() && isOpen(attempt); i++) {
      if (conditions.get(i) instanceof Condition.LockHeld(byte[] name, long token)
          && state.isRemoteLock(name)) {
        int conditionIndex = i;
        home.resources
            .getGrantChecker()
            .checkGrant(
                state.getPartition(name),
                new Operation.CheckToken(name, token),
                answer -> handleCheck(attempt, conditionIndex, answer));
      }
    }
  }

  private void handleCheck(Attempt attempt, int conditionIndex, Result answer) {
    if (!isOpen(attempt)) {
      return;
    }
    if (answer instanceof Result.Conflict stale) {
      refuseCall(
          new Result.Conflict(stale.code(), stale.message(), conditionIndex, 0, stale.lock()));
    } else if (!(answer instanceof Result.LockGranted)) {
      refuseCall(answer);
    } else if (--attempt.openCheckCount == 0) {
      Operation.Transaction part = parts.getLast().operation();
      home.evaluator.loadRows(
          part,
          () -> {
            // A fence of this partition may have become due meanwhile.
            home.evaluator.expireObservedState(part, List.of());
            decideAttempt(attempt);
          },
          () -> call.sendResult(Responder.STATE_DAMAGED));
    }
  }

  private void decideAttempt(Attempt attempt) {
    Operation.Transaction part = parts.getLast().operation();
    if (!acceptResult(attempt, parts.size() - 1, home.evaluator.predictResult(part, call))) {
      return;
    }
    IntentLocks.Lock lock = Objects.requireNonNull(attempt.homeLock);
    if (!transaction.isWrite()) {
      // The attempt stays open until the reply is confirmed, so the participants keep their
      // intents.
      home.evaluator.endIntent(lock);
      home.responder.sendObservedResult(
          call, state.getLastIndex(), mergeResults(attempt, /* index= */ 0));
      return;
    }
    if (!home.admission.admitCall(call)) {
      endAttempt();
      return;
    }
    List<RecordId> intents =
        IntStream.range(0, parts.size() - 1)
            .mapToObj(i -> new RecordId(parts.get(i).partition(), attempt.results[i].index()))
            .toList();
    attempt.decision = new TransactionEntry.Decision(attempt.id, changedPartitions, intents);
    attempt.decisionIndex = state.getNextIndex();
    home.resources.counters.increment(Counters.Event.TRANSACTION_DECISIONS);
    state.setCaller(call.getCaller());
    home.evaluator.applyMutations(part.mutations(), call);
    state.setTransactionEntry(attempt.decision);
    state.appendCallRecord(call, mergeResults(attempt, attempt.decisionIndex));
    state.intents.releaseLock(lock);
  }

  private Result mergeResults(Attempt attempt, long index) {
    return TransactionPart.mergeResults(transaction, parts, List.of(attempt.results), index);
  }

  /**
   * A final refusal of a write gets a record, so that no other attempt of the request can decide.
   */
  private void refuseCall(Result refusal) {
    endAttempt();
    if (refusal.isTransient()) {
      call.sendResult(refusal);
    } else if (transaction.isWrite()) {
      if (home.admission.admitCall(call)) {
        state.readClock();
        state.appendCallRecord(call, refusal);
      }
    } else if (refusal instanceof Result.Failure failure
        && failure.limitName().equals(TransactionStep.KEY_LEASED)
        && !hasFence()) {
      readOptimistically(/* keepsLocks= */ true); // A key with a lease can have no intent.
    } else {
      home.responder.sendObservedResult(call, state.getLastIndex(), refusal);
    }
  }

  /** An attempt with a decision ends only when that has committed, which answers the call. */
  private void endAttempt() {
    Attempt attempt = current;
    if (attempt == null || attempt.closed) {
      return;
    }
    attempt.closed = true;
    if (attempt.homeLock != null) {
      home.evaluator.endIntent(attempt.homeLock);
    }
    if (attempt.decision != null) {
      home.decisions.addDecision(attempt.decisionIndex, attempt.decision);
      return;
    }
    home.decisions.closeAttempt(attempt.id);
    for (int partIndex = 0; partIndex < attempt.sentCount; partIndex++) {
      sendAbort(attempt, partIndex);
    }
  }

  private void sendAbort(Attempt attempt, int partIndex) {
    home.resources
        .getStepSender()
        .sendStep(parts.get(partIndex).partition(), new TransactionStep.Abort(attempt.id), _ -> {});
  }
}
