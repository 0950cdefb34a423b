package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes a serving primary's calls: validation, the fence queue, loading of rows, admission, expiry
 * of what is due, evaluation, then a record or a reply.
 */
public final class PrimaryState {
  private final PrimaryLog log;
  private final int partition;
  private final LoadQueue loads;
  private final SpeculativeState state;
  private final Responder responder;
  private final WriteAdmission admission;
  private final FenceQueue fenceQueue;
  private final LeaseLifecycle lifecycle;
  private final WriteEvaluator evaluator;
  private final KeySweeper sweeper;
  private final KeyReader keyReader;
  private final LeaseReader leaseReader;
  private final GrantPolls polls;
  private final UnclaimedGrants unclaimedGrants;
  private final HoldAnnouncer announcer;
  private final DeadlineTimer leaseTimer;

  public PrimaryState(StateResources resources, CommittedState committed, PrimaryLog log) {
    this.log = log;
    partition = committed.keyspace.partition();
    loads = committed.loads;
    state = new SpeculativeState(committed, log, resources.loop, resources.cache.hashSeed);
    lifecycle = new LeaseLifecycle(state, log);
    unclaimedGrants = new UnclaimedGrants(state, lifecycle, log, resources.loop);
    announcer = new HoldAnnouncer(state, lifecycle, unclaimedGrants, log);
    responder = new Responder(resources, log, announcer);
    admission = new WriteAdmission(resources, state, log, responder);
    fenceQueue =
        new FenceQueue(
            state, responder, admission, resources.getGrantChecker(), this::evaluateCall);

    evaluator = new WriteEvaluator(state, lifecycle, resources.sha256);
    sweeper = new KeySweeper(state, log, resources.loop);
    keyReader = new KeyReader(state, log, responder, this::expireDueState);
    leaseReader = new LeaseReader(state, responder);
    polls = new GrantPolls(state, responder, unclaimedGrants, resources.loop);
    leaseTimer = new DeadlineTimer(resources.loop, log, this::onLeaseTimer);
    state.setLeaseListener(this::onLeaseEffect);
    leaseTimer.scheduleBy(state.leases.getFirstDeadlineMicros());
  }

  public void handleCall(ClientCall call) {
    Operation operation = call.getRequest().operation();
    try {
      validateOperation(operation);
    } catch (IllegalArgumentException e) {
      call.sendResult(
          new Result.Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      return;
    }
    if (fenceQueue.offerCall(call)) {
      return;
    }
    Key readKey = operation instanceof Operation.Get get ? new Key(get.key()) : null;
    Row row = readKey == null ? null : loads.findReadyRow(readKey);
    if (readKey != null && row != null) {
      keyReader.readKey(call, readKey, row);
    } else if (loads.isEmpty()
        && (operation instanceof Mutation.Put
            || operation instanceof Mutation.Acquire
            || operation instanceof Mutation.Release)) {
      evaluateWrite(call, List.of(), null);
    } else {
      KeyAccess access = KeyAccess.fromOperation(operation);
      // The queue of loads may hold the predecessor (R22).
      if ((loads.isEmpty() || call.getRequest().predecessorSequence() == 0)
          && loads.isReady(access)) {
        evaluateCall(call, access.readKeys(), null);
      } else {
        loads.addTask(
            access,
            responder.createContinuation(call, () -> evaluateCall(call, access.readKeys(), null)));
      }
    }
  }

  /**
   * Reports an applied record with the earliest TTL deadline that it set, or {@code
   * Long.MAX_VALUE}.
   */
  public void onRecordApplied(long index, long firstDeadlineMicros) {
    if (firstDeadlineMicros != Long.MAX_VALUE) {
      sweeper.addDeadline(firstDeadlineMicros);
    }
    state.completeRecord(index, announcer);
  }

  public List<ClientCall> stopServing() {
    leaseTimer.cancelTimer();
    sweeper.stopSweeping();
    unclaimedGrants.stopWatching();
    loads.discardTasks();
    fenceQueue.discardCalls();
    List<ClientCall> unansweredCalls = new ArrayList<>();
    state.discardRecords(unansweredCalls);
    responder.drainCalls(unansweredCalls);
    polls.drainCalls(unansweredCalls);
    return unansweredCalls;
  }

  private void validateOperation(Operation operation) {
    int expectedPartition =
        OperationValidator.validateOperation(operation, log.getPartitionCount());
    if (expectedPartition != OperationValidator.ANY_PARTITION && expectedPartition != partition) {
      throw new IllegalArgumentException(
          "request names partition %d, but its operation belongs to partition %d"
              .formatted(partition, expectedPartition));
    }
  }

  private void evaluateCall(ClientCall call, List<Key> readKeys, @Nullable Result fenceRefusal) {
    switch (call.getRequest().operation()) {
      case Mutation _,
          Operation.Transaction _,
          Operation.GrantLease _,
          Operation.RenewLease _,
          Operation.RevokeLease _,
          Operation.CancelWait _ ->
          evaluateWrite(call, readKeys, fenceRefusal);
      case Operation.Get _ ->
          keyReader.readKey(
              call, readKeys.getFirst(), state.committed.rows.getCommittedRow(readKeys.getFirst()));
      case Operation.Scan scan -> {
        lifecycle.expireDueLeases();
        keyReader.startScan(call, scan, state.getTimeMicros());
      }
      case Operation.AwaitGrant await -> {
        lifecycle.expireDueLeases();
        polls.startPoll(call, await);
      }
      case Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ListLocks _,
          Operation.ShowLease _ -> {
        lifecycle.expireDueLeases();
        leaseReader.answerRead(call);
      }
    }
  }

  private void evaluateWrite(ClientCall call, List<Key> readKeys, @Nullable Result fenceRefusal) {
    if (!admission.admitCall(call)) {
      return;
    }
    expireDueState(readKeys);
    Result refusal = fenceRefusal != null ? fenceRefusal : announcer.findReplacementRefusal(call);
    Result result =
        refusal != null
            ? refusal
            : evaluator.evaluateWrite(
                call.getRequest().operation(), call.getPrincipal(), call.isAdmin());
    if (state.hasEffects()
        || (requiresRecord(call.getRequest()) && !Refusals.isTransient(result))) {
      state.appendCallRecord(call, result);
    } else {
      admission.sendResultWithoutRecord(call, result);
    }
  }

  private static boolean requiresRecord(Request request) {
    return request.hasIdempotencyKey() || request.order() == WriteOrder.AFTER_UNKNOWN_OUTCOME;
  }

  private void expireDueState(List<Key> loadedKeys) {
    lifecycle.expireDueLeases();
    sweeper.expireDueKeys(loadedKeys);
  }

  private void onLeaseEffect(Effect effect) {
    if (effect instanceof Effect.LockChange change) {
      polls.onLockChanged(change);
    } else if (effect instanceof Effect.LeaseChange change
        && change.kind() == EffectKind.LEASE_GRANT) {
      leaseTimer.scheduleBy(change.deadlineMicros());
    }
  }

  private void onLeaseTimer() {
    lifecycle.expireDueLeases();
    leaseTimer.scheduleBy(state.leases.getFirstDeadlineMicros());
  }
}
