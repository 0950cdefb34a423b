package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.Row;
import io.tenure.core.state.rows.RowCache;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.Result;
import java.util.List;

/**
 * Answers gets from committed state, after the commit of fenced writes (R18).
 *
 * <p>A key that is past its deadline is expired by a record before the reply. Merely hiding it
 * would let it reappear under a new primary whose clock is behind.
 */
final class KeyReader {
  private final SpeculativeState state;
  private final CommittedState committed;
  private final Responder responder;
  private final LeaseLifecycle lifecycle;
  private final KeySweeper sweeper;

  KeyReader(
      SpeculativeState state, Responder responder, LeaseLifecycle lifecycle, KeySweeper sweeper) {
    this.state = state;
    this.committed = state.committed;
    this.responder = responder;
    this.lifecycle = lifecycle;
    this.sweeper = sweeper;
  }

  /** Answers a get of the loaded {@code key}. */
  void readKey(ClientCall call, Key key, Row committedRow) {
    boolean readsLatest =
        state.hasUncommittedFencedWrite() && committed.rows.findUncommittedRow(key) != null;
    Row row = readsLatest ? state.getLatestRow(key) : committedRow;
    long readIndex = readsLatest ? state.getLastIndex() : committed.header.appliedIndex;
    boolean canExpire = row.deadlineMicros() != 0 || row.leaseId() > LeaseIds.NONE;
    if (canExpire && isExpired(row, state.readClock())) {
      lifecycle.expireObservedLeases(call.getRequest().operation(), List.of(key));
      sweeper.expireDueKeys(List.of(key));
      row = state.getLatestRow(key);
      readIndex = state.getLastIndex();
    }
    responder.sendObservedResult(
        call,
        readIndex,
        row.isPresent() ? createResult(call, row, readIndex) : new Result.NotFound(readIndex));
  }

  /** Copies a small value, whose array the cache may change before the reply is confirmed. */
  private Result createResult(ClientCall call, Row row, long readIndex) {
    byte[] array = row.array();
    int valueOffset = row.valueOffset();
    if (row.valueLength() <= RowCache.MAX_COPIED_ROW_BYTES) {
      array = call.allocateValueBuffer(row.valueLength());
      System.arraycopy(row.array(), valueOffset, array, 0, row.valueLength());
      valueOffset = 0;
    }
    return new Result.Found(
        array,
        valueOffset,
        row.valueLength(),
        row.getVersion(),
        readIndex,
        Origins.toLeaseId(row.leaseId()),
        row.deadlineMicros() == 0 ? 0 : row.getRemainingTtlMillis(state.getTtlTimeMicros(row)));
  }

  /** Also returns true if an uncommitted record has ended the row's lease. */
  private boolean isExpired(Row row, long timeMicros) {
    return row.isTtlExpired(state.getTtlTimeMicros(row))
        || state.leases.mayHaveEnded(row.leaseId(), timeMicros);
  }
}
