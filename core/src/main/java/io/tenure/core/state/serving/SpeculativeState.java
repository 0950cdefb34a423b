package io.tenure.core.state.serving;

import io.tenure.core.admission.Caller;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.LeaseTable;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.Slots;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A primary's committed state plus its uncommitted records. Evaluation reads it, adds effects to it
 * and appends them as a record.
 */
final class SpeculativeState {
  /** An uncommitted record, with the call that it answers, if any. */
  static final class PendingRecord extends EntryMap.Entry<PendingRecord> {
    final LogRecord record;
    final long index;

    /** Null for an expiry. */
    final RecordBody.@Nullable Call cause;

    /** Null if no attempt waits for this record. */
    final @Nullable ClientCall call;

    final Result result;

    /** Whether {@link #pendingByRequestId} has this record. */
    boolean indexed;

    /** Whether the record has only a {@link #cause} and effects on leases and locks. */
    boolean changesOnlyHolds;

    PendingRecord(
        LogRecord record,
        RecordBody.@Nullable Call cause,
        @Nullable ClientCall call,
        Result result,
        int requestIdHash) {
      super(requestIdHash);
      this.record = record;
      this.index = record.getIndex();
      this.cause = cause;
      this.call = call;
      this.result = result;
    }

    private boolean hasRequestId(Request request) {
      return cause != null
          && cause.clientId() == request.clientId()
          && (request.hasIdempotencyKey() || cause.sequence() == request.sequence());
    }
  }

  private record CommitTask(long index, Runnable action) {}

  /** About as many as a CPU has cache misses in flight. */
  private static final int PREFETCHED_RECORD_COUNT = 16;

  /** Reflects every effect added so far, including those of the record being built. */
  final LeaseTable leases;

  final CommittedState committed;
  final IntentLocks intents;
  private final PrimaryLog log;
  private final ArrayDeque<PendingRecord> pendingRecords = new ArrayDeque<>(0);

  /** An ordered write enters only when a sequence of its client repeats. */
  private final EntryMap<PendingRecord> pendingByRequestId;

  /** By client id, the sequence of the last ordered write among the uncommitted records. */
  private final Long2LongHashMap pendingOrderedSequences =
      new Long2LongHashMap(/* missingValue= */ 0);

  private final EventLoop loop;
  private final MemoryAccount replicaAccount;
  private final ArrayDeque<CommitTask> commitTasks = new ArrayDeque<>(0);

  /** Charged for the leases, locks and attachments that effects add. */
  private MemoryAccount account;

  private long addedEffectCount;
  private boolean discarded;
  private final List<Effect> effects = new ArrayList<>();
  private Consumer<Effect> effectListener = _ -> {};
  private @Nullable TransactionEntry transactionEntry;
  private long timeMicros;
  private List<ProvenTime> provenTimes = List.of();
  private long lastLeaseChangeIndex;
  private long fencedIndex;
  private int queuedFencedWriteCount;
  private long pendingReadBytes;

  /** Every call's record up to this index is in {@link #pendingByRequestId}. */
  private long lastIndexedIndex;

  private long lastPrefetchedIndex;

  /** Keeps the compiler from removing the loads of {@link #prefetchRecords}. */
  long prefetchedSum;

  SpeculativeState(StateResources resources, CommittedState committed, PrimaryLog log) {
    this.loop = resources.loop;
    this.replicaAccount = resources.replicaAccount;
    this.account = replicaAccount;
    this.pendingByRequestId = new EntryMap<>(resources.cache.hashSeed);
    this.committed = committed;
    this.log = log;
    this.leases = committed.leases;
    this.intents = new IntentLocks(loop, resources.counters);
  }

  /**
   * Sets the listener that gets each effect after its record is appended. It must not add effects.
   */
  void setEffectListener(Consumer<Effect> effectListener) {
    this.effectListener = effectListener;
  }

  /** Reads the partition clock. Evaluation and records use this reading until the next one. */
  long readClock() {
    timeMicros = log.getTimeMicros();
    return timeMicros;
  }

  long getTimeMicros() {
    return timeMicros;
  }

  /** Returns the time by which the TTL of {@code row} is judged, as of the last clock reading. */
  long getTtlTimeMicros(Row row) {
    return timeMicros + readLeads().getLeadMicros(row);
  }

  /** Returns the index that a put stores if it keeps the deadline of {@code row}, or 0. */
  long getKeptDeadlineIndex(Row row) {
    return row.deadlineMicros() != 0 && log.getAgesIndex() != 0 ? row.getDeadlineIndex() : 0;
  }

  ProvenTime.Leads readLeads() {
    // The node's clock is read first, so that no lead is overstated.
    return provenTimes.isEmpty()
        ? ProvenTime.Leads.NONE
        : new ProvenTime.Leads(provenTimes, loop.getNanos() / 1000 - log.getTimeMicros() - 1);
  }

  void setProvenTimes(List<ProvenTime> provenTimes) {
    this.provenTimes = List.copyOf(provenTimes);
  }

  long getLastIndex() {
    return log.getLastIndex();
  }

  /** Returns the index of the record being built. */
  long getNextIndex() {
    return log.getLastIndex() + 1;
  }

  /** Returns an index at which leases and locks, apart from attached keys, were as they are now. */
  long getLeaseIndex() {
    return Math.max(lastLeaseChangeIndex, committed.header.appliedIndex);
  }

  int getPartition(byte[] name) {
    return Slots.getPartition(name, log.getPartitionCount());
  }

  /** Returns whether the lock {@code name} belongs to another partition. */
  boolean isRemoteLock(byte[] name) {
    return getPartition(name) != committed.keyspace.partition();
  }

  /** Notes that a write with a fence in another partition has been evaluated. */
  void markFencedWrite() {
    fencedIndex = log.getLastIndex();
  }

  /** Counts a write with a fence in another partition that enters (1) or leaves (-1) its queue. */
  void countQueuedFencedWrite(int delta) {
    queuedFencedWriteCount += delta;
  }

  /**
   * Returns whether a write with a fence in another partition may be queued or uncommitted. The
   * next grant waits neither for it nor for the records that precede it, so reads must (R18).
   */
  boolean hasUncommittedFencedWrite() {
    return queuedFencedWriteCount > 0 || fencedIndex > committed.header.appliedIndex;
  }

  /** Returns the row of a loaded key after all appended records. */
  Row getLatestRow(Key key) {
    return committed.rows.getLatestRow(key);
  }

  /**
   * Like {@link #getLatestRow} without a copy, so the value is valid only until the next change.
   */
  Row viewLatestRow(Key key) {
    return committed.rows.viewLatestRow(key);
  }

  /** For an idempotency key, the record may have another sequence, and so other content. */
  @Nullable PendingRecord findPendingRecord(Request request) {
    if (request.sequence() <= pendingOrderedSequences.get(request.clientId())) {
      indexAllRecords();
    }
    if (pendingByRequestId.getSize() == 0) {
      return null;
    }
    int hash = hashRequestId(request, request.sequence());
    PendingRecord pending = pendingByRequestId.findFirst(hash);
    while (pending != null && (pending.hash != hash || !pending.hasRequestId(request))) {
      pending = pending.next;
    }
    return pending;
  }

  private void indexAllRecords() {
    for (PendingRecord pending : pendingRecords.reversed()) {
      if (pending.index <= lastIndexedIndex) {
        break;
      }
      if (pending.cause != null && !pending.indexed) {
        indexRecord(pending);
      }
    }
    lastIndexedIndex = log.getLastIndex();
  }

  private void indexRecord(PendingRecord pending) {
    pending.indexed = true;
    pendingByRequestId.addEntry(pending);
  }

  private int hashRequestId(Request request, long sequence) {
    return pendingByRequestId.computeHash(
        request.clientId(), request.hasIdempotencyKey() ? 0 : sequence);
  }

  /** Returns the highest sequence of the client's ordered writes with uncommitted records, or 0. */
  long getPendingOrderedSequence(long clientId) {
    return pendingOrderedSequences.get(clientId);
  }

  /** Returns the size of the rows that the results of the uncommitted records hold. */
  long getPendingReadBytes() {
    return pendingReadBytes;
  }

  /** Charges {@code caller} for the effects of the next record. */
  void setCaller(Caller caller) {
    account = caller.retained();
  }

  /** Returns the account for the request id of the oldest uncommitted record, at {@code index}. */
  MemoryAccount getAccount(long index) {
    if (index > lastPrefetchedIndex && pendingRecords.size() >= PREFETCHED_RECORD_COUNT) {
      prefetchRecords();
    }
    PendingRecord pending = pendingRecords.peek();
    return pending != null && pending.call != null && pending.index == index
        ? pending.call.getCaller().retained()
        : replicaAccount;
  }

  /**
   * Returns the cause of the oldest uncommitted record, at {@code index}, if it changes only holds.
   */
  RecordBody.@Nullable Call findHoldCause(long index) {
    PendingRecord pending = pendingRecords.peek();
    return pending != null && pending.index == index && pending.changesOnlyHolds
        ? pending.cause
        : null;
  }

  /**
   * Under load, a call's objects have left the CPU's cache when its record commits. In this short
   * loop the misses of several calls overlap.
   */
  private void prefetchRecords() {
    Iterator<PendingRecord> records = pendingRecords.iterator();
    long sum = 0;
    for (int count = 0; count < PREFETCHED_RECORD_COUNT; count++) {
      PendingRecord pending = records.next();
      lastPrefetchedIndex = pending.index;
      if (pending.call != null) {
        Request request = pending.call.getRequest();
        sum +=
            request.sequence()
                + (pending.cause == null ? 0 : pending.cause.sequence())
                + (request.operation() instanceof Mutation.Put ? 1 : 0)
                + (pending.result instanceof Result.Written ? 1 : 0);
      }
    }
    prefetchedSum += sum + leases.prefetchChanges(lastPrefetchedIndex);
  }

  void addEffect(Effect effect) {
    effects.add(effect);
    addedEffectCount++;
    leases.applyEffect(effect, getNextIndex(), account);
  }

  /** Adds {@code entry} to the record being built. */
  void setTransactionEntry(TransactionEntry entry) {
    transactionEntry = entry;
  }

  /** Returns the put or removal of {@code key} in the record being built. */
  @Nullable Effect findKeyEffect(Key key) {
    return effects.stream()
        .filter(effect -> Row.isKeyEffect(effect.kind()) && Arrays.equals(effect.key(), key.bytes))
        .findFirst()
        .orElse(null);
  }

  long getAddedEffectCount() {
    return addedEffectCount;
  }

  /**
   * Runs {@code action} once the records appended so far are applied, unless serving stops first.
   * It may run during this call.
   */
  void runAfterCommit(Runnable action) {
    if (pendingRecords.isEmpty()) {
      action.run();
    } else {
      commitTasks.add(new CommitTask(pendingRecords.getLast().record.getIndex(), action));
    }
  }

  boolean hasEffects() {
    return !effects.isEmpty();
  }

  /** Appends the added effects. {@code call} gets {@code result} when the record is applied. */
  void appendCallRecord(ClientCall call, Result result) {
    appendRequestRecord(call.getRequest(), call.getRequest().getIdSequence(), call, result);
  }

  /**
   * Appends a record without effects that holds the result of the predecessor of {@code request}.
   */
  void appendPredecessorRecord(Request request, Result result) {
    readClock();
    appendRequestRecord(request, request.predecessorSequence(), null, result);
  }

  private void appendRequestRecord(
      Request request, long sequence, @Nullable ClientCall call, Result result) {
    boolean isDefaultResult =
        result instanceof Result.Written written
            && written.index() != 0
            && written.deletedCount() == 0
            && written.counters().isEmpty()
            && written.readRows().isEmpty()
            && !written.revoked();
    RecordBody.Call cause =
        new RecordBody.Call(
            request.clientId(),
            sequence,
            request.firstIncompleteSequence(),
            isDefaultResult
                ? null
                : result instanceof Result.Claimed claimed ? claimed.grant() : result,
            request.isOrdered(),
            TimeUnit.NANOSECONDS.toMillis(loop.getNanos()));
    // Decoding the record would yield an equal result only in these forms.
    boolean changesOnlyHolds =
        transactionEntry == null
            && (isDefaultResult
                || (result instanceof Result.LockGranted grant && grant.remainingMillis() == 0))
            && !hasKeyEffect();
    PendingRecord pending =
        new PendingRecord(
            appendRecord(cause, call == null ? "" : call.getPrincipal()),
            cause,
            call,
            result,
            hashRequestId(request, sequence));
    pending.changesOnlyHolds = changesOnlyHolds;
    pendingRecords.add(pending);
    pendingReadBytes += result instanceof Result.Written written ? written.estimateReadBytes() : 0;
    if (cause.ordered()) {
      pendingOrderedSequences.put(cause.clientId(), sequence);
    } else {
      indexRecord(pending);
    }
  }

  private boolean hasKeyEffect() {
    for (int i = 0; i < effects.size(); i++) {
      if (Row.isKeyEffect(effects.get(i).kind())) {
        return true;
      }
    }
    return false;
  }

  /** Appends the added effects with the cause {@link RecordBody.Expiry}. */
  void appendExpiryRecord(long sweptMicros) {
    addRecordWithoutCall(appendRecord(new RecordBody.Expiry(sweptMicros), ""));
  }

  /** Appends effects that a call of {@code principal} has caused, but that are not its result. */
  void appendPrimaryRecord(String principal) {
    addRecordWithoutCall(appendRecord(new RecordBody.Expiry(0), principal));
  }

  private void addRecordWithoutCall(LogRecord record) {
    pendingRecords.add(
        new PendingRecord(record, null, null, new Result.Written(record.getIndex(), 0), 0));
  }

  /**
   * Answers the call whose record has {@code index}. Replication appends records of its own, which
   * have none.
   */
  void completeRecord(long index, HoldAnnouncer announcer) {
    PendingRecord pending = pendingRecords.peek();
    if (pending != null && pending.index == index) {
      pendingRecords.remove();
      RecordBody.Call cause = pending.cause;
      if (pending.indexed) {
        pendingByRequestId.removeEntry(pending);
      }
      if (cause != null) {
        pendingReadBytes -=
            pending.result instanceof Result.Written written ? written.estimateReadBytes() : 0;
        if (pendingOrderedSequences.get(cause.clientId()) == cause.sequence()) {
          pendingOrderedSequences.remove(cause.clientId());
        }
      }
      if (pending.call != null) {
        pending.call.sendResult(announcer.completeRecordedResult(pending.call, pending.result));
      }
    }
    while (!commitTasks.isEmpty() && commitTasks.element().index <= index) {
      Runnable action = commitTasks.remove().action;
      // It may append, which the log does not expect while it applies records.
      loop.defer(
          () -> {
            if (!discarded) {
              action.run();
            }
          });
    }
  }

  /**
   * Removes the uncommitted rows from the cache, and adds the calls of uncommitted records to
   * {@code unansweredCalls}.
   */
  void discardRecords(List<ClientCall> unansweredCalls) {
    discarded = true;
    for (PendingRecord pending : pendingRecords) {
      if (pending.call != null) {
        unansweredCalls.add(pending.call);
      }
      for (EffectReader reader = RecordBody.openEffects(pending.record); reader.readNext(); ) {
        if (Row.isKeyEffect(reader.getKind())) {
          committed.rows.clearUncommittedRow(new Key(reader.copyKey()));
        }
      }
    }
  }

  private LogRecord appendRecord(RecordBody.Cause cause, String principal) {
    ByteWriter writer = log.beginRecord(timeMicros, principal);
    if (transactionEntry != null) {
      transactionEntry.encodeBlock(writer);
      transactionEntry = null;
    }
    cause.encode(writer);
    int sizeBeforeEffects = writer.getSize();
    for (int i = 0; i < effects.size(); i++) {
      effects.get(i).encode(writer);
    }
    int effectBytes = writer.getSize() - sizeBeforeEffects;
    LogRecord record = log.appendRecord();
    record.setEffectBytes(effectBytes);
    EffectReader reader = null;
    int readCount = 0;
    for (int i = 0; i < effects.size(); i++) {
      if (Row.isKeyEffect(effects.get(i).kind())) {
        reader = reader == null ? RecordBody.openEffects(record) : reader;
        for (; readCount <= i; readCount++) {
          reader.readNext();
        }
        committed.rows.setUncommittedRow(
            new Key(effects.get(i).key()), Row.fromEffect(reader, record.getIndex()));
      } else {
        lastLeaseChangeIndex = record.getIndex();
      }
      effectListener.accept(effects.get(i));
    }
    effects.clear();
    account = replicaAccount;
    return record;
  }
}
