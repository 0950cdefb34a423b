package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.ExpiryPacer;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Expires a primary's keys by TTL. It pages through the stored deadline index, so its memory does
 * not depend on the number of keys.
 *
 * <p>The index lags behind the dirty rows, so each entry is checked against the key's latest row.
 *
 * <p>Each {@link ProvenTime} has a further sweeper, which runs ahead of partition time by its lead.
 */
final class KeySweeper {
  private static final int PAGE_KEYS = ExpiryPacer.TURN_EFFECTS;

  /**
   * The shortest time between sweeps that are not behind. Reads and conditions expire a due key
   * themselves.
   */
  private static final long SWEEP_INTERVAL_MICROS = 250_000;

  /** The progress after which a record lets all replicas delete the swept part of the index. */
  private static final long CLEANUP_INTERVAL_MICROS = 60_000_000;

  @SuppressWarnings("ArrayRecordComponent")
  private record IndexPage(List<Key> dueKeys, byte @Nullable [] nextIndexKey) {}

  private final SpeculativeState state;
  private final PartitionHeader header;
  private final Keyspace keyspace;
  private final ExpiryPacer pacer;
  private final DeadlineTimer timer;
  private final @Nullable ProvenTime provenTime;

  /**
   * A lower bound on the committed index entries that no sweep covers, or null if there are none.
   */
  private byte @Nullable [] cursor;

  private long earliestSweepMicros;
  private long reportedSweptMicros;
  private boolean sweeping;
  private boolean stopped;

  KeySweeper(StateResources resources, SpeculativeState state, PrimaryLog log) {
    this(resources, state, log, null);
  }

  KeySweeper(
      StateResources resources,
      SpeculativeState state,
      PrimaryLog log,
      @Nullable ProvenTime provenTime) {
    this.provenTime = provenTime;
    this.state = state;
    this.header = state.committed.header;
    this.keyspace = state.committed.keyspace;
    this.pacer = resources.keyExpiry;
    // A proven time advances with the node's clock alone.
    this.timer =
        provenTime == null
            ? DeadlineTimer.createFollowingJumps(resources.loop, log, this::requestSweep)
            : new DeadlineTimer(resources.loop, log, this::requestSweep);
    this.reportedSweptMicros = header.sweptMicros;
    if (header.deadlineLimitMicros > header.sweptMicros) {
      addDeadline(header.sweptMicros);
    }
  }

  /** Notes that a committed key may expire at {@code deadlineMicros}. */
  void addDeadline(long deadlineMicros) {
    lowerCursor(keyspace.createOrderedKey(Keyspace.DEADLINES, deadlineMicros));
    scheduleSweep();
  }

  /**
   * Appends one record that expires those of the loaded {@code keys} that were due at the last
   * clock reading. The expiry of a key that an intent has locked waits (T6).
   */
  void expireDueKeys(List<Key> keys) {
    Set<Key> dueKeys = null;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Row row = state.viewLatestRow(key);
      if (row.isTtlExpired(state.getTtlTimeMicros(row)) && !state.intents.delaysExpiry(key)) {
        dueKeys = dueKeys == null ? new LinkedHashSet<>() : dueKeys;
        dueKeys.add(key);
      }
    }
    if (dueKeys != null) {
      dueKeys.forEach(
          key ->
              state.addEffect(
                  new Effect.KeyRemoval(EffectKind.KEY_EXPIRE, key.bytes, LeaseIds.NONE)));
      state.appendExpiryRecord(0);
    }
  }

  /**
   * Expires those of at most a page of {@code keys} that are due in a turn, and runs {@code
   * onCommitted} after that unless serving stops.
   */
  void expireInTurn(List<Key> keys, Runnable onCommitted) {
    pacer.requestTurn(turn -> loadAndExpireKeys(keys, turn, onCommitted));
  }

  void stopSweeping() {
    stopped = true;
    timer.cancelTimer();
  }

  private void lowerCursor(byte[] indexKey) {
    if (cursor == null || Arrays.compareUnsigned(indexKey, cursor) < 0) {
      cursor = indexKey;
    }
  }

  private long getCursorMicros() {
    return cursor == null ? Long.MAX_VALUE : Keyspace.decodeOrder(cursor);
  }

  private void scheduleSweep() {
    if (!sweeping && cursor != null && !isObsolete()) {
      timer.scheduleBy(Math.max(getCursorMicros() - getLeadMicros(), earliestSweepMicros));
    }
  }

  private long getLeadMicros() {
    return provenTime == null ? 0 : Math.max(0, state.readLeads().getLeadMicros(provenTime));
  }

  /** Returns whether this sweeper's proven time can end no further key before the clock does. */
  boolean isObsolete() {
    return provenTime != null
        && !sweeping
        && (getLeadMicros() == 0 || getCursorMicros() >= provenTime.deadlineLimitMicros());
  }

  private void requestSweep() {
    sweeping = true;
    pacer.requestTurn(this::startSweep);
  }

  private void startSweep(ExpiryPacer.Turn turn) {
    if (stopped) {
      turn.endTurn();
      return;
    }
    earliestSweepMicros = state.readClock() + SWEEP_INTERVAL_MICROS;
    long timeMicros = state.getTimeMicros() + getLeadMicros();
    byte[] fromKey = Objects.requireNonNull(cursor);
    cursor = null;
    long unwrittenMicros =
        state.committed.readDeadlineIndex(
            timeMicros,
            view -> readPage(view, fromKey, timeMicros),
            page -> loadAndExpireKeys(page.dueKeys(), turn, () -> finishSweep(page)));
    if (unwrittenMicros != Long.MAX_VALUE) {
      addDeadline(unwrittenMicros);
    }
  }

  private void loadAndExpireKeys(List<Key> keys, ExpiryPacer.Turn turn, Runnable onCommitted) {
    if (stopped) {
      turn.endTurn();
      return;
    }
    turn.setEffectCount(keys.size());
    state.committed.loads.addTask(
        new KeyAccess(keys, List.of(), /* readsValues= */ false),
        () -> {
          state.readClock();
          expireDueKeys(keys);
          state.runAfterCommit(
              () -> {
                turn.endTurn();
                onCommitted.run();
              });
        });
  }

  /** Runs on a worker. */
  private IndexPage readPage(StateStore.View view, byte[] fromKey, long timeMicros)
      throws IOException {
    List<Key> dueKeys = new ArrayList<>();
    byte[][] nextIndexKey = new byte[1][];
    view.scanRows(
        fromKey,
        keyspace.getSectionStart(Keyspace.DEADLINES + 1),
        (indexKey, _) -> {
          if (dueKeys.size() == PAGE_KEYS || Keyspace.decodeOrder(indexKey) > timeMicros) {
            nextIndexKey[0] = indexKey;
            return false;
          }
          dueKeys.add(
              new Key(
                  Arrays.copyOfRange(
                      indexKey, Keyspace.SUFFIX_OFFSET + Long.BYTES, indexKey.length)));
          return true;
        });
    return new IndexPage(dueKeys, nextIndexKey[0]);
  }

  private void finishSweep(IndexPage page) {
    sweeping = false;
    if (page.nextIndexKey() != null) {
      lowerCursor(page.nextIndexKey());
    }
    if (page.dueKeys().size() == PAGE_KEYS) {
      earliestSweepMicros = 0;
    }
    // An uncommitted put has not lowered the cursor yet, but its deadline is after the applied
    // time.
    long timeMicros = state.readClock();
    long sweptMicros =
        Math.min(
            Math.min(getCursorMicros(), state.intents.getFirstDeadlineMicros()),
            state.getLastIndex() == header.appliedIndex ? timeMicros : header.appliedTimeMicros);
    if (provenTime == null && sweptMicros - reportedSweptMicros >= CLEANUP_INTERVAL_MICROS) {
      reportedSweptMicros = sweptMicros;
      state.appendExpiryRecord(sweptMicros);
    }
    scheduleSweep();
  }
}
