package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.GrantChecker;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes that a lock of another partition fences while their grants are checked, and the
 * calls that must not bypass them, in arrival order (R18). A write that sets a TTL waits here too,
 * unless a read lease proves that this primary's time lacks no freeze (R11, R21).
 *
 * <p>A write is queued before its check is sent. If the grant is current after that, every call
 * that starts after the next grant arrives behind the write. See journal/fenced-writes.md.
 */
final class FenceQueue {
  /** Evaluates a call whose rows are loaded. */
  interface Evaluator {
    /** Unless it is a duplicate, a write with a {@code fenceRefusal} gets that as its result. */
    void evaluateCall(ClientCall call, List<Key> readKeys, @Nullable Result fenceRefusal);
  }

  private record Fence(Key lockName, long token) {}

  private static final class QueuedCall {
    final ClientCall call;
    final KeyAccess access;
    final boolean fenced;

    /** The checks without an answer, plus one until all of them have been sent. */
    int openCheckCount = 1;

    /** The refusal of the first condition whose grant was not current. */
    Result.@Nullable Conflict refusal;

    /** Whether later calls must not bypass this one: it is fenced, or precedes a fenced write. */
    boolean blocking;

    boolean removed;

    QueuedCall(ClientCall call, boolean fenced) {
      this.call = call;
      this.access = KeyAccess.fromOperation(call.getRequest().operation());
      this.fenced = fenced;
    }
  }

  private final SpeculativeState state;
  private final PrimaryLog log;
  private final LoadQueue loads;

  private final WriteAdmission admission;
  private final GrantChecker checker;
  private final Evaluator evaluator;
  private final FenceConflicts conflicts;

  /** A removed call stays until it is the first. */
  private final ArrayDeque<QueuedCall> calls = new ArrayDeque<>(0);

  /** Whether the first call has been started, and is being evaluated or waits for its rows. */
  private boolean firstCallStarted;

  private boolean advancing;

  FenceQueue(
      SpeculativeState state,
      PrimaryLog log,
      WriteAdmission admission,
      GrantChecker checker,
      Evaluator evaluator) {
    this.log = log;
    this.state = state;
    this.loads = state.committed.loads;

    this.admission = admission;
    this.checker = checker;
    this.evaluator = evaluator;
    this.conflicts = new FenceConflicts(state);
  }

  /** Takes over {@code call} and returns true, unless it can be evaluated ahead of the queue. */
  boolean offerCall(ClientCall call) {
    Request request = call.getRequest();
    boolean needsTime = setsTtl(request.operation()) && !log.tryConfirmTime(request.clockRange());
    if (call.getRequest().operation() instanceof Operation.Transaction transaction
        && hasRemoteFence(transaction)) {
      if (!conflicts.hasQueuedWrite(call.getRequest().clientId())
          && loads.isEmpty()
          && admission.refuseIfPredecessorMissing(call)) {
        return true;
      }
      QueuedCall queued = addCall(call, /* fenced= */ true);
      sendChecks(queued, transaction.conditions());
      completeChecks(queued, needsTime);
      return true;
    }
    if (!needsTime && (calls.isEmpty() || !conflicts.hasConflict(request))) {
      return false;
    }
    completeChecks(addCall(call, /* fenced= */ false), needsTime);
    return true;
  }

  /** The members' confirmations raise the partition time, from which the deadline is counted. */
  private void completeChecks(QueuedCall queued, boolean needsTime) {
    if (needsTime) {
      log.awaitConfirmedTime(queued.call.getRequest().clockRange(), () -> closeCheck(queued));
    } else {
      closeCheck(queued);
    }
  }

  static boolean setsTtl(Operation operation) {
    if (operation instanceof Operation.Transaction transaction) {
      for (int i = 0; i < transaction.mutations().size(); i++) {
        if (setsTtl(transaction.mutations().get(i))) {
          return true;
        }
      }
    }
    return operation instanceof Mutation.Delay
        || (operation instanceof Mutation.Put put && put.ttlMillis() > 0);
  }

  /** Voids the answers of all checks, and adds the calls to {@code unansweredCalls}. */
  void drainCalls(List<ClientCall> unansweredCalls) {
    for (QueuedCall queued : calls) {
      if (!queued.removed) {
        unansweredCalls.add(queued.call);
      }
    }
    calls.forEach(queued -> queued.removed = true);
  }

  private boolean hasRemoteFence(Operation.Transaction transaction) {
    for (int i = 0; i < transaction.conditions().size(); i++) {
      if (transaction.conditions().get(i) instanceof Condition.LockHeld held
          && state.isRemoteLock(held.key())) {
        return true;
      }
    }
    return false;
  }

  private QueuedCall addCall(ClientCall call, boolean fenced) {
    QueuedCall queued = new QueuedCall(call, fenced);

    calls.add(queued);
    conflicts.countCall(call.getRequest(), fenced, 1);
    if (fenced) {
      markCallsBlocking();
    }
    if (!queued.access.readKeys().isEmpty() && !loads.isReady(queued.access)) {
      loads.addTask(queued.access, () -> {}); // Loads the rows while the call waits.
    }
    return queued;
  }

  private void removeCall(QueuedCall queued) {
    queued.removed = true;
    conflicts.countCall(queued.call.getRequest(), queued.fenced, -1);
    if (queued.blocking) {
      conflicts.countBlockingCall(queued.call.getRequest().operation(), queued.access, -1);
    }
  }

  /** A fenced write takes effect after all queued calls, so no later call may precede those. */
  private void markCallsBlocking() {
    for (QueuedCall queued : calls.reversed()) {
      if (queued.blocking) {
        return;
      }
      queued.blocking = true;
      if (!queued.removed) {
        conflicts.countBlockingCall(queued.call.getRequest().operation(), queued.access, 1);
      }
    }
  }

  private void sendChecks(QueuedCall queued, List<Condition> conditions) {
    Set<Fence> checkedFences = new HashSet<>();
    for (int i = 0; i < conditions.size() && !queued.removed; i++) {
      if (conditions.get(i) instanceof Condition.LockHeld(byte[] name, long token)
          && state.isRemoteLock(name)
          && checkedFences.add(new Fence(new Key(name), token))) {
        int conditionIndex = i;
        queued.openCheckCount++;
        checker.checkGrant(
            state.getPartition(name),
            new Operation.CheckToken(name, token),
            answer -> handleAnswer(queued, conditionIndex, answer));
      }
    }
  }

  private void handleAnswer(QueuedCall queued, int conditionIndex, Result answer) {
    if (queued.removed) {
      return;
    }
    if (answer instanceof Result.Conflict stale) {
      if (queued.refusal == null || conditionIndex < queued.refusal.conditionIndex()) {
        queued.refusal =
            new Result.Conflict(stale.code(), stale.message(), conditionIndex, 0, stale.lock());
      }
    } else if (!(answer instanceof Result.LockGranted)) {
      removeCall(queued);
      queued.call.endStage(ClientCall.Stage.FENCE);
      if (!admission.answerDuplicate(queued.call)) {
        queued.call.sendResult(answer);
      }
    }
    closeCheck(queued);
  }

  private void closeCheck(QueuedCall queued) {
    queued.openCheckCount--;
    advanceQueue();
  }

  /** A call stays in the queue until it has been evaluated, so that none bypasses its load. */
  private void advanceQueue() {
    if (advancing) {
      return;
    }
    advancing = true;
    while (!firstCallStarted
        && !calls.isEmpty()
        && (calls.getFirst().removed || calls.getFirst().openCheckCount == 0)) {
      QueuedCall first = calls.getFirst();
      if (first.removed) {
        calls.removeFirst();
        continue;
      }
      firstCallStarted = true;
      first.call.endStage(ClientCall.Stage.FENCE);
      if (loads.isEmpty() && loads.isReady(first.access)) {
        evaluateFirstCall(first);
      } else {
        loads.addTask(first.access, () -> evaluateFirstCall(first), () -> refuseFirstCall(first));
      }
    }
    advancing = false;
  }

  private void refuseFirstCall(QueuedCall first) {
    removeCall(first);
    first.call.sendResult(Responder.STATE_DAMAGED);
    firstCallStarted = false;
    advanceQueue();
  }

  private void evaluateFirstCall(QueuedCall first) {
    first.call.endStage(ClientCall.Stage.LOAD);
    removeCall(first);
    evaluator.evaluateCall(first.call, first.access.readKeys(), first.refusal);
    if (first.fenced) {
      state.markFencedWrite();
    }
    firstCallStarted = false;
    advanceQueue();
  }
}
