package io.tenure.verification.simulator;

import io.tenure.core.manager.proto.Command;
import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives what happens inside the servers, at the instant at which it happens. It must not inject
 * a fault directly, but may schedule one.
 */
public interface ClusterObserver {
  /** Some manager is about to apply the committed {@code command}. */
  default void onManagerCommand(Command command) {}

  /** A manager has applied a command or installed a snapshot. */
  default void onMapApplied(SimulatedManager manager, ClusterMap map) {}

  /**
   * The first manager has applied a command that changed a configuration, possibly by several
   * epochs.
   */
  default void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {}

  default void onAppended(SimulatedNode node, int partition, LogRecord record) {}

  /** A replica is about to remove its records at and above {@code fromIndex}. */
  default void onTruncating(SimulatedNode node, int partition, long fromIndex) {}

  /** A replica's log was recovered, deleted or moved to a snapshot. */
  default void onLogReplaced(SimulatedNode node, int partition) {}

  /**
   * A log store has reported {@code bounds}.
   *
   * @param trimDue whether the disk and true time allow the deletions that the trim mark states
   */
  default void onHistoryBounds(
      SimulatedNode node, int partition, HistoryBounds bounds, boolean trimDue) {}

  /** A log with records committed up to {@code commitIndex} was moved to {@code baseIndex}. */
  default void onLogReset(
      SimulatedNode node,
      int partition,
      long commitIndex,
      long baseIndex,
      HistoryBounds before,
      HistoryBounds after) {}

  /** A replica commits {@code record}, or reads it from below its commit index. */
  default void onReplicaCommitted(SimulatedNode node, int partition, LogRecord record) {}

  /** The first replica has committed {@code record}, which now ends the {@link CommittedLog}. */
  default void onCommitted(int partition, LogRecord record, List<Effect> effects) {}

  /** A forced recovery has removed {@code records} from the end of the {@link CommittedLog}. */
  default void onRecordsLost(int partition, List<LogRecord> records) {}

  /**
   * That recovery has applied {@code record} in their place. It never committed under R1, and its
   * caller may have been refused or have repeated it since, so no client's result is checked
   * against it.
   */
  default void onRecordRecovered(int partition, LogRecord record, List<Effect> effects) {}

  /**
   * A replica of either site of a pair commits {@code record}, even a lost one, or without a record
   * installs a snapshot at {@code index}.
   */
  default void onSiteCommitted(
      SimulatedNode node, int partition, long index, @Nullable LogRecord record) {}

  /**
   * The site of {@code map} is promoted without {@code lostRecords}, which are listed by partition.
   */
  default void onPromoted(ClusterMap map, List<List<LogRecord>> lostRecords) {}

  /** The machine of {@code host} and its clock have stopped. */
  default void onFrozen(SimulatedHost host) {}

  /** An injected fault has altered a stored row. */
  default void onStateAltered() {}

  /** An observer that also runs after every simulation event, which is costly. */
  interface EventObserver extends ClusterObserver {
    void onEventEnded();
  }
}
