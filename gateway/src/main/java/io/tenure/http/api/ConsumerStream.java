package io.tenure.http.api;

import io.tenure.client.Change;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs an instance of a named consumer for an HTTP caller, one batch at a time. Acknowledgements
 * pass through the cluster, so the caller may send them to any server.
 */
final class ConsumerStream {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private static final long MIN_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Checking for the acknowledgement prolongs a batch by at most one part in this many. */
  private static final int CHECK_DELAY_DIVISOR = 4;

  private final Exchange exchange;
  private final EventStream events;
  private final FeedConsumer consumer;
  private final Duration processingTimeout;
  private long nextHeartbeatNanos = System.nanoTime();

  ConsumerStream(
      Exchange exchange, EventStream events, FeedConsumer consumer, Duration processingTimeout) {
    this.exchange = exchange;
    this.events = events;
    this.consumer = consumer;
    this.processingTimeout = processingTimeout;
  }

  /** Blocks until the consumer has caught up, the caller disconnects or the server stops. */
  void copyBatches() {
    while (isOpen() && !consumer.isFinished()) {
      sendHeartbeatIfDue();
      List<Change> changes = consumer.poll(POLL_TIMEOUT);
      if (!changes.isEmpty()) {
        events.sendEvent(
            "changes",
            EventStream.encodeChanges(changes).put("receipt", consumer.getReceipt()),
            "");
        awaitAcknowledgement();
      }
    }
    if (consumer.isFinished()) {
      consumer.close(); // The caller may reset or delete the consumer right after the event.
      events.sendEvent("end", Json.createObject(), "");
    }
  }

  private void awaitAcknowledgement() {
    long startNanos = System.nanoTime();
    boolean open = true;
    while (open) {
      // A caller may acknowledge and disconnect at once, so the last check follows the
      // disconnection.
      open = isOpen();
      long elapsedNanos = System.nanoTime() - startNanos;
      if (consumer.isReceiptAcknowledged()) {
        consumer.acknowledge();
        return;
      }
      if (elapsedNanos > processingTimeout.toNanos()) {
        throw new ApiException(
            ApiError.STALE_TOKEN,
            "receipt %s was not acknowledged within processing_timeout_ms %d; its changes will be delivered again"
                .formatted(consumer.getReceipt(), processingTimeout.toMillis()));
      }
      sendHeartbeatIfDue();
      LockSupport.parkNanos(
          Math.clamp(
              elapsedNanos / CHECK_DELAY_DIVISOR, MIN_CHECK_DELAY_NANOS, POLL_TIMEOUT.toNanos()));
    }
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
}
