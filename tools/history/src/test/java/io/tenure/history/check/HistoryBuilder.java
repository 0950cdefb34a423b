package io.tenure.history.check;

import static io.tenure.history.HistoryEvent.ANY_VERSION;

import io.tenure.history.History;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedCaughtUp;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.WritesEnded;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import io.tenure.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Builds a history of one partition. Times are in milliseconds, a lock's lease id is its token, and
 * every period is 10 s.
 */
final class HistoryBuilder {
  static final String KEY = "{a}/key";
  static final String OTHER_KEY = "{a}/other";
  static final String LOCK = "{a}/lock";
  static final long PERIOD_MILLIS = 10_000;

  private final MemoryHistory history;

  HistoryBuilder() {
    this(HistoryHeader.COMPLETE);
  }

  HistoryBuilder(HistoryHeader header) {
    history = new MemoryHistory(header);
  }

  static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  History build() {
    return history;
  }

  void addEvent(HistoryEvent event) {
    history.append(event);
  }

  void addCall(
      KeyCall.Type type,
      String key,
      long start,
      long end,
      Outcome outcome,
      long valueId,
      long version,
      long expectedVersion) {
    addEvent(
        new KeyCall(
            1,
            type,
            key,
            toNanos(start),
            toNanos(end),
            outcome,
            valueId,
            version,
            expectedVersion,
            "",
            0,
            0,
            0,
            0,
            HistoryEvent.SendOrder.NONE));
  }

  /**
   * The value id of this put, and of {@link #addGet} and {@link #addPutChange}, equals the version.
   */
  void addPut(String key, long start, long end, long version) {
    addCall(KeyCall.Type.PUT, key, start, end, Outcome.OK, version, version, ANY_VERSION);
  }

  /** Adds a write that {@code threadId} sends at time 1 as its write number {@code sequence}. */
  void addPipelinedWrite(
      KeyCall.Type type, String key, long threadId, long sequence, long version) {
    addEvent(
        new KeyCall(
            1,
            type,
            key,
            toNanos(1),
            toNanos(100),
            Outcome.OK,
            type == KeyCall.Type.PUT ? version : 0,
            version,
            ANY_VERSION,
            "",
            0,
            0,
            0,
            0,
            new HistoryEvent.SendOrder(threadId, sequence)));
  }

  void addFailedPut(long start, Outcome outcome, long valueId) {
    addCall(KeyCall.Type.PUT, KEY, start, start + 1, outcome, valueId, 0, ANY_VERSION);
  }

  void addGet(long start, long end, long version) {
    addCall(KeyCall.Type.GET, KEY, start, end, Outcome.OK, version, version, ANY_VERSION);
  }

  void addDelete(long start, Outcome outcome, long version) {
    addCall(KeyCall.Type.DELETE, KEY, start, start + 1, outcome, 0, version, ANY_VERSION);
  }

  void addFencedPut(String key, long start, long end, Outcome outcome, long version, long token) {
    addEvent(
        new KeyCall(
            1,
            KeyCall.Type.PUT,
            key,
            toNanos(start),
            toNanos(end),
            outcome,
            -start,
            version,
            ANY_VERSION,
            LOCK,
            token,
            0,
            0,
            0,
            HistoryEvent.SendOrder.NONE));
  }

  void addExpiringPut(long start, long version, long ttlMillis, long leaseId) {
    addEvent(
        new KeyCall(
            1,
            KeyCall.Type.PUT,
            KEY,
            toNanos(start),
            toNanos(start + 1),
            Outcome.OK,
            version,
            version,
            ANY_VERSION,
            "",
            0,
            ttlMillis,
            leaseId,
            0,
            HistoryEvent.SendOrder.NONE));
  }

  void addUnknownTransactionPut(String key, long valueId) {
    addEvent(
        new KeyCall(
            1,
            KeyCall.Type.PUT,
            key,
            1,
            2,
            Outcome.UNKNOWN,
            valueId,
            0,
            ANY_VERSION,
            "",
            0,
            0,
            0,
            1,
            HistoryEvent.SendOrder.NONE));
  }

  void addLockCall(
      LockCall.Type type, String lock, long start, long end, long token, long deadline) {
    addEvent(
        new LockCall(
            1,
            type,
            lock,
            toNanos(start),
            toNanos(end),
            Outcome.OK,
            token,
            PERIOD_MILLIS,
            0,
            toNanos(deadline),
            token));
  }

  void addAcquire(long start, long token) {
    addLockCall(
        LockCall.Type.ACQUIRE,
        LOCK,
        start,
        start + 1,
        token,
        start + Limits.discountDrift(PERIOD_MILLIS));
  }

  void addWait(long start, long end, Outcome outcome, long token, long deadline) {
    addAcquireCall(start, end, outcome, token, 30_000, deadline);
  }

  void addAcquireCall(
      long start, long end, Outcome outcome, long token, long waitMillis, long deadline) {
    addEvent(
        new LockCall(
            1,
            LockCall.Type.ACQUIRE,
            LOCK,
            toNanos(start),
            toNanos(end),
            outcome,
            token,
            PERIOD_MILLIS,
            waitMillis,
            toNanos(deadline),
            token));
  }

  void addRelease(long start, long token) {
    addLockCall(LockCall.Type.RELEASE, LOCK, start, start + 1, token, 0);
  }

  void addSharedHold(long token, int permits, int weight, long start, long end) {
    long deadlineNanos = toNanos(start + 10_000);
    addEvent(
        new HistoryEvent.GrantHeld(
            1, LOCK, token, permits, weight, toNanos(start), deadlineNanos, false));
    addEvent(
        new HistoryEvent.GrantHeld(
            1, LOCK, token, permits, weight, toNanos(end), deadlineNanos, true));
  }

  void addReader(int readerId) {
    addEvent(new FeedOpened(readerId, 0, FeedOpened.Origin.EARLIEST, ""));
    addEvent(new FeedCaughtUp(readerId, toNanos(60_000)));
  }

  void addKeyChange(FeedChange.Kind kind, String key, long time, long index, long valueId) {
    addEvent(new FeedChange(0, toNanos(time), 0, index, kind, key, valueId, 0, 0));
  }

  void addPutChange(long version) {
    addKeyChange(FeedChange.Kind.PUT, KEY, 50_000, version, version);
  }

  void addLockChange(FeedChange.Kind kind, long time, long index, long token) {
    addEvent(new FeedChange(0, toNanos(time), 0, index, kind, LOCK, 0, token, token));
  }

  void addLeaseChange(long time, long index, long leaseId) {
    addEvent(
        new FeedChange(
            0, toNanos(time), 0, index, FeedChange.Kind.LEASE_PERIOD, "", 0, 0, leaseId));
  }

  void addFinalRead(long version) {
    addEvent(new WritesEnded(toNanos(59_000)));
    addGet(61_000, 61_001, version);
  }
}
