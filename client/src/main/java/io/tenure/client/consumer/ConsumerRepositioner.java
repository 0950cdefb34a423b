package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.Slots;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Moves the cursor of a stopped consumer, by replacing its definition with one that starts there.
 */
final class ConsumerRepositioner {
  private final ConsumerStore store;
  private final ConsumerDefinition definition;

  ConsumerRepositioner(ConsumerStore store) {
    this.store = store;
    definition = store.loadDefinition();
    store.checkCluster(definition);
    store.checkStopped();
    if (store.hasApplicationCursors(definition)) {
      throw new IllegalArgumentException(
          "the application stores the cursors of consumer %s; change them there, or delete them and the consumer"
              .formatted(store.name));
    }
  }

  void resetCursor(FeedOptions start) {
    FeedOptions options = definition.applyFilter(start).partitions(definition.start().partitions());
    FeedCursor cursor;
    try (FeedReader reader = store.client.openFeed(options)) {
      cursor = reader.cursor();
    }
    int expiredCount = store.client.measureLag(List.of(cursor)).get(0).expiredPartitionCount();
    if (expiredCount > 0) {
      throw new RefusedException(
          TenureException.Code.CURSOR_EXPIRED,
          "the cursor has expired in %d partitions".formatted(expiredCount));
    }
    store.replaceStart(definition, cursor);
  }

  /** Refuses to pass any other change, so that a repeated call skips nothing more. */
  void skipChange(String changeId) {
    if (!changeId.matches("[0-9]{1,5}\\.[0-9]+\\.[\\w-]+")) {
      throw new IllegalArgumentException(
          "change id is '%.100s'; expected one such as 54.2.kb3JkZXIvMTc".formatted(changeId));
    }
    int partition = findPartition(changeId);
    FeedCursor stored = Futures.await(store.loadCursors(definition)).computeMergedCursor();
    List<FeedCursor> parts = new ArrayList<>();
    parts.add(readPastChange(stored.selectPartitions(List.of(partition)), changeId));
    List<Integer> others =
        stored.partitions().stream().filter(other -> other != partition).toList();
    if (!others.isEmpty()) {
      parts.add(stored.selectPartitions(others));
    }
    store.replaceStart(definition, FeedCursor.merge(parts));
  }

  /** A restored key's id starts with its partition in the earlier cluster. */
  private int findPartition(String changeId) {
    String[] fields = changeId.split("\\.", 3);
    return fields[2].matches("[kl].+")
        ? Slots.getPartition(
            Base64.getUrlDecoder().decode(fields[2].substring(1)), store.client.getPartitionCount())
        : Integer.parseInt(fields[0]);
  }

  /**
   * Each reader of an expired cursor gets the gap at the index of its own start, so the ids differ.
   * The cursor after a gap is at or above that index, so a repeated call skips no later gap.
   */
  private static boolean isGapAfter(String changeId, FeedCursor cursor) {
    return changeId.matches("[0-9]+\\.[0-9]{1,18}\\.gap")
        && Long.parseLong(changeId.split("\\.", 3)[1])
            > PositionCursor.of(cursor).getHighestIndex();
  }

  private FeedCursor readPastChange(FeedCursor cursor, String changeId) {
    String nextId = "none";
    FeedOptions options = definition.createFeedOptions(cursor).untilCaughtUp();
    boolean skipsGap = isGapAfter(changeId, cursor);
    try (FeedReader reader =
        store.client.openFeed(skipsGap ? options.snapshotIfExpired() : options)) {
      for (FeedBatch batch : reader) {
        if (!batch.changes().isEmpty()) {
          Change next = batch.changes().get(0);
          nextId = next.id();
          if (skipsGap ? next.kind() == Change.Kind.HISTORY_GAP : nextId.equals(changeId)) {
            return batch.cursorAfter(1);
          }
          break;
        }
      }
    }
    throw new ConditionFailedException(
        "the next change of consumer %s in partition %d is %s, not %.1400s; only the next one can be skipped"
            .formatted(store.name, cursor.partitions().get(0), nextId, changeId));
  }
}
