package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.Row;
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
    Result result =
        row.isPresent()
            ? new Result.Found(
                row.array(),
                row.valueOffset(),
                row.valueLength(),
                row.getVersion(),
                readIndex,
                Origins.toLeaseId(row.leaseId()),
                row.getRemainingTtlMillis(state.getTtlTimeMicros(row)))
            : new Result.NotFound(readIndex);
    responder.sendObservedResult(call, readIndex, result);
  }

  /** Also returns true if an uncommitted record has ended the row's lease. */
  private boolean isExpired(Row row, long timeMicros) {
    return row.isTtlExpired(state.getTtlTimeMicros(row))
        || state.leases.mayHaveEnded(row.leaseId(), timeMicros);
  }
}
