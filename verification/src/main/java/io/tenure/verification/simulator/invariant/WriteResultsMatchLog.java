package io.tenure.verification.simulator.invariant;

import io.tenure.core.store.HistoryBounds;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryRecorder;
import io.tenure.protocol.Keys;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * P1, P2 and R10: an acknowledged put is committed at its version, a refused one never commits, and
 * none commits twice. An intent is applied again only if a forced recovery has kept it and lost the
 * record that applied it (T12).
 */
public final class WriteResultsMatchLog extends Invariant {
  /** The indexes between the end of a recovered replica and the start of its new generation. */
  private record LostRange(int partition, long lastKeptIndex, long generationIndex) {}

  private final List<LostRange> lostRanges = new ArrayList<>();
  private final Map<Long, LogRecord> recordsByValueId = new HashMap<>();
  private final Map<Long, Throwable> refusalsByValueId = new HashMap<>();
  private long lastValueId;

  public WriteResultsMatchLog(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Creates a unique value of at least {@code byteCount} bytes. Every put must use one. */
  public byte[] createValue(int byteCount) {
    byte[] value = new byte[Math.max(byteCount, Long.BYTES)];
    cluster.getSimulation().getRandom().nextBytes(value);
    return ByteBuffer.wrap(value).putLong(++lastValueId).array();
  }

  /** Returns the id of a value from {@link #createValue}. A counter's digits are its id. */
  static long getValueId(byte[] value) {
    return ByteBuffer.wrap(Arrays.copyOf(value, Long.BYTES)).getLong();
  }

  /** Checks the outcome of {@code call}, which writes {@code value} and returns its version. */
  public CompletableFuture<Long> checkWrite(byte[] value, CompletableFuture<Long> call) {
    long valueId = getValueId(value);
    return call.whenComplete(
        (version, failure) -> {
          LogRecord record = recordsByValueId.get(valueId);
          Long index = record == null ? null : record.getIndex();
          if (failure == null) {
            checkCondition(
                version.equals(index),
                "value %d was acknowledged at version %d; its committed index is %s",
                valueId,
                version,
                index);
          } else if (HistoryRecorder.classifyFailure(failure) != HistoryEvent.Outcome.UNKNOWN) {
            checkCondition(
                index == null,
                "value %d is committed at index %s, but was refused with %s",
                valueId,
                index,
                failure);
            refusalsByValueId.put(valueId, failure);
          }
        });
  }

  @Override
  public void onLogReset(
      SimulatedNode node,
      int partition,
      long commitIndex,
      long baseIndex,
      HistoryBounds before,
      HistoryBounds after) {
    PartitionConfig config = cluster.getConfig(partition);
    if (baseIndex > 0
        && baseIndex == config.generationIndex()
        && config.primary().nodeId() == node.getNodeId()) {
      lostRanges.add(new LostRange(partition, commitIndex, baseIndex));
    }
  }

  private boolean isLost(int partition, LogRecord record) {
    long index = record.getIndex();
    return !record.equals(cluster.getCommittedLog(partition).findRecord(index))
        || lostRanges.stream()
            .anyMatch(
                range ->
                    range.partition == partition
                        && index > range.lastKeptIndex
                        && index <= range.generationIndex);
  }

  private static boolean applySameIntent(LogRecord first, LogRecord second) {
    return TransactionEntry.readEntry(first.openBody()) instanceof TransactionEntry.Commit earlier
        && TransactionEntry.readEntry(second.openBody()) instanceof TransactionEntry.Commit later
        && earlier.prepareIndex() == later.prepareIndex();
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      // A dead letter repeats its job's value, once, which JobAttemptsAreCounted checks.
      if (effect instanceof Effect.Put put
          && !Keys.isInternal(put.key())
          && !TransactionsAreSerializable.isCounter(CommittedModel.decodeKey(put))
          && !CommittedModel.decodeKey(put).startsWith(JobAttemptsAreCounted.POLICY.prefix())) {
        long valueId = getValueId(put.value());
        LogRecord earlier = recordsByValueId.put(valueId, record);
        Throwable refusal = refusalsByValueId.get(valueId);
        checkCondition(
            earlier == null || (isLost(partition, earlier) && applySameIntent(earlier, record)),
            "partition %d: %s repeats the put of %s",
            partition,
            record,
            earlier);
        checkCondition(
            refusal == null,
            "partition %d: %s commits a put that was refused with %s",
            partition,
            record,
            refusal);
      }
    }
  }
}
