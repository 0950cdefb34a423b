package io.tenure.core.state.serving;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes a serving primary's calls: validation, the wait for intents, the fence queue, loading of
 * rows, admission, expiry of what is due, evaluation, then a record or a reply.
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
  private final QueueAdvancer queueAdvancer;
  private final HoldAnnouncer announcer;
  private final LeaseSweeper leaseSweeper;
  private final MissedTimeSweeper missedTimeSweeper;
  private final AgeSweeper ageSweeper;
  private final SessionSweeper sessionSweeper;
  private final KeyScanner scanner;
  private final ClaimQueues claimQueues;
  private final StateResources resources;

  /** Null until this partition takes part in a transaction across partitions. */
  private @Nullable Transactions transactions;

  public PrimaryState(StateResources resources, CommittedState committed, PrimaryLog log) {
    this.resources = resources;
    this.log = log;
    partition = committed.keyspace.partition();
    loads = committed.loads;
    state = new SpeculativeState(resources, committed, log);
    lifecycle = new LeaseLifecycle(state, log);
    unclaimedGrants = new UnclaimedGrants(state, lifecycle, log, resources.loop);
    queueAdvancer = new QueueAdvancer(state, lifecycle, resources.loop);
    announcer = new HoldAnnouncer(state, lifecycle, unclaimedGrants, log);
    responder = new Responder(log, announcer);
    admission = new WriteAdmission(resources, state, log, responder);
    fenceQueue =
        new FenceQueue(state, log, admission, resources.getGrantChecker(), this::evaluateCall);

    JobStates jobs = new JobStates(state, log);
    evaluator = new WriteEvaluator(state, lifecycle, jobs, this::isJob, resources.sha256);
    sweeper = new KeySweeper(resources, state, log);
    leaseSweeper = new LeaseSweeper(resources, state, lifecycle, log);
    missedTimeSweeper = new MissedTimeSweeper(resources, state, lifecycle, log);
    log.setMissedTimeListener(missedTimeSweeper);
    ageSweeper = new AgeSweeper(resources, state, leaseSweeper, missedTimeSweeper, log);
    ageSweeper.startSweeping();
    sessionSweeper = new SessionSweeper(resources.loop, state, log);
    keyReader = new KeyReader(state, responder, lifecycle, sweeper);
    scanner = new KeyScanner(resources, state, responder, sweeper, leaseSweeper);
    leaseReader = new LeaseReader(state, responder, leaseSweeper, missedTimeSweeper);
    polls = new GrantPolls(state, responder, unclaimedGrants, resources.loop);

    claimQueues =
        new ClaimQueues(
            resources,
            state,
            new ClaimEvaluator(
                state, admission, evaluator, responder, jobs, this::expireObservedState));
    state.setEffectListener(this::onEffect);
    lifecycle.setWaiterPresence(polls::isWaiterPresent);
    lifecycle.endLeasesBeforePromotion();
    unclaimedGrants.startWatching();
    queueAdvancer.startAdvancing();
    if (!committed.transactions.isEmpty()) {
      getTransactions();
    }
  }

  public void handleCall(ClientCall call) {
    Operation operation = call.getRequest().operation();
    try {
      if (!call.isValidated()) {
        validateOperation(operation);
      }
    } catch (IllegalArgumentException e) {
      call.sendResult(
          new Result.Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      return;
    }
    if (operation instanceof TransactionStep
        || (operation instanceof Operation.Transaction transaction
            && transaction.crossPartition())) {
      getTransactions().handleCall(call);
    } else if (state.intents.isEmpty() || !getTransactions().offerCall(call)) {
      startCall(call);
    }
  }

  /** See {@link io.tenure.core.state.PartitionState#awaitIntents}. */
  public void awaitIntents(Consumer<Boolean> callback) {
    if (transactions == null) {
      callback.accept(true);
    } else {
      transactions.awaitIntents(callback);
    }
  }

  private Transactions getTransactions() {
    if (transactions == null) {
      transactions =
          new Transactions(
              resources,
              state,
              log,
              admission,
              responder,
              new PartEvaluator(state, lifecycle, sweeper, evaluator, resources.sha256),
              this::startCall);
    }
    return transactions;
  }

  /** Continues with a call that waits for no intent. */
  private void startCall(ClientCall call) {
    Operation operation = call.getRequest().operation();
    if (fenceQueue.offerCall(call)) {
      return;
    }
    Key readKey = operation instanceof Operation.Get get ? new Key(get.key()) : null;
    Row row = readKey == null ? null : loads.findReadyRow(readKey);
    if (readKey != null && row != null) {
      keyReader.readKey(call, readKey, row);
    } else if (loads.isEmpty() && !KeyAccess.readsRows(operation)) {
      evaluateCall(call, List.of(), null);
    } else {
      KeyAccess access = KeyAccess.fromOperation(operation);
      // A get has been found not ready. The queue of loads may hold the predecessor (R22).
      if (readKey == null
          && (loads.isEmpty() || call.getRequest().predecessorSequence() == 0)
          && loads.isReady(access)) {
        evaluateCall(call, access.readKeys(), null);
      } else {
        Responder.Continuation evaluation =
            responder.createContinuation(
                call,
                () -> {
                  call.endStage(ClientCall.Stage.LOAD);
                  evaluateCall(call, access.readKeys(), null);
                });
        loads.addTask(access, evaluation, evaluation::refuseForDamage);
      }
    }
  }

  public boolean hasCurrentGrant(byte[] lockName, long token) {
    return leaseReader.hasCurrentGrant(lockName, token);
  }

  /** Returns the account for the request id of the next record to apply, at {@code index}. */
  public MemoryAccount getAccount(long index) {
    return state.getAccount(index);
  }

  /** See {@link CommittedState#applyRecord}. */
  public RecordBody.@Nullable Call findHoldCause(long index) {
    return state.findHoldCause(index);
  }

  /**
   * Reports an applied record with the earliest TTL deadline that it set, or {@code
   * Long.MAX_VALUE}.
   */
  public void onRecordApplied(long index, long firstDeadlineMicros) {
    if (firstDeadlineMicros != Long.MAX_VALUE) {
      sweeper.addDeadline(firstDeadlineMicros);
    }
    sessionSweeper.scheduleSweep();
    state.completeRecord(index, announcer);
  }

  public List<ClientCall> stopServing() {
    leaseSweeper.stopSweeping();
    missedTimeSweeper.stopSweeping();
    ageSweeper.stopSweeping();
    sessionSweeper.stopSweeping();
    sweeper.stopSweeping();
    unclaimedGrants.stopWatching();
    queueAdvancer.stopAdvancing();
    loads.discardTasks();

    List<ClientCall> unansweredCalls = new ArrayList<>();
    state.discardRecords(unansweredCalls);
    responder.drainCalls(unansweredCalls);
    fenceQueue.drainCalls(unansweredCalls);
    polls.drainCalls(unansweredCalls);
    claimQueues.drainCalls(unansweredCalls);
    if (transactions != null) {
      transactions.stopServing(unansweredCalls);
    }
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

  private void evaluateCall(ClientCall started, List<Key> readKeys, @Nullable Result fenceRefusal) {
    ClientCall call = transactions == null ? started : transactions.takeTurn(started, readKeys);
    if (call == null) {
      return;
    }
    switch (call.getRequest().operation()) {
      case Operation.Transaction transaction when !transaction.isWrite() ->
          evaluateRead(call, transaction, readKeys, fenceRefusal);
      case Operation.CancelWait cancel
          when cancel.keepGrant() && LeaseIds.isUnusedId(cancel.leaseId()) -> {
        claimQueues.endPolls(cancel, call.getPrincipal());
        evaluateWrite(call, readKeys, fenceRefusal);
      }
      case Mutation _,
          Operation.Transaction _,
          Operation.GrantLease _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.CancelWait _ ->
          evaluateWrite(call, readKeys, fenceRefusal);
      case Operation.Get _ ->
          keyReader.readKey(
              call, readKeys.getFirst(), state.committed.rows.getCommittedRow(readKeys.getFirst()));
      case Operation.ShowTraffic _ ->
          throw new IllegalStateException("ShowTraffic belongs to no partition");
      case TransactionStep step ->
          throw new IllegalStateException(step + " is evaluated by its part");
      case Operation.ClaimNext claim -> claimQueues.addCall(call, claim);
      case Operation.Scan scan -> scanner.startScan(call, scan);
      case Operation.ListLocks list -> leaseReader.answerListing(call, list, state.readClock());
      case Operation.AwaitGrant await -> {
        lifecycle.expireObservedLeases(await, readKeys);
        polls.startPoll(call, await);
      }
      case Operation.CheckToken check -> {
        lifecycle.expireObservedLeases(check, readKeys);
        leaseReader.answerCheck(call, check);
      }
      case Operation.ShowLock show -> {
        lifecycle.expireObservedLeases(show, readKeys);
        leaseReader.answerShowLock(call, show);
      }
      case Operation.ShowLease show -> {
        lifecycle.expireObservedLeases(show, readKeys);
        leaseReader.answerShowLease(call, show.leaseId());
      }
    }
  }

  private void evaluateWrite(ClientCall call, List<Key> readKeys, @Nullable Result fenceRefusal) {
    if (!admission.admitCall(call)) {
      return;
    }
    leaseSweeper.sweepIfDue();
    expireObservedState(call.getRequest().operation(), readKeys);
    state.setCaller(call.getCaller());
    Result refusal = fenceRefusal != null ? fenceRefusal : announcer.findReplacementRefusal(call);
    Result result =
        refusal != null ? refusal : evaluator.evaluateWrite(call.getRequest().operation(), call);
    if (state.hasEffects()) {
      state.appendCallRecord(call, result);
    } else {
      admission.finishWithoutEffects(call, result);
    }
  }

  private void evaluateRead(
      ClientCall call,
      Operation.Transaction transaction,
      List<Key> readKeys,
      @Nullable Result fenceRefusal) {
    expireObservedState(transaction, readKeys);
    Result result =
        fenceRefusal != null ? fenceRefusal : evaluator.evaluateWrite(transaction, call);
    responder.sendObservedResult(
        call, new TransactionReader(state).getObservedIndex(transaction), result);
  }

  private void expireObservedState(Operation operation, List<Key> readKeys) {
    lifecycle.expireObservedLeases(operation, readKeys);
    sweeper.expireDueKeys(readKeys);
  }

  private boolean isJob(byte[] key) {
    return claimQueues.isJob(key);
  }

  private void onEffect(Effect effect) {
    claimQueues.onEffect(effect);
    if (transactions != null && effect instanceof Effect.KeyRemoval) {
      transactions.onKeyRemoved(effect.key());
    }
    if (effect instanceof Effect.LockChange change) {
      polls.onLockChanged(change);
      queueAdvancer.checkQueue(change.key());
    } else if (effect instanceof Effect.LeaseChange change
        && change.kind() == EffectKind.LEASE_GRANT) {
      leaseSweeper.addDeadline(change.deadlineMicros());
    }
  }
}
