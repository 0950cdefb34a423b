package io.tenure.client;

import java.time.Duration;

/**
 * How far a cursor is behind the feed.
 *
 * @param recordCount the log records after the cursor, including those that a filter would omit,
 *     and one for each partition with an unfinished snapshot
 * @param age the age of the oldest of them
 * @param retention the age at which nodes delete records; shorter than the setting if their byte
 *     cap is reached first
 * @param expiredPartitionCount the partitions in which no replica retains the next record
 * @param unavailablePartitionCount the partitions whose lag is unknown, because no replica that
 *     answered could serve the cursor
 * @param snapshotPartitionCount the partitions whose snapshot has rows left to read
 */
public record FeedLag(
    long recordCount,
    Duration age,
    Duration retention,
    int expiredPartitionCount,
    int unavailablePartitionCount,
    int snapshotPartitionCount) {
  /** Creates the lag of a cursor without an unfinished snapshot. */
  public FeedLag(
      long recordCount,
      Duration age,
      Duration retention,
      int expiredPartitionCount,
      int unavailablePartitionCount) {
    this(recordCount, age, retention, expiredPartitionCount, unavailablePartitionCount, 0);
  }

  /** Returns the time until history is lost, unless the reader advances. */
  public Duration getTimeLeft() {
    return expiredPartitionCount > 0 || age.compareTo(retention) > 0
        ? Duration.ZERO
        : retention.minus(age);
  }

  /** Returns whether history is lost already, or {@code age} exceeds half of {@code retention}. */
  public boolean isAtRisk() {
    return expiredPartitionCount > 0 || age.compareTo(retention.dividedBy(2)) > 0;
  }
}
