package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.admission.WorkClass;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads a partition's log for the watches that are behind. Each read serves every watch that it
 * reaches, through an index of their filters, so the thousands that arrive after a failover share
 * it.
 */
final class WatchCatchUp {
  private static final int READ_BYTES = 256 << 10;

  /** A read starts at most this far before the watch whose turn it is, to serve others with it. */
  private static final int MAX_SHARED_RECORDS = 8192;

  private final WatchService service;
  private final WatchedPartition owner;

  /** In order of their turns. */
  private final Set<Watch> watches = new LinkedHashSet<>();

  /**
   * What commits during a read. Without it, a busy partition would be ahead again after each one.
   */
  private final ArrayDeque<LogRecord> newRecords = new ArrayDeque<>(0);

  private long newBytes;
  private boolean reading;

  WatchCatchUp(WatchService service, WatchedPartition owner) {
    this.service = service;
    this.owner = owner;
  }

  void addWatch(Watch watch) {
    watches.add(watch);
    if (watch.session.hasRoom(READ_BYTES)) {
      startRead();
    }
  }

  void removeWatch(Watch watch) {
    watches.remove(watch);
  }

  void addCommittedRecord(LogRecord record) {
    if (reading) {
      newRecords.add(record);
      for (newBytes += record.getSize(); newBytes > READ_BYTES; ) {
        newBytes -= newRecords.remove().getSize();
      }
    }
  }

  void startRead() {
    if (!reading && !watches.isEmpty()) {
      reading = true;
      service.context.admission().scheduler().execute(WorkClass.LIVE_FEED, this::readRecords);
    }
  }

  private void readRecords() {
    List<Watch> ready = watches.stream().filter(watch -> watch.session.hasRoom(0)).toList();
    if (ready.isEmpty()) {
      endRead();
      return;
    }
    long minIndex = ready.getFirst().getNextIndex() - MAX_SHARED_RECORDS;
    long fromIndex =
        ready.stream()
            .mapToLong(Watch::getNextIndex)
            .filter(index -> index >= minIndex)
            .min()
            .orElseThrow();
    long toIndex = service.logs.getAppliedIndex(owner.partition);
    Runnable read =
        () -> {
          service.context.counters().increment(Counters.Event.FEED_BACKLOG_READS);
          service.store.read(
              owner.partition,
              fromIndex,
              toIndex,
              READ_BYTES,
              stored -> handleRecords(fromIndex, stored));
        };
    if (service.store.countRecords(owner.partition, fromIndex - 1, toIndex) > MAX_SHARED_RECORDS) {
      service.context.admission().disk().submitRead(READ_BYTES, read);
    } else {
      read.run();
    }
  }

  private void endRead() {
    reading = false;
    newRecords.clear();
    newBytes = 0;
  }

  private void handleRecords(long fromIndex, List<LogRecord> stored) {
    if (stored.isEmpty()) {
      endRead();
      owner.endWatches(
          watch -> watches.contains(watch) && watch.getNextIndex() <= fromIndex,
          service.history.createMissingNotice(owner.partition));
      startRead();
      return;
    }
    List<LogRecord> records = new ArrayList<>(stored);
    for (LogRecord record : newRecords) {
      if (record.getPreviousIndex() == records.getLast().getIndex()) {
        records.add(record);
      }
    }
    endRead();
    List<Watch> served = takeReachedWatches(fromIndex, records);
    FilterIndex<WatchGroup> groups = new FilterIndex<>();
    served.forEach(
        watch -> groups.getOrCreateValue(watch.filter, WatchGroup::new).watches.add(watch));
    List<WatchGroup> matches = new ArrayList<>();
    for (LogRecord record : records) {
      groups.collectMatches(record, matches, WatchGroup::addMatch);
      for (WatchGroup group : matches) {
        for (Watch watch : owner.pushChanges(group, record)) {
          group.watches.remove(watch);
          watches.add(watch); // The next tick retries it.
        }
      }
      matches.clear();
    }
    boolean allRefused = !served.isEmpty() && watches.containsAll(served);
    for (Watch watch : served) {
      if (!watches.contains(watch)) {
        LogRecord last =
            findRecord(records, Math.min(watch.lastIndex, records.getLast().getIndex()));
        if (watch.queuedIndex < last.getIndex()) {
          owner.queuePush(
              watch, WatchGroup.Changes.createEmpty(last.getIndex(), last.getPrimaryEpoch()), 1);
        }
        owner.advanceWatch(watch);
      }
    }
    if (!allRefused) {
      startRead();
    }
  }

  /**
   * Removes the watches that {@code records} continue, and returns those whose position is valid.
   */
  private List<Watch> takeReachedWatches(long fromIndex, List<LogRecord> records) {
    List<Watch> reached = new ArrayList<>();
    for (Watch watch : List.copyOf(watches)) {
      if (watch.getNextIndex() < fromIndex || watch.getNextIndex() > records.getLast().getIndex()) {
        continue;
      }
      watches.remove(watch);
      LogPosition expected = watch.unverifiedRecord;
      watch.unverifiedRecord = null;
      if ((expected != null
              && HistoryChecks.isOtherRecord(findRecord(records, expected.index()), expected))
          || (watch.lastIndex <= records.getLast().getIndex()
              && findRecord(records, watch.lastIndex).getIndex() != watch.lastIndex)) {
        owner.endWatch(
            watch,
            HistoryChecks.createNotice(owner.partition, FeedNotice.Kind.HISTORY_REPLACED, 0));
      } else {
        reached.add(watch);
      }
    }
    return reached;
  }

  /** Returns the first record from {@code index} on, which must not be above the last. */
  private static LogRecord findRecord(List<LogRecord> records, long index) {
    // A recovery's gap can only put the record before the offset that its index suggests.
    int offset = Math.clamp(index - records.getFirst().getIndex(), 0, records.size() - 1);
    while (offset > 0 && records.get(offset - 1).getIndex() >= index) {
      offset--;
    }
    return records.get(offset);
  }
}
