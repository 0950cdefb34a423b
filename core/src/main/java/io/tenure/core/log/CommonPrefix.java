package io.tenure.core.log;

import io.tenure.core.state.PartitionState;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.RecoveredLog;
import io.tenure.protocol.log.LogRecord;
import java.util.List;

/**
 * Keeps the history of a log that start-up must reset because it does not lead to its state (R23).
 *
 * <p>After an interrupted install, the log can hold committed records that a recovery has lost
 * (R7). After damage to the journal's last batch, it is a prefix of the state's history. The store
 * cannot distinguish the two, so only the records that the state is known to include are kept.
 */
final class CommonPrefix {
  private static final int READ_BYTES = 64 << 10;

  private final LogStore store;
  private final PartitionState state;
  private final RecoveredLog stored;
  private final Runnable onDone;

  private CommonPrefix(LogStore store, PartitionState state, RecoveredLog stored, Runnable onDone) {
    this.store = store;
    this.state = state;
    this.stored = stored;
    this.onDone = onDone;
  }

  /**
   * Makes the next reset keep the common prefix. If it excludes a committed record, the reset keeps
   * what the interrupted install has selected.
   */
  static void keepRecords(
      LogStore store, PartitionState state, RecoveredLog stored, Runnable onDone) {
    new CommonPrefix(store, state, stored, onDone).searchBackward(stored.lastIndex());
  }

  private void searchBackward(long maxIndex) {
    int partition = stored.partition();
    store.readIntactBackward(
        partition, store.getLastIntactIndex(partition, maxIndex), READ_BYTES, this::searchRecords);
  }

  private void searchRecords(List<LogRecord> records) {
    for (LogRecord record : records.reversed()) {
      if (state.includesPosition(record.getPosition())) {
        store.markCommitted(stored.partition(), record.getIndex());
        if (state.getHistoryFloor() == 0) {
          store.keepLevel2History(stored.partition(), record.getIndex(), onDone);
        } else {
          store.keepHistory(stored.partition(), record.getIndex(), onDone);
        }
        return;
      }
      if (record.getIndex() <= stored.commitIndex()) {
        onDone.run();
        return;
      }
    }
    if (records.isEmpty()) {
      onDone.run();
    } else {
      searchBackward(records.getFirst().getPreviousIndex());
    }
  }
}
