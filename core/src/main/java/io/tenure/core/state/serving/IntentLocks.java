package io.tenure.core.state.serving;

import io.tenure.core.Counters;
import io.tenure.core.state.format.Key;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for which keys of a primary (T6). It is empty unless a transaction across partitions is
 * in progress.
 *
 * <p>A {@link Lock} gets each of its keys in arrival order, shared or exclusive. That of a prepared
 * part becomes an <em>intent</em>. An intent frees its keys once its resolution is appended,
 * because whoever locks a key evaluates the latest row. Gets and scans lock nothing and read
 * committed rows, so they wait until the intent has <em>ended</em> with the commit of that record.
 */
final class IntentLocks {
  /**
   * A longer wait is refused, and so is any wait for an older intent. So an unavailable home ties
   * up no caller's memory or window.
   */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Ends a wait, in a deferred task. */
  interface Listener {
    /** {@code refusal} is null unless the wait took too long. */
    void onWaitEnded(@Nullable Result refusal);
  }

  /** The keys of one call or intent. */
  static final class Lock {
    /** Whether each key is needed exclusively. */
    final Map<Key, Boolean> modesByKey;

    private @Nullable Wait wait;
    private boolean released;

    // Those of an intent.
    private boolean intent;
    private long startNanos;
    private int homePartition;
    private List<Key> changingKeys = List.of();
    private List<Key> ttlKeys = List.of();
    private long firstDeadlineMicros;
    private final Set<Wait> readers = new LinkedHashSet<>(0);

    Lock(Map<Key, Boolean> modesByKey) {
      this.modesByKey = modesByKey;
    }
  }

  /** The wait of a lock for its keys, or of a reader for intents. */
  private static final class Wait {
    final long startNanos;
    final Listener listener;
    final @Nullable Lock lock;
    final List<Lock> intents;

    /** The keys or intents that are still awaited. */
    int remainingCount;

    Wait(long startNanos, Listener listener, @Nullable Lock lock, List<Lock> intents) {
      this.startNanos = startNanos;
      this.listener = listener;
      this.lock = lock;
      this.intents = intents;
    }
  }

  private static final class KeyQueue {
    final Set<Lock> holders = new LinkedHashSet<>(2);
    final SequencedSet<Lock> waiters = new LinkedHashSet<>(0);
    boolean exclusive;

    boolean conflictsWithHolders(boolean needsExclusive) {
      return !holders.isEmpty() && (exclusive || needsExclusive);
    }
  }

  private final EventLoop loop;
  private final Counters counters;
  private final Map<Key, KeyQueue> queuesByKey = new HashMap<>(0);

  /** Oldest first. */
  private final SequencedSet<Lock> intents = new LinkedHashSet<>(0);

  /** The intents that write each key or delay its expiry. */
  private final NavigableMap<Key, List<Lock>> intentsByChangingKey = new TreeMap<>();

  /** Oldest first. */
  private final SequencedSet<Wait> waits = new LinkedHashSet<>(0);

  private int lockCount;
  private boolean reviewScheduled;
  private boolean stopped;

  IntentLocks(EventLoop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  /** Returns the keys that {@code operation} locks, each with whether it is exclusive. */
  static Map<Key, Boolean> listModes(Operation operation) {
    if (operation instanceof Operation.Transaction transaction) {
      return listModes(transaction.listKeys(), transaction.mutations());
    }
    byte[] key = operation instanceof Mutation mutation ? mutation.findKey() : null;
    return key == null ? Map.of() : Map.of(new Key(key), true);
  }

  static Map<Key, Boolean> listModes(List<byte[]> sharedKeys, List<Mutation> mutations) {
    Map<Key, Boolean> modesByKey = new LinkedHashMap<>();
    sharedKeys.forEach(key -> modesByKey.put(new Key(key), false));
    for (Mutation mutation : mutations) {
      byte[] key = mutation.findKey();
      if (key != null) {
        modesByKey.put(new Key(key), true);
      }
    }
    return modesByKey;
  }

  /** Returns true if no call can have to wait. */
  boolean isEmpty() {
    return lockCount == 0;
  }

  /** Returns whether a new lock with {@code modesByKey} would wait. */
  boolean wouldWait(Map<Key, Boolean> modesByKey) {
    for (Map.Entry<Key, Boolean> mode : modesByKey.entrySet()) {
      KeyQueue queue = queuesByKey.get(mode.getKey());
      if (queue != null
          && (!queue.waiters.isEmpty() || queue.conflictsWithHolders(mode.getValue()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an intent holds one of the keys in a conflicting mode. */
  boolean conflictsWithIntent(Map<Key, Boolean> modesByKey) {
    for (Map.Entry<Key, Boolean> mode : modesByKey.entrySet()) {
      KeyQueue queue = queuesByKey.get(mode.getKey());
      if (queue != null
          && queue.conflictsWithHolders(mode.getValue())
          && queue.holders.stream().anyMatch(holder -> holder.intent)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns true if {@code lock} has its keys at once. Otherwise {@code listener} is told later.
   */
  boolean acquireLock(Lock lock, Listener listener) {
    lockCount++;
    int awaitedCount = 0;
    for (Map.Entry<Key, Boolean> mode : lock.modesByKey.entrySet()) {
      KeyQueue queue = queuesByKey.computeIfAbsent(mode.getKey(), _ -> new KeyQueue());
      if (!queue.waiters.isEmpty() || queue.conflictsWithHolders(mode.getValue())) {
        queue.waiters.add(lock);
        awaitedCount++;
      } else {
        queue.holders.add(lock);
        queue.exclusive = mode.getValue();
      }
    }
    if (awaitedCount > 0) {
      lock.wait = startWait(new Wait(loop.getNanos(), listener, lock, List.of()), awaitedCount);
    }
    return awaitedCount == 0;
  }

  /** Frees the keys of {@code lock}, or ends its wait without telling its listener. Idempotent. */
  void releaseLock(Lock lock) {
    if (lock.released) {
      return;
    }
    lock.released = true;
    lockCount -= lock.intent ? 0 : 1;
    waits.remove(lock.wait);
    for (Key key : lock.modesByKey.keySet()) {
      KeyQueue queue = Objects.requireNonNull(queuesByKey.get(key));
      if (!queue.holders.remove(lock)) {
        queue.waiters.remove(lock);
      }
      advanceQueue(key, queue);
    }
  }

  /**
   * Makes an intent of {@code lock}, which has its keys.
   *
   * @param ttlKeys its keys with a TTL, which do not expire while the lock is held
   * @param firstDeadlineMicros the earliest of their deadlines
   */
  void startIntent(Lock lock, int homePartition, List<byte[]> ttlKeys, long firstDeadlineMicros) {
    lock.intent = true;
    lock.startNanos = loop.getNanos();
    lock.homePartition = homePartition;
    lock.ttlKeys = ttlKeys.stream().map(Key::new).toList();
    lock.firstDeadlineMicros = ttlKeys.isEmpty() ? Long.MAX_VALUE : firstDeadlineMicros;
    lock.changingKeys = new ArrayList<>();
    lock.modesByKey.forEach(
        (key, exclusive) -> {
          if (exclusive || lock.ttlKeys.contains(key)) {
            lock.changingKeys.add(key);
            intentsByChangingKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(lock);
          }
        });
    intents.add(lock);
  }

  /**
   * Releases an intent, and resumes its readers. Returns the earliest deadline whose expiry it may
   * have delayed, or {@code Long.MAX_VALUE}.
   */
  long endIntent(Lock lock) {
    releaseLock(lock);
    if (!intents.remove(lock)) {
      return Long.MAX_VALUE;
    }
    lockCount--;
    for (Key key : lock.changingKeys) {
      List<Lock> locks = Objects.requireNonNull(intentsByChangingKey.get(key));
      locks.remove(lock);
      if (locks.isEmpty()) {
        intentsByChangingKey.remove(key);
      }
    }
    lock.readers.forEach(this::countDown);
    return lock.firstDeadlineMicros;
  }

  /** Returns the intents for which a get of {@code key} waits. */
  List<Lock> findChangingIntents(Key key) {
    return List.copyOf(intentsByChangingKey.getOrDefault(key, List.of()));
  }

  /** Returns the intents for which a scan of {@code prefix} waits. */
  List<Lock> findChangingIntentsUnder(byte[] prefix) {
    return intentsByChangingKey.tailMap(new Key(prefix)).entrySet().stream()
        .takeWhile(
            entry -> Keys.hasPrefix(entry.getKey().bytes, 0, entry.getKey().bytes.length, prefix))
        .flatMap(entry -> entry.getValue().stream())
        .distinct()
        .toList();
  }

  /** Returns the intents that hold any of {@code keys}, in any mode. */
  List<Lock> findIntents(Collection<Key> keys) {
    return keys.stream()
        .map(queuesByKey::get)
        .filter(Objects::nonNull)
        .flatMap(queue -> queue.holders.stream())
        .filter(holder -> holder.intent)
        .distinct()
        .toList();
  }

  /**
   * Tells {@code listener} once {@code awaitedIntents}, which are distinct and not none, have
   * ended.
   */
  void awaitIntents(List<Lock> awaitedIntents, Listener listener) {
    Wait wait =
        startWait(new Wait(loop.getNanos(), listener, null, awaitedIntents), awaitedIntents.size());
    awaitedIntents.forEach(intent -> intent.readers.add(wait));
  }

  /** Returns whether an intent relies on the present row of {@code key}, which has a TTL. */
  boolean delaysExpiry(Key key) {
    return intentsByChangingKey.getOrDefault(key, List.of()).stream()
        .anyMatch(intent -> !intent.released && intent.ttlKeys.contains(key));
  }

  /** Returns the earliest deadline whose expiry an intent may delay, or {@code Long.MAX_VALUE}. */
  long getFirstDeadlineMicros() {
    long deadlineMicros = Long.MAX_VALUE;
    for (Lock intent : intents) {
      deadlineMicros = Math.min(deadlineMicros, intent.firstDeadlineMicros);
    }
    return deadlineMicros;
  }

  /** Tells no further listener. */
  void stopWaiting() {
    stopped = true;
  }

  private void advanceQueue(Key key, KeyQueue queue) {
    while (!queue.waiters.isEmpty()) {
      Lock first = queue.waiters.getFirst();
      boolean exclusive = Objects.requireNonNull(first.modesByKey.get(key));
      if (queue.conflictsWithHolders(exclusive)) {
        return;
      }
      queue.holders.add(queue.waiters.removeFirst());
      queue.exclusive = exclusive;
      countDown(Objects.requireNonNull(first.wait));
    }
    if (queue.holders.isEmpty()) {
      queuesByKey.remove(key);
    }
  }

  private Wait startWait(Wait wait, int awaitedCount) {
    wait.remainingCount = awaitedCount;
    waits.add(wait);
    scheduleReview();
    return wait;
  }

  private void countDown(Wait wait) {
    if (--wait.remainingCount == 0 && waits.remove(wait)) {
      deferListener(wait, null);
    }
  }

  /** A listener may append, which neither an evaluation nor the applying of a record expects. */
  private void deferListener(Wait wait, @Nullable Result refusal) {
    loop.defer(
        () -> {
          if (!stopped) {
            wait.listener.onWaitEnded(refusal);
          }
        });
  }

  private void scheduleReview() {
    if (!reviewScheduled && !waits.isEmpty() && !stopped) {
      reviewScheduled = true;
      loop.schedule(REVIEW_INTERVAL_NANOS, this::refuseLongWaits);
    }
  }

  private void refuseLongWaits() {
    reviewScheduled = false;
    long limitNanos = loop.getNanos() - MAX_WAIT_NANOS;
    boolean hasOldIntent = !intents.isEmpty() && intents.getFirst().startNanos <= limitNanos;
    for (Wait wait :
        waits.stream().takeWhile(wait -> hasOldIntent || wait.startNanos <= limitNanos).toList()) {
      List<Lock> blockers =
          (wait.lock == null ? wait.intents : findIntents(wait.lock.modesByKey.keySet()))
              .stream().filter(intents::contains).toList();
      if ((wait.startNanos <= limitNanos
              || blockers.stream().anyMatch(intent -> intent.startNanos <= limitNanos))
          && waits.remove(wait)) {
        refuseWait(wait, blockers);
      }
    }
    scheduleReview();
  }

  /** The refusal names no key, because the caller may have no permission for that. */
  private void refuseWait(Wait wait, List<Lock> blockers) {
    counters.increment(Counters.Event.INTENT_WAIT_TIMEOUTS);
    wait.intents.forEach(intent -> intent.readers.remove(wait));
    if (wait.lock != null) {
      releaseLock(wait.lock);
    }
    deferListener(
        wait,
        new Result.Failure(
            ErrorCode.UNAVAILABLE,
            "the call waits for transactions across partitions, whose home partitions are "
                + blockers.stream()
                    .map(intent -> intent.homePartition)
                    .distinct()
                    .sorted()
                    .toList()));
  }
}
