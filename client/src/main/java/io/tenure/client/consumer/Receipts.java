package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets another process answer a consumer instance through the cluster, with {@link
 * Consumers#acknowledgeReceipt}. One receipt is pending at a time. Used by the polling thread.
 */
public final class Receipts implements AutoCloseable {
  private final ConsumerStore store;
  private final ConsumerInstance instance;
  private @Nullable FeedReader watch;
  private long leaseId;
  private long receiptCount;

  Receipts(ConsumerStore store, ConsumerInstance instance) {
    this.store = store;
    this.instance = instance;
  }

  /** Replaces the pending receipt. Call it after a poll with a result, or in a listener. */
  public String issueReceipt() {
    if (watch == null || leaseId != instance.getLastLeaseId()) {
      close();
      leaseId = instance.getLastLeaseId();
      watch = store.client.watch(WatchOptions.key(store.getAcknowledgementKey(leaseId)));
    }
    receiptCount++;
    return leaseId + "-" + receiptCount;
  }

  /**
   * Waits up to {@code timeout} for the pending receipt's acknowledgement, and returns its reply.
   * It may return an empty result earlier.
   */
  public Optional<String> pollReply(Duration timeout) {
    if (watch == null) {
      throw new IllegalStateException("no receipt is pending");
    }
    return watch.poll(timeout).map(FeedBatch::changes).orElse(List.of()).stream()
        .map(Change::valueAsString)
        .flatMap(value -> parseReply(value).stream())
        .findFirst();
  }

  /** Like {@link #pollReply}, but sees an acknowledgement that has only just been made. */
  public Optional<String> fetchReply() {
    return store
        .client
        .get(store.getAcknowledgementKey(leaseId))
        .flatMap(entry -> parseReply(entry.valueAsString()));
  }

  /** A delayed retry can store the acknowledgement of an earlier receipt. */
  private Optional<String> parseReply(String value) {
    String prefix = encodeReply(receiptCount, "");
    return value.startsWith(prefix)
        ? Optional.of(value.substring(prefix.length()))
        : Optional.empty();
  }

  static String encodeReply(long receiptNumber, String reply) {
    return receiptNumber + "\n" + reply;
  }

  @Override
  public void close() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }
}
