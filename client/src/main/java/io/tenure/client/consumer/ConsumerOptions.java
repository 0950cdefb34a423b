package io.tenure.client.consumer;

import io.tenure.client.FeedOptions;
import io.tenure.client.LeaseOptions;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Immutable options of one instance of a named consumer. */
public final class ConsumerOptions {
  private static final Duration DEFAULT_PROCESSING_TIMEOUT = Duration.ofMinutes(5);

  final FeedOptions feed;
  final String label;
  final LeaseOptions lease;

  /** Null for the default. */
  private final @Nullable Duration processingTimeout;

  final int maxBatchChanges;
  final @Nullable ShardListener shardListener;

  private ConsumerOptions(
      FeedOptions feed,
      String label,
      LeaseOptions lease,
      @Nullable Duration processingTimeout,
      int maxBatchChanges,
      @Nullable ShardListener shardListener) {
    this.shardListener = shardListener;
    this.maxBatchChanges = maxBatchChanges;
    this.feed = feed;
    this.label = label;
    this.lease = lease;
    this.processingTimeout = processingTimeout;
  }

  /**
   * The start of {@code feed} applies only if the consumer is new. Its filter must be the same for
   * all instances.
   */
  public static ConsumerOptions of(FeedOptions feed) {
    return new ConsumerOptions(
        feed, "pid " + ProcessHandle.current().pid(), LeaseOptions.defaults(), null, 500, null);
  }

  long getProcessingTimeoutNanos() {
    return Objects.requireNonNullElse(processingTimeout, DEFAULT_PROCESSING_TIMEOUT).toNanos();
  }

  boolean hasDefaultProcessingTimeout() {
    return processingTimeout == null;
  }

  /** Sets the label that identifies this instance to operators. */
  public ConsumerOptions label(String label) {
    Limits.checkRange(
        "label length in bytes",
        Operations.encodeText("label", label).length,
        0,
        Limits.MAX_HOLDER_BYTES);
    return new ConsumerOptions(
        feed, label, lease, processingTimeout, maxBatchChanges, shardListener);
  }

  /**
   * Sets how long a crashed or paused instance keeps its partitions, from 1 s to 1 h. Default: 10
   * s.
   */
  public ConsumerOptions ttl(Duration ttl) {
    return new ConsumerOptions(
        feed, label, LeaseOptions.ttl(ttl), processingTimeout, maxBatchChanges, shardListener);
  }

  /**
   * Sets the time between two polls after which the instance stops renewing its lease. Default: 5
   * minutes, or twice the time of an acknowledged batch that has outlasted the timeout.
   */
  public ConsumerOptions processingTimeout(Duration timeout) {
    Limits.checkRange(
        "processingTimeout in ms",
        TimeUnit.MILLISECONDS.convert(timeout),
        1,
        TimeUnit.DAYS.toMillis(1));
    return new ConsumerOptions(feed, label, lease, timeout, maxBatchChanges, shardListener);
  }

  /**
   * Sets the most changes that a poll returns, unless one transaction has more. Default: 500. A
   * poll returns fewer if that many would take over a quarter of {@link #processingTimeout}.
   */
  public ConsumerOptions maxBatchChanges(int changeCount) {
    Limits.checkRange("maxBatchChanges", changeCount, 1, Integer.MAX_VALUE);
    return new ConsumerOptions(feed, label, lease, processingTimeout, changeCount, shardListener);
  }

  /**
   * Makes the application store each shard's cursor with its output, which applies every change
   * exactly once. All instances must do so. See {@link FeedConsumer#getCursorsToStore}.
   */
  public ConsumerOptions applicationCursors(ShardListener listener) {
    return new ConsumerOptions(
        feed,
        label,
        lease,
        processingTimeout,
        maxBatchChanges,
        Objects.requireNonNull(listener, "listener"));
  }
}
