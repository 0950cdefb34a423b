package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Origins;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the loaded values of a transaction. See journal/transaction-reads.md. */
final class TransactionReader {
  private static final Result VALUES_DROPPED =
      new Result.Failure(
          ErrorCode.UNAVAILABLE, "the values of the transaction changed while they were loaded");

  private final SpeculativeState state;

  TransactionReader(SpeculativeState state) {
    this.state = state;
  }

  /**
   * Returns a refusal unless the values that {@code transaction} returns or compares are usable.
   */
  @Nullable Result checkValues(Operation.Transaction transaction, ClientCall call) {
    List<Row> rows =
        KeyAccess.listValueKeys(transaction).stream().map(state::getLatestRow).toList();
    long byteCount = countValueBytes(rows);
    if (byteCount > Limits.MAX_TRANSACTION_BYTES) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "the keys that the transaction gets or compares have %d bytes of values; the limit is %d"
              .formatted(byteCount, Limits.MAX_TRANSACTION_BYTES));
    }
    if (!rows.stream().allMatch(Row::hasValue)) {
      // The committed rows were above the limit, and an uncommitted record has replaced some.
      return VALUES_DROPPED;
    }
    if (!transaction.isWrite()) {
      return null;
    }
    long storedBytes =
        countValueBytes(listKeys(transaction).stream().map(state::getLatestRow).toList());
    if (storedBytes > Limits.MAX_STORED_READ_BYTES) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          ("the transaction gets %d bytes of values; the limit is %d if it also writes, so get"
                  + " them first and require their versions")
              .formatted(storedBytes, Limits.MAX_STORED_READ_BYTES));
    }
    return call.reserveResponse(Math.toIntExact(storedBytes))
        ? null
        : call.getCaller().buffers().createRefusal("the values of a transaction");
  }

  /** Returns the rows of the existing keys among those that {@code transaction} gets. */
  List<ScanRow> readRows(Operation.Transaction transaction) {
    return listKeys(transaction).stream()
        .filter(key -> state.getLatestRow(key).isPresent())
        .map(this::readRow)
        .toList();
  }

  /** Returns an index at which all that {@code transaction} has observed was as it is now. */
  long getObservedIndex(Operation.Transaction transaction) {
    if (!transaction.conditions().isEmpty()) {
      return state.getLastIndex();
    }
    return listKeys(transaction).stream()
        .mapToLong(key -> state.getLatestRow(key).changeIndex())
        .reduce(state.committed.header.appliedIndex, Math::max);
  }

  private ScanRow readRow(Key key) {
    Row row = state.getLatestRow(key);
    return new ScanRow(
        key.bytes,
        row.copyValue(),
        row.getVersion(),
        Origins.toLeaseId(row.leaseId()),
        row.getRemainingTtlMillis(state.getTtlTimeMicros(row)));
  }

  private static List<Key> listKeys(Operation.Transaction transaction) {
    return transaction.readKeys().stream().map(Key::new).distinct().toList();
  }

  private static long countValueBytes(List<Row> rows) {
    return rows.stream().filter(Row::isPresent).mapToLong(Row::valueLength).sum();
  }
}
