package io.tenure.verification.simulator.invariant;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryRecorder;
import io.tenure.protocol.Keys;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * P1, P2 and R10: an acknowledged put is committed at its version, a refused one never commits, and
 * none commits twice.
 */
public final class WriteResultsMatchLog extends Invariant {
  private final Map<Long, Long> indexesByValueId = new HashMap<>();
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
          Long index = indexesByValueId.get(valueId);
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
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      // A dead letter repeats its job's value, once, which JobAttemptsAreCounted checks.
      if (effect instanceof Effect.Put put
          && !Keys.isInternal(put.key())
          && !TransactionsAreSerializable.isCounter(CommittedModel.decodeKey(put))
          && !CommittedModel.decodeKey(put).startsWith(JobAttemptsAreCounted.POLICY.prefix())) {
        long valueId = getValueId(put.value());
        Long earlierIndex = indexesByValueId.put(valueId, record.getIndex());
        Throwable refusal = refusalsByValueId.get(valueId);
        checkCondition(
            earlierIndex == null,
            "partition %d: %s repeats the put at index %s",
            partition,
            record,
            earlierIndex);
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
