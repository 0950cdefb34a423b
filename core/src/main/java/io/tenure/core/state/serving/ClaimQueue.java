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
import io.tenure.runtime.ScheduledTask;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.jspecify.annotations.Nullable;

/**
 * Matches the claims of one prefix, in arrival order, with its claimable keys, in key order.
 *
 * <p>Every claimable key below {@link #unreadKey} is a candidate. Effects maintain that, so a claim
 * passes over no finished or locked key, and the store is read only when no candidate is left.
 */
final class ClaimQueue {
  /** The most heap that a queue takes without its candidates. */
  static final int OVERHEAD_BYTES = 512 + 2 * Limits.MAX_KEY_BYTES;

  private static final int CANDIDATE_BYTES = 80;
  private static final int MAX_CANDIDATES = 1024;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Limits how long one turn occupies the event loop. */
  private static final int MAX_TURN_STEPS = 64;

  /** A page that a scan thread fills and the event loop then reads. */
  private static final class StoredPage {
    final List<Key> keys = new ArrayList<>();
    @Nullable Key nextKey;
    long byteCount;
  }

  private final StateResources resources;
  private final SpeculativeState state;
  private final ClaimEvaluator evaluator;
  private final Key prefix;

  /** The first caller, who is charged for this queue's memory and reads. */
  private final Caller owner;

  private final NavigableSet<Key> candidates = new TreeSet<>();

  /** The unanswered calls in arrival order, each with the timer of its wait, if any. */
  private final SequencedMap<ClientCall, Optional<ScheduledTask>> calls = new LinkedHashMap<>();

  /** The calls that wait no longer. */
  private final SequencedSet<ClientCall> dueCalls = new LinkedHashSet<>();

  /** Null if the candidates cover the whole prefix. */
  private @Nullable Key unreadKey;

  /** Whether a turn is scheduled or running, or waits for a read. */
  private boolean busy;

  private boolean used;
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
    owner.retained().charge(OVERHEAD_BYTES);
  }

  void addCall(ClientCall call, long waitMillis) {
    used = true;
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

  /** Reports that {@code key} may have become claimable. */
  void offerKey(Key key) {
    Row latest = state.committed.rows.findUncommittedRow(key);
    if ((unreadKey == null || key.compareTo(unreadKey) < 0)
        && (latest == null || latest.isPresent())
        && state.leases.findGrant(key.bytes) == null
        && candidates.add(key)) {
      owner.retained().charge(CANDIDATE_BYTES + (long) key.bytes.length);
      if (candidates.size() > (owner.retained().canCharge(CANDIDATE_BYTES) ? MAX_CANDIDATES : 1)) {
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

  /** Returns whether the queue has had a call since the last poll. */
  boolean pollUsage() {
    boolean wasUsed = used || !calls.isEmpty();
    used = false;
    return wasUsed;
  }

  /** Releases the memory, and returns the unanswered calls. */
  List<ClientCall> closeQueue() {
    closed = true;
    dropKeysFrom(prefix);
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
      if (step == MAX_TURN_STEPS) {
        resources.loop.schedule(0, this::runTurn);
        return;
      } else if (!candidates.isEmpty()) {
        Key key = candidates.first();
        KeyAccess access = KeyAccess.fromValueRead(key);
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
        ClientCall call = removeCall(dueCalls.getFirst());
        if (evaluator.admitCall(call)) {
          evaluator.claimNothing(call);
        }
      } else {
        break;
      }
    }
    busy = false;
  }

  /** Gives the loaded {@code key} to the first call, if it is still the first claimable one. */
  private void matchKey(Key key) {
    if (!evaluator.isClaimable(key)) {
      removeKey(key);
    } else if (!calls.isEmpty() && key.equals(candidates.ceiling(prefix))) {
      ClientCall call = removeCall(calls.sequencedKeySet().getFirst());
      if (evaluator.admitCall(call)) {
        evaluator.claimKey(call, key);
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
          state.committed.readStoredState(
              scanner,
              view -> readPage(view, keyspace, firstKey, appliedTimeMicros),
              page -> {
                onTurnEnded.accept(page.byteCount);
                if (page.nextKey != null) {
                  dropKeysFrom(page.nextKey);
                }
                page.keys.forEach(this::offerKey);
                runTurn();
              },
              // The calls wait for the handover.
              () -> onTurnEnded.accept(0));
        };
    state.runAfterCommit(() -> resources.scans.addTask(owner, keyspace.partition(), task));
  }

  /**
   * Runs on a scan thread. It skips the keys that were due at {@code appliedTimeMicros}, which no
   * later primary returns, and leaves their expiry to the sweeper.
   */
  private StoredPage readPage(
      StateStore.View view, Keyspace keyspace, Key firstKey, long appliedTimeMicros)
      throws IOException {
    StoredPage page = new StoredPage();
    view.scanRows(
        keyspace.createKey(Keyspace.KEYS, firstKey.bytes),
        Keyspace.getPrefixEnd(keyspace.createKey(Keyspace.KEYS, prefix.bytes)),
        (storeKey, value) -> {
          Key key = new Key(Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length));
          if (page.keys.size() == MAX_CANDIDATES || page.byteCount >= MAX_PAGE_BYTES) {
            page.nextKey = key;
            return false;
          }
          page.byteCount += storeKey.length + value.length;
          return Row.decode(value).isTtlExpired(appliedTimeMicros) || page.keys.add(key);
        });
    return page;
  }
}
