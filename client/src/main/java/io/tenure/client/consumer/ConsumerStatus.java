package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A named consumer's filter, running instances and progress.
 *
 * @param prefix the prefix, or several with commas between them
 * @param kinds empty if the consumer's definition or cursor is unreadable. It then counts as
 *     expired, and its prefix and cursor have no meaning.
 * @param cursor the committed position
 * @param lag the lag of {@code cursor}
 */
public record ConsumerStatus(
    String name,
    String prefix,
    Set<Change.Kind> kinds,
    List<Instance> instances,
    FeedCursor cursor,
    FeedLag lag) {
  /** The threshold of the alert TenureConsumerStalled. */
  private static final Duration WARNING_AGE = Duration.ofMinutes(2);

  /** An instance with a live lease, and the partitions that it owns. */
  public record Instance(String label, long leaseId, List<Integer> partitions) {}

  /** Returns a message for operators if the consumer is far behind or has lost history. */
  public Optional<String> findWarning() {
    if (kinds.isEmpty()) {
      return Optional.of(
          "consumer %s has an unreadable definition or cursor; delete it and start from a snapshot"
              .formatted(name));
    }
    if (lag.expiredPartitionCount() > 0) {
      return Optional.of(
          "consumer %s is behind the retained history in %d partitions; delete it and start from a snapshot"
              .formatted(name, lag.expiredPartitionCount()));
    }
    return needsWarning(lag)
        ? Optional.of(
            "consumer %s is %d s behind%s, and history is retained for %d s"
                .formatted(
                    name,
                    lag.age().toSeconds(),
                    instances.isEmpty() ? " with no running instance" : "",
                    lag.retention().toSeconds()))
        : Optional.empty();
  }

  static boolean needsWarning(FeedLag lag) {
    return lag.isAtRisk() || lag.age().compareTo(WARNING_AGE) > 0;
  }
}
