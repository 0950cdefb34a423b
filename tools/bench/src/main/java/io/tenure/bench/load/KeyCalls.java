package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.KeyTracker;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends calls on one keyspace, and measures and checks their replies. Thread-safe. */
final class KeyCalls {
  private final LoadContext context;
  private final Keyspace keyspace;
  private final KeyTracker tracker;

  /** One of the forms of put. */
  @FunctionalInterface
  interface PutSender {
    CompletableFuture<Reply> sendPut(String key, byte[] value);
  }

  KeyCalls(LoadContext context, Keyspace keyspace) {
    this.context = context;
    this.keyspace = keyspace;
    this.tracker = keyspace.tracker();
  }

  int getKeyCount() {
    return keyspace.keyCount();
  }

  CompletableFuture<Reply> get(StoreClient client, int rank, long intendedNanos) {
    String key = keyspace.keys().apply(rank);
    KeyTracker.Observation before = tracker.getObservation(rank);
    return client
        .get(key)
        .thenApply(
            reply -> {
              context.metrics.recordReply(Metric.GET, intendedNanos, reply);
              if (reply.isOk()) {
                tracker.checkRead(rank, key, before, reply, Findings.Check.STALE_READ);
              }
              return reply;
            });
  }

  /** {@code expectedVersion} is positive if {@code sender} requires that version. */
  CompletableFuture<Reply> put(
      Metric metric,
      int rank,
      long expectedVersion,
      long intendedNanos,
      RandomGenerator random,
      PutSender sender) {
    String key = keyspace.keys().apply(rank);
    long writeId = context.allocateWriteId();
    byte[] value = keyspace.values().createValue(key, writeId, intendedNanos, random);
    KeyTracker.Observation before = tracker.getObservation(rank);
    return sender
        .sendPut(key, value)
        .thenApply(
            reply -> {
              context.metrics.recordReply(metric, intendedNanos, reply);
              context.ledger.recordPut(writeId, reply);
              if (reply.isOk()) {
                tracker.checkPut(rank, key, before, expectedVersion, reply.version(), writeId);
              }
              return reply;
            });
  }

  CompletableFuture<?> delete(StoreClient client, int rank, long intendedNanos) {
    String key = keyspace.keys().apply(rank);
    tracker.recordDeleteStart(rank);
    return client
        .delete(key)
        .thenAccept(
            reply -> {
              context.metrics.recordReply(Metric.DELETE, intendedNanos, reply);
              context.ledger.recordDelete(key, reply);
              tracker.recordDeleteEnd(rank, reply);
            });
  }
}
