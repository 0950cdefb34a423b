package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A reader's batch, which polls return in slices until all of it is acknowledged. */
final class PendingBatch {
  /** The changes of one poll, which start at {@code offset} of {@code batch}. */
  record Slice(PendingBatch batch, int offset, List<Change> changes) {
    void acknowledgeChanges(int changeCount) {
      batch.acknowledgedCount.accumulateAndGet(offset + changeCount, Math::max);
    }

    int getAcknowledgedCount() {
      return batch.getAcknowledgedCount() - offset;
    }
  }

  private final FeedBatch batch;
  private final List<Change> changes;
  private final AtomicInteger acknowledgedCount = new AtomicInteger();

  PendingBatch(FeedBatch batch) {
    this.batch = batch;
    this.changes = batch.changes();
  }

  int getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  boolean isAcknowledged() {
    return getAcknowledgedCount() == changes.size();
  }

  FeedCursor getCursorAfter(int changeCount) {
    return batch.cursorAfter(changeCount);
  }

  /**
   * Returns the next unacknowledged changes. They end with a record, so they exceed {@code
   * maxCount} if the first record does.
   */
  Slice createSlice(int maxCount) {
    int offset = getAcknowledgedCount();
    int end = offset + Math.min(maxCount, changes.size() - offset);
    while (end > offset + 1 && continuesRecord(end)) {
      end--;
    }
    while (continuesRecord(end)) {
      end++;
    }
    return new Slice(this, offset, changes.subList(offset, end));
  }

  private boolean continuesRecord(int offset) {
    if (offset == changes.size()) {
      return false;
    }
    Change previous = changes.get(offset - 1);
    Change change = changes.get(offset);
    return !change.isSnapshot()
        && change.partition() == previous.partition()
        && change.index() == previous.index();
  }
}
