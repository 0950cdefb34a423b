package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Answers gets and scans from committed state, after the commit of fenced writes (R18).
 *
 * <p>A key that is past its deadline is expired by a record before the reply. Merely hiding it
 * would let it reappear under a new primary whose clock is behind.
 */
final class KeyReader {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** A page that the scanner fills and the event loop then reads. */
  private static final class StoredPage {
    final Map<Key, Row> rows = new LinkedHashMap<>();
    int liveRowCount;
    int byteCount;
    boolean hasMore;
  }

  private final SpeculativeState state;
  private final CommittedState committed;
  private final PrimaryLog log;
  private final Responder responder;
  private final Consumer<List<Key>> expireDueState;

  /**
   * Creates a reader. {@code expireDueState} expires the due leases and the due ones of the given
   * loaded keys.
   */
  KeyReader(
      SpeculativeState state,
      PrimaryLog log,
      Responder responder,
      Consumer<List<Key>> expireDueState) {
    this.state = state;
    this.committed = state.committed;
    this.log = log;
    this.responder = responder;
    this.expireDueState = expireDueState;
  }

  /** Answers a get of the loaded {@code key}. */
  void readKey(ClientCall call, Key key, Row committedRow) {
    boolean readsLatest =
        state.hasUncommittedFencedWrite() && committed.rows.findUncommittedRow(key) != null;
    Row row = readsLatest ? state.getLatestRow(key) : committedRow;
    long readIndex = readsLatest ? state.getLastIndex() : committed.header.appliedIndex;
    boolean canExpire = row.deadlineMicros() != 0 || row.leaseId() > LeaseIds.NONE;
    if (canExpire && isExpired(row, state.readClock())) {
      expireDueState.accept(List.of(key));
      row = state.getLatestRow(key);
      readIndex = state.getLastIndex();
    }
    Result result =
        row.isPresent()
            ? new Result.Found(
                row.array(),
                row.valueOffset(),
                row.valueLength(),
                row.getVersion(),
                readIndex,
                Origins.toLeaseId(row.leaseId()),
                row.getRemainingTtlMillis(state.getTimeMicros()))
            : new Result.NotFound(readIndex);
    responder.sendObservedResult(call, readIndex, result);
  }

  /** Answers a scan with a page in which no key was due at {@code arrivalMicros}. */
  void startScan(ClientCall call, Operation.Scan scan, long arrivalMicros) {
    if (state.hasUncommittedFencedWrite()) {
      scanAfterCommit(call, scan, arrivalMicros);
    } else {
      scanKeys(call, scan, arrivalMicros);
    }
  }

  private void scanKeys(ClientCall call, Operation.Scan scan, long arrivalMicros) {
    long readIndex = committed.header.appliedIndex;
    if (committed.leases.getFirstDeadlineMicros() <= arrivalMicros) {
      expireAndRescan(call, scan, arrivalMicros, List.of());
      return;
    }
    responder.suspendCall(call);
    committed.readStoredState(
        view -> readPage(view, committed.keyspace, scan, arrivalMicros),
        page -> {
          if (!responder.resumeCall(call)) {
            return;
          }
          List<Key> dueKeys =
              page.rows.entrySet().stream()
                  .filter(row -> row.getValue().isTtlExpired(arrivalMicros))
                  .map(Map.Entry::getKey)
                  .toList();
          if (dueKeys.isEmpty()) {
            responder.sendObservedResult(call, readIndex, createKeyPage(page, readIndex));
          } else {
            committed.loads.addTask(
                new KeyAccess(dueKeys, List.of()),
                responder.createContinuation(
                    call, () -> expireAndRescan(call, scan, arrivalMicros, dueKeys)));
          }
        });
  }

  private void expireAndRescan(
      ClientCall call, Operation.Scan scan, long arrivalMicros, List<Key> dueKeys) {
    if (call.isExpired()) {
      call.sendResult(
          new Result.Failure(
              ErrorCode.UNAVAILABLE,
              "scan reached its deadline while expired keys were being removed"));
      return;
    }
    expireDueState.accept(dueKeys);
    scanAfterCommit(call, scan, arrivalMicros);
  }

  private void scanAfterCommit(ClientCall call, Operation.Scan scan, long arrivalMicros) {
    log.awaitReply(
        state.getLastIndex(),
        call.getRequest().clockRange(),
        responder.createContinuation(call, () -> scanKeys(call, scan, arrivalMicros)));
  }

  private Result createKeyPage(StoredPage page, long readIndex) {
    long timeMicros = state.readClock();
    List<ScanRow> rows = new ArrayList<>(page.rows.size());
    page.rows.forEach(
        (key, row) ->
            rows.add(
                new ScanRow(
                    key.bytes,
                    row.copyValue(),
                    row.getVersion(),
                    row.leaseId(),
                    row.getRemainingTtlMillis(timeMicros))));
    return new Result.KeyPage(rows, page.hasMore, readIndex);
  }

  private boolean isExpired(Row row, long timeMicros) {
    Lease lease = committed.leases.findLease(row.leaseId());
    return lease == null ? row.isTtlExpired(timeMicros) : lease.deadlineMicros <= timeMicros;
  }

  /**
   * Runs on the scanner. Due keys do not count towards the limit, so that a small limit still
   * expires them in large batches.
   */
  private static StoredPage readPage(
      StateStore.View view, Keyspace keyspace, Operation.Scan scan, long arrivalMicros)
      throws IOException {
    byte[] fromKey =
        keyspace.createKey(Keyspace.KEYS, Key.getPageStart(scan.prefix(), scan.startAfter()).bytes);
    byte[] toKey = Keyspace.getPrefixEnd(keyspace.createKey(Keyspace.KEYS, scan.prefix()));
    boolean includesInternalKeys = Keys.isInternal(scan.prefix());
    StoredPage page = new StoredPage();
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return page;
    }
    view.scanRows(
        fromKey,
        toKey,
        (storeKey, value) -> {
          byte[] key = Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length);
          if (!includesInternalKeys && Keys.isInternal(key)) {
            return true;
          }
          page.hasMore = page.liveRowCount >= scan.limit() || page.byteCount >= MAX_PAGE_BYTES;
          if (!page.hasMore) {
            Row row = Row.decode(value);
            page.rows.put(new Key(key), row);
            page.liveRowCount += row.isTtlExpired(arrivalMicros) ? 0 : 1;
            page.byteCount += key.length + value.length + ROW_OVERHEAD_BYTES;
          }
          return !page.hasMore;
        });
    return page;
  }
}
