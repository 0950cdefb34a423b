package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.ExpiryPacer;
import io.tenure.core.state.committed.ScanQueue;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Answers scans from the stored state, after the commit of fenced writes (R18). A page that has a
 * key past its deadline is read again once a record has expired that key.
 *
 * <p>A scan may instead skip the keys that were due at the time of a committed record. No later
 * primary's clock is behind that time, so they cannot reappear.
 *
 * <p>If the caller accepts a resume key, one call skips at most a page of due keys, or waits for
 * about one turn of their expiry.
 */
final class KeyScanner {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** One call's scan, whose answer has no key that was due at {@code arrivalMicros}. */
  private record ScanCall(ClientCall call, Operation.Scan scan, long arrivalMicros) {}

  /** A page that a scan thread fills and the event loop then reads. */
  private static final class StoredPage {
    final byte[] startAfter;
    final int rowLimit;
    final List<ScanRow> rows = new ArrayList<>();
    final List<Key> dueKeys = new ArrayList<>();
    int byteCount;
    int valueBytes;
    long skippedBytes;
    int skippedRowCount;
    boolean hasMore;
    byte[] largeRowKey = new byte[0];
    byte[] resumeKey = new byte[0];

    /**
     * The last key of a turn that this call has expired, or empty. A later due key ends the page.
     */
    byte[] lastExpiredKey = new byte[0];

    // The state that the view had.
    long readIndex;
    long appliedTimeMicros;
    ProvenTime.Leads leads = ProvenTime.Leads.NONE;
    boolean mayHaveDueLease;
    Set<Long> changedDueLeaseIds = Set.of();

    StoredPage(byte[] startAfter, int rowLimit) {
      this.startAfter = startAfter;
      this.rowLimit = rowLimit;
    }
  }

  private final SpeculativeState state;
  private final CommittedState committed;
  private final ScanQueue scans;
  private final Responder responder;
  private final KeySweeper keySweeper;
  private final LeaseSweeper leaseSweeper;

  KeyScanner(
      StateResources resources,
      SpeculativeState state,
      Responder responder,
      KeySweeper keySweeper,
      LeaseSweeper leaseSweeper) {
    this.state = state;
    this.committed = state.committed;
    this.scans = resources.scans;
    this.responder = responder;
    this.keySweeper = keySweeper;
    this.leaseSweeper = leaseSweeper;
  }

  void startScan(ClientCall call, Operation.Scan scan) {
    ScanCall scanCall = new ScanCall(call, scan, state.readClock());
    if (state.hasUncommittedFencedWrite()) {
      scanAfterCommit(scanCall);
    } else {
      queueScan(scanCall);
    }
  }

  private void scanAfterCommit(ScanCall scanCall) {
    state.runAfterCommit(responder.createContinuation(scanCall.call, () -> queueScan(scanCall)));
  }

  private void queueScan(ScanCall scanCall) {
    queueRead(scanCall, new StoredPage(scanCall.scan.startAfter(), scanCall.scan.limit()));
  }

  private void queueRead(ScanCall scanCall, StoredPage page) {
    Responder.Continuation onRead =
        responder.createContinuation(scanCall.call, () -> answerScan(scanCall, page));
    scans.addTask(
        scanCall.call.getCaller(),
        committed.keyspace.partition(),
        (scanner, onTurnEnded) -> {
          if (responder.isStopped() || scanCall.call.isExpired() || !scanCall.call.isConnected()) {
            page.readIndex = -1;
            onTurnEnded.accept(0);
            onRead.run();
            return;
          }
          page.readIndex = committed.header.appliedIndex;
          // A key whose expiry waits for an intent has not ended for good.
          page.appliedTimeMicros =
              Math.min(
                  committed.header.appliedTimeMicros, state.intents.getFirstDeadlineMicros() - 1);
          page.changedDueLeaseIds = state.leases.findChangedDueLeaseIds(scanCall.arrivalMicros);
          page.mayHaveDueLease =
              state.leases.getFirstDeadlineMicros() <= scanCall.arrivalMicros
                  || !page.changedDueLeaseIds.isEmpty();
          long timeMicros = Math.max(scanCall.arrivalMicros, state.readClock());
          page.leads = state.readLeads();
          committed.readStoredState(
              scanner,
              view -> readPage(view, committed.keyspace, scanCall, timeMicros, page),
              _ -> {
                onTurnEnded.accept(page.byteCount + page.skippedBytes);
                onRead.run();
              },
              () -> {
                onTurnEnded.accept(page.byteCount);
                onRead.refuseForDamage();
              });
        });
  }

  /**
   * Searches for further due keys after those of {@code expired}. A read from the start would step
   * over the deletions of all earlier turns, which takes quadratic time.
   */
  private void resumeScan(ScanCall scanCall, StoredPage expired) {
    boolean filled =
        expired.dueKeys.size() == ExpiryPacer.TURN_EFFECTS || expired.byteCount >= MAX_PAGE_BYTES;
    if (!filled || scanCall.scan.skipsDueKeys()) {
      queueScan(scanCall);
    } else if (scanCall.scan.acceptsResumeKey()) {
      StoredPage page = new StoredPage(scanCall.scan.startAfter(), scanCall.scan.limit());
      page.lastExpiredKey = expired.dueKeys.getLast().bytes;
      queueRead(scanCall, page);
    } else {
      queueRead(
          scanCall,
          new StoredPage(expired.dueKeys.getLast().bytes, expired.rowLimit - expired.rows.size()));
    }
  }

  private void answerScan(ScanCall scanCall, StoredPage page) {
    ClientCall call = scanCall.call;
    if (page.readIndex < 0) {
      call.sendResult(
          new Result.Failure(
              ErrorCode.UNAVAILABLE,
              "scan reached its deadline behind other scans or expired keys"));
    } else if (!page.dueKeys.isEmpty()) {
      keySweeper.expireInTurn(
          page.dueKeys, responder.createContinuation(call, () -> resumeScan(scanCall, page)));
    } else if (!Arrays.equals(page.startAfter, scanCall.scan.startAfter())) {
      queueScan(scanCall); // An answer comes from one view.
    } else if (page.mayHaveDueLease
        && page.rows.stream()
            .anyMatch(
                row ->
                    page.changedDueLeaseIds.contains(row.leaseId())
                        || state.leases.mayHaveEnded(row.leaseId(), scanCall.arrivalMicros))) {
      leaseSweeper.awaitExpiry(
          scanCall.arrivalMicros,
          responder.createContinuation(call, () -> scanAfterCommit(scanCall)));
    } else {
      responder.sendObservedResult(
          call,
          page.readIndex,
          new Result.KeyPage(
              page.rows, page.hasMore, page.readIndex, page.largeRowKey, page.resumeKey));
    }
  }

  /**
   * Runs on a scan thread. Due keys do not count towards the limit, so that a small limit still
   * expires a whole turn of them.
   */
  private static StoredPage readPage(
      StateStore.View view, Keyspace keyspace, ScanCall scanCall, long timeMicros, StoredPage page)
      throws IOException {
    Operation.Scan scan = scanCall.scan;
    byte[] lowerBound = scan.reverse() ? scan.endBefore() : page.startAfter;
    byte[] upperBound = scan.reverse() ? page.startAfter : scan.endBefore();
    byte[] fromKey =
        keyspace.createKey(Keyspace.KEYS, Key.getPageStart(scan.prefix(), lowerBound).bytes);
    byte[] toKey = Keyspace.getPrefixEnd(keyspace.createKey(Keyspace.KEYS, scan.prefix()));
    byte[] upperKey = keyspace.createKey(Keyspace.KEYS, upperBound);
    if (upperBound.length > 0 && Arrays.compareUnsigned(upperKey, toKey) < 0) {
      toKey = upperKey;
    }
    List<KeyRange> ranges = List.of(new KeyRange(fromKey, toKey));
    if (!scan.includesJobRows() && !Keys.isInternal(scan.prefix())) {
      // There can be millions of these hidden rows.
      byte[] jobRowsKey = keyspace.createKey(Keyspace.KEYS, JobRow.getCommonPrefix());
      ranges = ranges.getFirst().subtractRange(jobRowsKey, Keyspace.getPrefixEnd(jobRowsKey));
    }
    for (KeyRange range : scan.reverse() ? ranges.reversed() : ranges) {
      if (!page.hasMore && Arrays.compareUnsigned(range.fromKey, range.toKey) < 0) {
        view.scanRows(
            range.fromKey, range.toKey, scan.reverse(), new PageReader(scanCall, timeMicros, page));
      }
    }
    return page;
  }

  /** It is empty unless {@code fromKey} precedes {@code toKey}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record KeyRange(byte[] fromKey, byte[] toKey) {
    List<KeyRange> subtractRange(byte[] startKey, byte[] endKey) {
      return Arrays.compareUnsigned(fromKey, endKey) >= 0
              || Arrays.compareUnsigned(toKey, startKey) <= 0
          ? List.of(this)
          : List.of(new KeyRange(fromKey, startKey), new KeyRange(endKey, toKey));
    }
  }

  private record PageReader(ScanCall scanCall, long timeMicros, StoredPage page)
      implements StateStore.RowVisitor {
    @Override
    public boolean visitRow(byte[] storeKey, byte[] value) {
      byte[] key = copyKey(storeKey);
      if (isHidden(key)) {
        return true;
      }
      if (!tryContinuePage(key, value.length > LARGE_VALUE_BYTES)) {
        return false;
      }
      Row row = Row.decode(value);
      if (scanCall.scan.skipsDueKeys() && row.isTtlExpired(page.appliedTimeMicros)) {
        page.skippedBytes += key.length + value.length;
        page.skippedRowCount++;
        if (scanCall.scan.acceptsResumeKey()
            && page.skippedBytes + (long) page.skippedRowCount * ROW_OVERHEAD_BYTES
                >= MAX_PAGE_BYTES) {
          endPageAfter(key);
        }
        return !page.hasMore;
      }
      long leadMicros = page.leads.getLeadMicros(row);
      if (row.isTtlExpired(scanCall.arrivalMicros + leadMicros)) {
        if (followsExpiredTurn(key)) {
          endPageAfter(page.lastExpiredKey);
          return false;
        }
        page.dueKeys.add(new Key(key));
      } else {
        byte[] rowValue = row.copyValue();
        page.valueBytes += rowValue.length;
        if (exceedsValueLimit(page.valueBytes)) {
          page.byteCount += value.length;
          page.hasMore = true;
          page.largeRowKey = key;
          return false;
        }
        page.rows.add(
            new ScanRow(
                key,
                rowValue,
                row.getVersion(),
                row.leaseId(),
                row.getRemainingTtlMillis(timeMicros + leadMicros)));
      }
      page.byteCount += key.length + value.length + ROW_OVERHEAD_BYTES;
      return true;
    }

    @Override
    public boolean acceptLargeRow(byte[] storeKey) {
      byte[] key = copyKey(storeKey);
      return isHidden(key) || tryContinuePage(key, /* isLarge= */ true);
    }

    private boolean followsExpiredTurn(byte[] key) {
      int order = Arrays.compareUnsigned(key, page.lastExpiredKey);
      return page.lastExpiredKey.length > 0 && (scanCall.scan.reverse() ? order < 0 : order > 0);
    }

    /** The view must have been read up to and including {@code key}. */
    private void endPageAfter(byte[] key) {
      page.hasMore = true;
      if (page.rows.isEmpty()) {
        page.resumeKey = key;
      }
    }

    private boolean tryContinuePage(byte[] key, boolean isLarge) {
      page.hasMore =
          page.rows.size() >= page.rowLimit
              || page.byteCount >= MAX_PAGE_BYTES
              || page.dueKeys.size() == ExpiryPacer.TURN_EFFECTS
              || (isLarge
                  && (scanCall.call.defersLargeRows()
                      || exceedsValueLimit(page.valueBytes + LARGE_VALUE_BYTES + 1)));
      if (page.hasMore && isLarge) {
        page.largeRowKey = key;
      }
      return !page.hasMore;
    }

    private boolean exceedsValueLimit(int valueBytes) {
      return scanCall.scan.maxValueBytes() > 0 && valueBytes > scanCall.scan.maxValueBytes();
    }

    private boolean isHidden(byte[] key) {
      return Keys.isInternal(key)
          && !Keys.isInternal(scanCall.scan.prefix())
          && !(scanCall.scan.includesJobRows() && JobRow.isJobRow(key));
    }

    private static byte[] copyKey(byte[] storeKey) {
      return Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length);
    }
  }
}
