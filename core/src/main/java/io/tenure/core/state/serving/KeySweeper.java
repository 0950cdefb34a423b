package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.EventLoop;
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
 * <p>A put that does not read the previous row leaves that row's index entry behind, so each entry
 * is checked against the key's latest row.
 */
final class KeySweeper {
  private static final int PAGE_KEYS = 256;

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
  private final PrimaryLog log;
  private final DeadlineTimer timer;

  /**
   * A lower bound on the committed index entries that no sweep covers, or null if there are none.
   */
  private byte @Nullable [] cursor;

  private long earliestSweepMicros;
  private long reportedSweptMicros;
  private boolean sweeping;
  private boolean stopped;

  KeySweeper(SpeculativeState state, PrimaryLog log, EventLoop loop) {
    this.state = state;
    this.header = state.committed.header;
    this.keyspace = state.committed.keyspace;
    this.log = log;
    this.timer = new DeadlineTimer(loop, log, this::startSweep);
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
   * clock reading.
   */
  void expireDueKeys(List<Key> keys) {
    Set<Key> dueKeys = null;
    for (Key key : keys) {
      if (state.getLatestRow(key).isTtlExpired(state.getTimeMicros())) {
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
    if (!sweeping) {
      timer.scheduleBy(Math.max(getCursorMicros(), earliestSweepMicros));
    }
  }

  private void startSweep() {
    long timeMicros = state.readClock();
    earliestSweepMicros = timeMicros + SWEEP_INTERVAL_MICROS;
    if (log.checkAdmission() == ErrorCode.OVERLOADED) {
      scheduleSweep();
      return;
    }
    byte[] fromKey = Objects.requireNonNull(cursor);
    cursor = null;
    sweeping = true;
    state.committed.readStoredState(
        view -> readPage(view, fromKey, timeMicros),
        page -> {
          if (!stopped) {
            state.committed.loads.addTask(
                new KeyAccess(page.dueKeys(), List.of()), () -> expirePage(page));
          }
        });
  }

  /** Runs on the scanner. */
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

  private void expirePage(IndexPage page) {
    state.readClock();
    expireDueKeys(page.dueKeys());
    log.awaitReply(state.getLastIndex(), ClockRange.NONE, () -> finishSweep(page));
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
            getCursorMicros(),
            state.getLastIndex() == header.appliedIndex ? timeMicros : header.appliedTimeMicros);
    if (sweptMicros - reportedSweptMicros >= CLEANUP_INTERVAL_MICROS) {
      reportedSweptMicros = sweptMicros;
      state.appendExpiryRecord(sweptMicros);
    }
    scheduleSweep();
  }
}
