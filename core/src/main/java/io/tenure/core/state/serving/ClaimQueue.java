package io.tenure.core.state.serving;

import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.ScanQueue;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches the claims of one prefix, in arrival order, with its claimable keys, in key order.
 *
 * <p>Every claimable key below {@link #unreadKey} is a candidate. Effects maintain that, so a claim
 * passes over no finished, locked or delayed key, and the store is read only when no candidate is
 * left.
 */
final class ClaimQueue {
  /** The most heap that a queue takes without its candidates. */
  static final int OVERHEAD_BYTES = 512 + 2 * Limits.MAX_KEY_BYTES;

  private static final int CANDIDATE_BYTES = 80;
  private static final int MIN_CANDIDATE_LIMIT = 1024;

  /**
   * Reading past delayed jobs is the only cost that grows with a queue. So for this many of them,
   * the queue may have one more candidate, and for 512 times as many it survives one more idle
   * check.
   */
  private static final int DELAYED_JOBS_PER_CANDIDATE = 16;

  private static final int DELAYED_JOBS_PER_IDLE_CHECK = 512 * DELAYED_JOBS_PER_CANDIDATE;
  private static final int MAX_COUNTED_DELAYED_JOBS = 1 << 20;

  /** Limits how long one turn occupies the event loop. */
  private static final int MAX_TURN_STEPS = 64;

  private final StateResources resources;
  private final SpeculativeState state;
  private final ClaimEvaluator evaluator;
  private final Key prefix;

  /** The first caller, who is charged for this queue's memory and reads. */
  private final Caller owner;

  private final NavigableSet<Key> candidates = new TreeSet<>();

  private final DelayEnds delayEnds;

  /** The unanswered calls in arrival order, each with the timer of its wait, if any. */
  private final SequencedMap<ClientCall, Optional<ScheduledTask>> calls = new LinkedHashMap<>();

  /** The calls that wait no longer. */
  private final SequencedSet<ClientCall> dueCalls = new LinkedHashSet<>();

  /** Null if the candidates cover the whole prefix. */
  private @Nullable Key unreadKey;

  /** Whether a turn is scheduled or running, or waits for a read. */
  private boolean busy;

  private int idleCheckCount;

  /**
   * The delayed jobs that pages and effects have shown, up to {@link #MAX_COUNTED_DELAYED_JOBS}.
   */
  private int delayedJobCount;

  private boolean closed;

  ClaimQueue(
      StateResources resources,
      SpeculativeState state,
      ClaimEvaluator evaluator,
      Key prefix,
      Caller owner) {
    this.resources = resources;
    this.state = state;
    this.evaluator = evaluator;
    this.prefix = prefix;
    this.owner = owner;
    this.unreadKey = prefix;
    this.delayEnds = new DelayEnds(owner.retained());
    owner.retained().charge(OVERHEAD_BYTES);
  }

  void addCall(ClientCall call, long waitMillis) {
    idleCheckCount = 0;
    if (waitMillis == 0) {
      calls.put(call, Optional.empty());
      dueCalls.add(call);
    } else {
      calls.put(
          call,
          Optional.of(
              resources.loop.schedule(
                  TimeUnit.MILLISECONDS.toNanos(waitMillis),
                  () -> {
                    dueCalls.add(call);
                    scheduleTurn();
                  })));
    }
    scheduleTurn();
  }

  /** Answers the calls that match {@code filter} without a key. */
  void endCalls(Predicate<ClientCall> filter) {
    calls.keySet().stream().filter(filter).toList().forEach(this::endCall);
  }

  private void endCall(ClientCall call) {
    if (evaluator.admitCall(removeCall(call))) {
      evaluator.claimNothing(call);
    }
  }

  /** Reports that {@code key} may have become claimable. */
  void offerKey(Key key) {
    Row latest = state.committed.rows.findUncommittedRow(key);
    if ((unreadKey == null || key.compareTo(unreadKey) < 0)
        && (latest == null || latest.isPresent())
        && state.leases.findGrant(key.bytes) == null
        && candidates.add(key)) {
      owner.retained().charge(CANDIDATE_BYTES + (long) key.bytes.length);
      if (candidates.size()
          > (owner.retained().canCharge(CANDIDATE_BYTES) ? getCandidateLimit() : 1)) {
        dropKeysFrom(candidates.last());
      }
      scheduleTurn();
    }
  }

  void removeKey(Key key) {
    if (candidates.remove(key)) {
      owner.retained().release(CANDIDATE_BYTES + (long) key.bytes.length);
    }
  }

  /** Notes that {@code key} has been delayed until {@code deadlineMicros}. */
  void delayKey(Key key, long deadlineMicros) {
    removeKey(key);
    countDelayedJobs(1);
    delayEnds.addJob(key, deadlineMicros);
  }

  void endDelay(Key key) {
    delayEnds.removeJob(key);
    offerKey(key);
  }

  /** Counts an idle check, and returns whether the queue is still worth its memory. */
  boolean pollUsage() {
    idleCheckCount = calls.isEmpty() ? idleCheckCount + 1 : 1;
    return idleCheckCount <= 1 + delayedJobCount / DELAYED_JOBS_PER_IDLE_CHECK;
  }

  private int getCandidateLimit() {
    return MIN_CANDIDATE_LIMIT + delayedJobCount / DELAYED_JOBS_PER_CANDIDATE;
  }

  private void countDelayedJobs(long count) {
    delayedJobCount = (int) Math.min(MAX_COUNTED_DELAYED_JOBS, delayedJobCount + count);
  }

  /** Releases the memory, and returns the unanswered calls. */
  List<ClientCall> closeQueue() {
    closed = true;
    dropKeysFrom(prefix);
    delayEnds.removeDueJobs(Long.MAX_VALUE, _ -> {});
    owner.retained().release(OVERHEAD_BYTES);
    List<ClientCall> unansweredCalls = List.copyOf(calls.keySet());
    unansweredCalls.forEach(this::removeCall);
    return unansweredCalls;
  }

  private void dropKeysFrom(Key firstKey) {
    if (unreadKey == null || firstKey.compareTo(unreadKey) < 0) {
      unreadKey = firstKey;
      List.copyOf(candidates.tailSet(firstKey)).forEach(this::removeKey);
    }
  }

  private ClientCall removeCall(ClientCall call) {
    Objects.requireNonNull(calls.remove(call)).ifPresent(ScheduledTask::cancel);
    dueCalls.remove(call);
    return call;
  }

  /** Defers the turn, because it appends records, and an effect is reported during an append. */
  private void scheduleTurn() {
    if (!busy && !calls.isEmpty()) {
      busy = true;
      resources.loop.defer(this::runTurn);
    }
  }

  private void runTurn() {
    LoadQueue loads = state.committed.loads;
    for (int step = 0; !calls.isEmpty(); step++) {
      delayEnds.removeDueJobs(state.readClock(), this::offerKey);
      if (step == MAX_TURN_STEPS) {
        resources.loop.schedule(0, this::runTurn);
        return;
      } else if (!candidates.isEmpty()) {
        Key key = candidates.first();
        List<IntentLocks.Lock> intents = findIntents(key);
        if (!intents.isEmpty()) {
          state.intents.awaitIntents(intents, this::resumeTurn);
          return;
        }
        KeyAccess access = JobStates.createAccess(key);
        if (!loads.isReady(access)) {
          loads.addTask(
              access,
              () -> {
                matchKey(key);
                resources.loop.defer(this::runTurn);
              });
          return;
        }
        matchKey(key);
      } else if (unreadKey != null) {
        readCandidates(unreadKey);
        return;
      } else if (!dueCalls.isEmpty()) {
        endCall(dueCalls.getFirst());
      } else {
        break;
      }
    }
    busy = false;
  }

  /** Returns the intents for which the first call must wait before it takes {@code key} (T6). */
  private List<IntentLocks.Lock> findIntents(Key key) {
    return calls.isEmpty() || state.intents.isEmpty()
        ? List.of()
        : evaluator.findIntents(calls.sequencedKeySet().getFirst(), key);
  }

  private void resumeTurn(@Nullable Result refusal) {
    if (refusal != null) {
      List.copyOf(calls.keySet()).forEach(call -> removeCall(call).sendResult(refusal));
    }
    runTurn();
  }

  /** Gives the loaded {@code key} to the first call, if it is still the first claimable one. */
  private void matchKey(Key key) {
    if (!findIntents(key).isEmpty()) {
      return; // The turn waits for them.
    }
    if (!evaluator.isClaimable(key)) {
      removeKey(key);
    } else if (!calls.isEmpty() && key.equals(candidates.ceiling(prefix))) {
      ClientCall call = calls.sequencedKeySet().getFirst();
      if (!evaluator.admitCall(call) || evaluator.takeKey(call, key)) {
        removeCall(call);
      }
    }
  }

  /** The page has the records appended so far, and {@link #offerKey} gets all later ones. */
  private void readCandidates(Key firstKey) {
    unreadKey = null;
    Keyspace keyspace = state.committed.keyspace;
    ScanQueue.PageTask task =
        (scanner, onTurnEnded) -> {
          if (closed) {
            onTurnEnded.accept(0);
            return;
          }
          long appliedTimeMicros = state.committed.header.appliedTimeMicros;
          int maxJobCount = getCandidateLimit();
          state.committed.readStoredState(
              scanner,
              view ->
                  new JobPage(keyspace, prefix, firstKey)
                      .readJobs(view, maxJobCount, appliedTimeMicros),
              page -> {
                onTurnEnded.accept(page.byteCount);
                if (page.nextKey != null) {
                  dropKeysFrom(page.nextKey);
                }
                countDelayedJobs(page.countDelayedJobs());
                if (!closed) {
                  page.visitDelayedJobs(delayEnds::addJob);
                }
                page.listReadyKeys().forEach(this::offerKey);
                if (!closed && !page.orphanKeys.isEmpty()) {
                  evaluator.deleteOrphans(page.orphanKeys);
                }
                runTurn();
              },
              // The calls wait for the handover.
              () -> onTurnEnded.accept(0));
        };
    state.runAfterCommit(() -> resources.scans.addTask(owner, keyspace.partition(), task));
  }
}
