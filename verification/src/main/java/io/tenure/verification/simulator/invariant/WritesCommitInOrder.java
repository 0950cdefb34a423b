package io.tenure.verification.simulator.invariant;

import io.tenure.client.DeleteResult;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * R22: a client's writes to a partition commit in the order sent, whatever their outcomes are.
 * {@link PipelinesMatchModel} covers the calls that leave no record.
 */
public final class WritesCommitInOrder extends Invariant {
  private record Sender(SimulatedClient client, int partition) {}

  private record Write(Sender sender, long sequence) {}

  private final Map<Long, Write> writesByValueId = new HashMap<>();
  private final Map<Sender, NavigableMap<Long, Long>> indexesBySenderAndSequence = new HashMap<>();
  private long lastSequence;

  public WritesCommitInOrder(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Notes that {@code client} sends a put or a transaction that writes {@code value} now. */
  public void trackPut(SimulatedClient client, String key, byte[] value) {
    writesByValueId.put(WriteResultsMatchLog.getValueId(value), createWrite(client, key));
  }

  /** Notes that {@code client} has just sent the delete {@code call}. */
  public CompletableFuture<DeleteResult> trackDelete(
      SimulatedClient client, String key, CompletableFuture<DeleteResult> call) {
    Write write = createWrite(client, key);
    return call.whenComplete(
        (result, failure) -> {
          if (failure == null && result.existed()) {
            checkOrder(write, result.version());
          }
        });
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      Write write =
          effect instanceof Effect.Put put
              ? writesByValueId.remove(WriteResultsMatchLog.getValueId(put.value()))
              : null;
      if (write != null) {
        checkOrder(write, record.getIndex());
      }
    }
  }

  private Write createWrite(SimulatedClient client, String key) {
    return new Write(new Sender(client, cluster.getPartition(key)), ++lastSequence);
  }

  private void checkOrder(Write write, long index) {
    NavigableMap<Long, Long> indexes =
        indexesBySenderAndSequence.computeIfAbsent(write.sender, _ -> new TreeMap<>());
    Map.Entry<Long, Long> earlier = indexes.lowerEntry(write.sequence);
    Map.Entry<Long, Long> later = indexes.higherEntry(write.sequence);
    checkCondition(
        (earlier == null || earlier.getValue() < index)
            && (later == null || index < later.getValue()),
        "partition %d: write %d of %s has index %d, between the writes (sequence=index) %s and %s",
        write.sender.partition,
        write.sequence,
        write.sender.client,
        index,
        earlier,
        later);
    indexes.put(write.sequence, index);
  }
}
