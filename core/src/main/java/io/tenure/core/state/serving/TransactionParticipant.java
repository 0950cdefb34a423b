package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.admission.Caller;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.transactions.TransactionTable;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.runtime.Invariants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A primary's side as a participant: it prepares parts (T2), reads them (T9) and resolves intents
 * (T4).
 */
final class TransactionParticipant {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Result KEYS_LOCKED =
      new Result.Failure(
          ErrorCode.UNAVAILABLE,
          "another transaction has locked a key",
          TransactionStep.KEYS_LOCKED,
          0);
  private static final Result ATTEMPT_ENDED =
      new Result.Failure(ErrorCode.UNAVAILABLE, "an attempt of the transaction was interrupted");

  /** An appended intent, until its resolution has committed. */
  private static final class PreparedPart {
    final TransactionEntry.Intent intent;
    final long prepareIndex;
    final IntentLocks.Lock lock;
    final long startNanos;

    /** The home's commits, which are acknowledged at the end. */
    final List<ClientCall> commitCalls = new ArrayList<>(1);

    boolean querying;
    boolean resolving;

    PreparedPart(
        TransactionEntry.Intent intent, long prepareIndex, IntentLocks.Lock lock, long startNanos) {
      this.intent = intent;
      this.prepareIndex = prepareIndex;
      this.lock = lock;
      this.startNanos = startNanos;
    }
  }

  private final StateResources resources;
  private final SpeculativeState state;
  private final PrimaryLog log;
  private final Responder responder;
  private final PartEvaluator evaluator;
  private final IntentGate gate;
  private final ReadLocks readLocks;
  private final int partition;

  /** The prepares that have not been evaluated. */
  private final Map<AttemptId, ClientCall> preparesByAttempt = new HashMap<>();

  private final Map<AttemptId, PreparedPart> partsByAttempt = new LinkedHashMap<>();

  /** No key was removed after this index. It starts at the last one, whatever that removed (T9). */
  private long lastRemovalIndex;

  private boolean queriesScheduled;

  TransactionParticipant(
      StateResources resources,
      SpeculativeState state,
      PrimaryLog log,
      Responder responder,
      PartEvaluator evaluator,
      IntentGate gate) {
    this.resources = resources;
    this.state = state;
    this.log = log;
    this.responder = responder;
    this.evaluator = evaluator;
    this.gate = gate;
    this.readLocks = new ReadLocks(resources.loop, state.intents);
    this.partition = state.committed.keyspace.partition();
    this.lastRemovalIndex = state.getLastIndex();
  }

  /** Takes over an intent that an earlier primary has logged at {@code prepareIndex}. */
  void restoreIntent(long prepareIndex, TransactionEntry.Intent intent) {
    IntentLocks.Lock lock =
        new IntentLocks.Lock(IntentLocks.listModes(intent.sharedKeys(), intent.mutations()));
    Invariants.checkInvariant(
        state.intents.acquireLock(lock, _ -> {}),
        "partition %d has conflicting intents",
        partition);
    addPart(intent, prepareIndex, lock);
  }

  void onKeyRemoved(byte[] key) {
    lastRemovalIndex = state.getLastIndex();
    readLocks.onKeyRemoved(key, lastRemovalIndex);
  }

  void handlePrepare(ClientCall original, TransactionStep.Prepare prepare) {
    if (partsByAttempt.containsKey(prepare.attempt())
        || preparesByAttempt.containsKey(prepare.attempt())) {
      original.sendResult(ATTEMPT_ENDED); // A duplicate would wait for its own intent.
    } else if (!prepare.mayWait()
        && state.intents.wouldWait(IntentLocks.listModes(prepare.part()))) {
      original.sendResult(KEYS_LOCKED);
    } else {
      IntentGate.TrackedCall call =
          gate.new TrackedCall(original, replacePutsByDeletes(prepare.part())) {
            @Override
            void onAnswered() {
              preparesByAttempt.remove(prepare.attempt(), this);
            }
          };
      preparesByAttempt.put(prepare.attempt(), call);
      gate.startPart(call, (lock, readKeys) -> preparePart(call, prepare, lock, readKeys));
    }
  }

  void handleRead(ClientCall original, TransactionStep.Read read) {
    AttemptId owner = read.lockOwner();
    if (owner != null && !read.returnsValues() && tryResumeRead(original, read, owner)) {
      return;
    }
    IntentGate.TrackedCall call = gate.new TrackedCall(original, read.part());
    gate.startPart(
        call,
        (lock, readKeys) -> {
          if (owner != null && read.returnsValues()) {
            readLocks.keepLock(owner, lock, lastRemovalIndex);
          } else {
            state.intents.releaseLock(lock);
          }
          readPart(call, read, readKeys, () -> lastRemovalIndex);
        });
  }

  /** A second round uses the first one's lock, for which the calls ahead of it may be waiting. */
  private boolean tryResumeRead(ClientCall original, TransactionStep.Read read, AttemptId owner) {
    ReadLocks.ReadLock kept = readLocks.resumeLock(owner);
    if (kept == null) {
      return false;
    }
    IntentGate.TrackedCall call =
        gate.new TrackedCall(original, read.part()) {
          @Override
          void onAnswered() {
            readLocks.forgetLock(owner);
          }
        };
    gate.resumePart(
        call,
        kept.lock,
        (lock, readKeys) -> {
          state.intents.releaseLock(lock);
          readPart(call, read, readKeys, () -> kept.lastRemovalIndex);
        });
    return true;
  }

  void handleCommit(ClientCall original, TransactionStep.Commit commit) {
    ClientCall call = gate.new TrackedCall(original, commit);
    PreparedPart part = partsByAttempt.get(commit.attempt());
    if (part != null && part.prepareIndex == commit.prepareIndex()) {
      part.commitCalls.add(call);
      resolvePart(part, commit.decisionIndex());
    } else {
      long index = state.committed.header.appliedIndex;
      responder.sendObservedResult(call, index, new Result.Written(index, 0));
    }
  }

  void handleAbort(ClientCall call, TransactionStep.Abort abort) {
    readLocks.releaseLock(abort.attempt());
    ClientCall prepare = preparesByAttempt.get(abort.attempt());
    if (prepare != null) {
      prepare.sendResult(ATTEMPT_ENDED);
    }
    PreparedPart part = partsByAttempt.get(abort.attempt());
    if (part != null) {
      resolvePart(part, /* decisionIndex= */ 0);
    }
    call.sendResult(new Result.Written(0, 0));
  }

  /**
   * Returns an operation that locks the keys of {@code part} and loads all of their rows. A put
   * needs no row, but its intent must know of a TTL: the key must not expire after the decision.
   */
  private static Operation.Transaction replacePutsByDeletes(Operation.Transaction part) {
    return part.withMutations(
        part.mutations().stream()
            .map(
                mutation ->
                    mutation instanceof Mutation.Put put
                        ? new Mutation.Delete(put.key())
                        : mutation)
            .toList());
  }

  private void preparePart(
      ClientCall call, TransactionStep.Prepare prepare, IntentLocks.Lock lock, List<Key> readKeys) {
    preparesByAttempt.remove(prepare.attempt());
    evaluator.expireObservedState(prepare.part(), readKeys);
    TransactionEntry.Intent intent =
        evaluator.createIntent(
            prepare.attempt(),
            prepare.changedPartitions(),
            prepare.principal(),
            prepare.part(),
            readKeys);
    Result result = checkCapacity(call, intent);
    result = result != null ? result : evaluator.checkLeases(prepare.part());
    result = result != null ? result : evaluator.predictResult(prepare.part(), call);
    if (!(result instanceof Result.Written written)) {
      state.intents.releaseLock(lock);
      responder.sendObservedResult(call, state.getLastIndex(), result);
      return;
    }
    long prepareIndex = state.getNextIndex();
    state.setTransactionEntry(intent);
    state.appendPrimaryRecord(prepare.principal());
    addPart(intent, prepareIndex, lock);
    Result vote =
        new Result.Written(
            prepareIndex,
            written.deletedCount(),
            /* revoked= */ false,
            written.counters(),
            0,
            written.readRows());
    state.runAfterCommit(() -> call.sendResult(vote));
  }

  /** Only a prepare can be refused. Its resolution uses the reserves, as a delete does. */
  private @Nullable Result checkCapacity(ClientCall call, TransactionEntry.Intent intent) {
    ErrorCode code = log.checkAdmission();
    if (code == ErrorCode.OVERLOADED) {
      return new Result.Failure(
          code,
          "the node of partition %d has too many uncommitted or unwritten changes"
              .formatted(partition));
    }
    if (code == ErrorCode.DISK_FULL
        && intent.mutations().stream()
            .anyMatch(
                mutation ->
                    mutation instanceof Mutation.Put || mutation instanceof Mutation.Increment)) {
      return new Result.Failure(
          code,
          "the disk of partition %d is nearly full; puts are refused until space is freed"
              .formatted(partition));
    }
    MemoryAccount account = call.getCaller().retained();
    return account.canCharge(
            state.committed.transactions.getByteCount() + TransactionTable.estimateBytes(intent))
        ? null
        : account.createRefusal("the intents of partition " + partition);
  }

  /** Calls {@code removalIndex} after it has expired the due keys. */
  private void readPart(
      ClientCall call, TransactionStep.Read read, List<Key> readKeys, LongSupplier removalIndex) {
    evaluator.expireObservedState(read.part(), readKeys);
    Result result = evaluator.predictResult(read.part(), call);
    long index = state.getLastIndex();
    if (result instanceof Result.Written written) {
      List<Long> stamps = new ArrayList<>(List.of(removalIndex.getAsLong()));
      readKeys.forEach(key -> stamps.add(state.getLatestRow(key).getVersion()));
      // A removal is compared with the index of the read, which a failover must not give to another
      // record.
      index =
          stamps.lastIndexOf(0L) > 0
              ? index
              : new TransactionReader(state).getObservedIndex(read.part());
      result =
          new Result.Written(
              index,
              0,
              /* revoked= */ false,
              stamps,
              0,
              read.returnsValues() ? written.readRows() : List.of());
    }
    responder.sendObservedResult(call, index, result);
  }

  private void addPart(TransactionEntry.Intent intent, long prepareIndex, IntentLocks.Lock lock) {
    state.intents.startIntent(
        lock, intent.attempt().homePartition(), intent.ttlKeys(), intent.firstDeadlineMicros());
    partsByAttempt.put(
        intent.attempt(), new PreparedPart(intent, prepareIndex, lock, resources.loop.getNanos()));
    scheduleQueries();
  }

  private void scheduleQueries() {
    if (!queriesScheduled && !partsByAttempt.isEmpty()) {
      queriesScheduled = true;
      resources.loop.schedule(QUERY_INTERVAL_NANOS, this::queryHomes);
    }
  }

  private void queryHomes() {
    if (responder.isStopped()) {
      return;
    }
    for (PreparedPart part : partsByAttempt.values()) {
      if (!part.querying
          && !part.resolving
          && resources.loop.getNanos() - part.startNanos >= QUERY_INTERVAL_NANOS) {
        queryHome(part);
      }
    }
    queriesScheduled = false;
    scheduleQueries();
  }

  private void queryHome(PreparedPart part) {
    AttemptId attempt = part.intent.attempt();
    part.querying = true;
    resources
        .getStepSender()
        .sendStep(
            attempt.homePartition(),
            new TransactionStep.Query(attempt, new RecordId(partition, part.prepareIndex)),
            answer -> {
              part.querying = false;
              if (answer instanceof Result.Written outcome && !responder.isStopped()) {
                resolvePart(part, outcome.index());
              }
            });
  }

  /** Applies the intent, or drops it if {@code decisionIndex} is 0. */
  private void resolvePart(PreparedPart part, long decisionIndex) {
    if (part.resolving) {
      return;
    }
    part.resolving = true;
    if (decisionIndex == 0) {
      resources.counters.increment(Counters.Event.INTENTS_ABORTED);
      state.readClock();
      appendResolution(part, new TransactionEntry.Abort(part.prepareIndex));
      return;
    }
    Operation.Transaction write = new Operation.Transaction(List.of(), part.intent.mutations());
    // After damage this primary hands over, and the next one resolves the intent.
    Runnable load =
        () -> evaluator.loadRows(write, () -> commitPart(part, write, decisionIndex), () -> {});
    if (FenceQueue.setsTtl(write) && !log.tryConfirmTime(ClockRange.NONE)) {
      log.awaitConfirmedTime(ClockRange.NONE, load);
    } else {
      load.run();
    }
  }

  private void commitPart(PreparedPart part, Operation.Transaction write, long decisionIndex) {
    TransactionEntry.Intent intent = part.intent;
    state.readClock();
    evaluator.applyMutations(
        intent.mutations(),
        new ResolutionCall(
            write,
            new Caller(intent.principal(), 0, resources.replicaAccount, resources.replicaAccount)));
    appendResolution(
        part,
        new TransactionEntry.Commit(
            part.prepareIndex,
            new RecordId(intent.attempt().homePartition(), decisionIndex),
            intent.changedPartitions()));
  }

  private void appendResolution(PreparedPart part, TransactionEntry resolution) {
    Result acknowledgement = new Result.Written(state.getNextIndex(), 0);
    state.setTransactionEntry(resolution);
    state.appendPrimaryRecord(part.intent.principal());
    state.intents.releaseLock(part.lock);
    state.runAfterCommit(
        () -> {
          partsByAttempt.remove(part.intent.attempt());
          evaluator.endIntent(part.lock);
          part.commitCalls.forEach(call -> call.sendResult(acknowledgement));
        });
  }

  /** The write that applies an intent. Nobody waits for its result. */
  private record ResolutionCall(Operation.Transaction write, Caller caller) implements ClientCall {
    @Override
    public Request getRequest() {
      return new Request(0, 0, 0, /* attempt= */ 1, 0, 0, Long.MAX_VALUE, write);
    }

    @Override
    public Caller getCaller() {
      return caller;
    }

    @Override
    public boolean isExpired() {
      return false;
    }

    @Override
    public void sendResult(Result result) {}
  }
}
