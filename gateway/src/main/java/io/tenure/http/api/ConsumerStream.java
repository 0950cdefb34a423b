package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.consumer.Receipts;
import io.tenure.client.consumer.ShardListener;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs an instance of a named consumer for an HTTP caller, one event at a time. Acknowledgements
 * pass through the cluster, so the caller may send them to any server.
 */
final class ConsumerStream implements ShardListener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

  private final Exchange exchange;
  private final EventStream events;
  private final Duration processingTimeout;
  private final boolean applicationCursors;
  private @Nullable Receipts receipts;
  private long nextHeartbeatNanos = System.nanoTime();

  ConsumerStream(
      Exchange exchange,
      EventStream events,
      Duration processingTimeout,
      boolean applicationCursors) {
    this.exchange = exchange;
    this.events = events;
    this.processingTimeout = processingTimeout;
    this.applicationCursors = applicationCursors;
  }

  /** Blocks until the consumer has caught up, the caller disconnects or the server stops. */
  void runInstance(Consumers consumers, String name, ConsumerOptions options) {
    boolean finished;
    try (FeedConsumer consumer =
            consumers.openInstance(
                name, applicationCursors ? options.applicationCursors(this) : options);
        Receipts opened = consumer.openReceipts()) {
      receipts = opened;
      while (isOpen() && !consumer.isFinished()) {
        sendHeartbeatIfDue();
        copyBatch(consumer);
      }
      finished = consumer.isFinished();
    } catch (StreamClosedException _) {
      return;
    }
    // The instance is closed, so the caller may reset or delete the consumer right after the event.
    if (finished) {
      events.sendEvent("end", Json.createObject(), "");
    }
  }

  private void copyBatch(FeedConsumer consumer) {
    List<Change> changes = consumer.poll(POLL_TIMEOUT);
    Map<AssignedShard, FeedCursor> cursors =
        applicationCursors ? consumer.getCursorsToStore() : Map.of();
    if (changes.isEmpty() && cursors.isEmpty()) {
      return;
    }
    ObjectNode data = EventStream.encodeChanges(changes);
    if (applicationCursors) {
      ArrayNode array = data.putArray("cursors");
      cursors.forEach(
          (shard, cursor) -> array.add(encodeShard(shard).put("cursor", cursor.toString())));
    }
    sendAndAwaitReply("changes", data);
    consumer.acknowledge();
  }

  @Override
  public Optional<FeedCursor> onAssigned(AssignedShard shard) {
    return Optional.of(sendAndAwaitReply("assigned", encodeShard(shard)))
        .filter(reply -> !reply.isEmpty())
        .map(FeedCursor::parse);
  }

  @Override
  public void onRevoked(AssignedShard shard) {
    events.sendEvent("revoked", encodeShard(shard), "");
  }

  private static ObjectNode encodeShard(AssignedShard shard) {
    return Json.createObject().put("shard", shard.index()).put("token", shard.fencingToken());
  }

  private String sendAndAwaitReply(String type, ObjectNode data) {
    Receipts pending = Objects.requireNonNull(receipts);
    String receipt = pending.issueReceipt();
    events.sendEvent(type, data.put("receipt", receipt), "");
    long deadlineNanos = System.nanoTime() + processingTimeout.toNanos();
    while (isOpen()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new ApiException(
            ApiError.STALE_TOKEN,
            "receipt %s was not acknowledged within processing_timeout_ms %d; its changes will be delivered again"
                .formatted(receipt, processingTimeout.toMillis()));
      }
      Optional<String> reply =
          pending.pollReply(Duration.ofNanos(Math.min(remainingNanos, POLL_TIMEOUT.toNanos())));
      if (reply.isPresent()) {
        return reply.get();
      }
      sendHeartbeatIfDue();
    }
    // A caller may acknowledge and disconnect at once.
    return pending.fetchReply().orElseThrow(StreamClosedException::new);
  }

  private boolean isOpen() {
    return !exchange.getDisconnection().isDone() && !exchange.getStopRequest().isDone();
  }

  private void sendHeartbeatIfDue() {
    if (System.nanoTime() - nextHeartbeatNanos >= 0) {
      events.sendHeartbeat();
      nextHeartbeatNanos = System.nanoTime() + EventStream.HEARTBEAT_INTERVAL.toNanos();
    }
  }

  /** Ends the instance, also from inside {@link FeedConsumer#poll}. */
  private static final class StreamClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
