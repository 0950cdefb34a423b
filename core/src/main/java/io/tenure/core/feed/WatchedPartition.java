package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The watches of one partition. A live watch gets each matching record as it commits. One that
 * starts in the past, or whose client has no room, is behind, and the {@link WatchCatchUp} serves
 * it.
 */
final class WatchedPartition {
  final int partition;
  final Set<Watch> watches = new LinkedHashSet<>();
  private final WatchService service;
  private final FilterIndex<WatchGroup> liveGroups = new FilterIndex<>();
  private final List<WatchGroup> matches = new ArrayList<>();
  private final WatchCatchUp catchUp;

  WatchedPartition(WatchService service, int partition) {
    this.service = service;
    this.partition = partition;
    this.catchUp = new WatchCatchUp(service, this);
  }

  void addWatch(Watch watch, LogPosition lastRecord) {
    watches.add(watch);
    watch.returnTick = service.getReturnTick(partition);
    if (service.history.mayBeLost(partition, lastRecord.index())) {
      watch.unverifiedRecord = lastRecord;
    }
    advanceWatch(watch);
  }

  /** Decides what becomes of a watch that is neither live nor behind. */
  void advanceWatch(Watch watch) {
    boolean verified = watch.unverifiedRecord == null;
    if (verified && watch.queuedIndex == watch.lastIndex) {
      removeWatch(watch);
    } else if (verified && watch.queuedIndex == service.logs.getAppliedIndex(partition)) {
      liveGroups.getOrCreateValue(watch.filter, WatchGroup::new).watches.add(watch);
    } else {
      catchUp.addWatch(watch);
    }
  }

  void publishRecord(LogRecord record) {
    catchUp.addCommittedRecord(record);
    liveGroups.collectMatches(record, matches, WatchGroup::addMatch);
    for (WatchGroup group : matches) {
      for (Watch watch : pushChanges(group, record)) {
        leaveGroup(watch);
        catchUp.addWatch(watch);
      }
    }
    matches.clear();
  }

  /**
   * Pushes {@code record} to the watches of {@code group} that lack it, and returns those without
   * room.
   */
  List<Watch> pushChanges(WatchGroup group, LogRecord record) {
    WatchGroup.Changes changes = group.encodeChanges(record);
    List<Watch> refusedWatches = new ArrayList<>(0);
    for (Watch watch : group.watches) {
      if (record.getIndex() <= watch.queuedIndex || record.getIndex() > watch.lastIndex) {
        continue;
      }
      if (watch.session.hasRoom(changes.countBytes())) {
        queuePush(watch, changes, group.watches.size());
      } else {
        // The watch lacks nothing before this record, so it need not read that again.
        watch.queuedIndex = record.getPreviousIndex();
        refusedWatches.add(watch);
      }
    }
    service
        .context
        .counters()
        .add(Counters.Event.WATCH_PUSHES, group.watches.size() - refusedWatches.size());
    return refusedWatches;
  }

  void queuePush(Watch watch, WatchGroup.Changes changes, int groupSize) {
    watch.queuedIndex = changes.index();
    service.sender.addFrame(watch, watch.session.createPush(watch.streamId, changes), groupSize);
  }

  /**
   * Moves the live watches past the records without a change, which bounds the log that they read
   * after a failover.
   */
  void pushProgress() {
    WatchGroup.Changes progress =
        WatchGroup.Changes.createEmpty(
            service.logs.getAppliedIndex(partition), service.logs.getAppliedEpoch(partition));
    for (WatchGroup group : liveGroups.copyValues()) {
      for (Watch watch : group.watches) {
        if (watch.queuedIndex < progress.index() && watch.session.hasRoom(0)) {
          queuePush(watch, progress, Integer.MAX_VALUE);
        }
      }
    }
  }

  void retryCatchUp() {
    catchUp.startRead();
  }

  /**
   * Ends the watches that {@code selector} accepts with {@code notice}, after their queued pushes.
   */
  void endWatches(Predicate<Watch> selector, FeedNotice notice) {
    watches.stream().filter(selector).toList().forEach(watch -> endWatch(watch, notice));
  }

  void endWatch(Watch watch, FeedNotice notice) {
    service.sender.addFrame(watch, new WatchNotice(watch.streamId, notice), 1);
    removeWatch(watch);
  }

  void removeWatch(Watch watch) {
    leaveGroup(watch);
    catchUp.removeWatch(watch);
    watch.session.removeWatch(watch);
    watches.remove(watch);
    if (watches.isEmpty()) {
      service.removePartition(this);
    }
  }

  private void leaveGroup(Watch watch) {
    WatchGroup group = liveGroups.findValue(watch.filter);
    if (group != null && group.watches.remove(watch) && group.watches.isEmpty()) {
      liveGroups.removeValue(watch.filter);
    }
  }
}
