package io.tenure.core.standby;

import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.request.ClockRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standby's position in the log of one primary of the active site. Records come from memory as
 * they commit, and from the store while the standby is behind.
 */
final class SourceSubscription {
  /** The limit of one entry and of one read, unless a single record is larger. */
  static final int MAX_ENTRY_BYTES = 96 << 10;

  /** The limit of a partition that sends although the connection's window is full. */
  private static final int MIN_WINDOW_BYTES = 8 << 10;

  private record SentRange(long lastIndex, int byteCount) {}

  final int partition;
  final long id;
  private final SiteContext context;
  private final SourceSession session;
  private final Primary primary;
  private final ReplicaLog log;

  /** Consecutive records up to the applied one, or none. */
  private final ArrayDeque<LogRecord> liveRecords = new ArrayDeque<>(0);

  /** Consecutive records after {@link #sentIndex}, which precede {@link #liveRecords}. */
  private final ArrayDeque<LogRecord> storedRecords = new ArrayDeque<>(0);

  private final ArrayDeque<SentRange> unacknowledgedRanges = new ArrayDeque<>(0);
  private long sentIndex;
  private long endRound;
  private boolean reading;
  private boolean statusDue = true;
  private boolean closed;

  SourceSubscription(
      SiteContext context,
      SourceSession session,
      Primary primary,
      CopyRequest.Subscription request) {
    this.context = context;
    this.session = session;
    this.primary = primary;
    this.log = primary.getLog();
    this.partition = request.partition();
    this.id = request.id();
    this.sentIndex = request.position().index();
  }

  /**
   * Compares the standby's last record with this log's, if that is retained, and starts to send.
   */
  void start(LogPosition position) {
    LogPosition applied = log.getState().getAppliedPosition();
    if (position.index() == applied.index()) {
      continueIfMatched(position.equals(applied));
    } else if (position.index() < context.store().getFirstIndex(partition)) {
      continueIfMatched(true);
    } else {
      reading = true;
      context
          .store()
          .read(
              partition,
              position.index(),
              position.index(),
              1,
              records -> {
                reading = false;
                continueIfMatched(
                    records.isEmpty() || records.getFirst().getPosition().equals(position));
              });
    }
  }

  private void continueIfMatched(boolean matched) {
    if (closed) {
      return;
    }
    if (matched) {
      session.requestFlush(this, /* prompt= */ true);
    } else {
      session.endSubscription(this, CopyBatch.Status.DIVERGED);
    }
  }

  boolean hasPrimary() {
    return primary.equals(context.findPrimary(partition));
  }

  long getCommitIndex() {
    return log.getAppliedIndex();
  }

  void addCommittedRecord(LogRecord record) {
    if (session.getSource().tryBuffer(record.getSize())) {
      liveRecords.add(record);
    } else {
      dropLiveRecords();
    }
    // Only the first record beyond the sent ones tells a blocked standby that it is behind.
    statusDue |= record.getPreviousIndex() == sentIndex;
    session.requestFlush(this, /* prompt= */ record.getKind() == LogRecord.Kind.SEAL);
  }

  void handleAcknowledgement(CopyRequest.Acknowledgement acknowledgement) {
    while (!unacknowledgedRanges.isEmpty()
        && unacknowledgedRanges.element().lastIndex <= acknowledgement.index()) {
      session.addUnacknowledgedBytes(-unacknowledgedRanges.remove().byteCount);
    }
    switch (acknowledgement.action()) {
      case NONE -> {}
      case CANCEL -> session.endSubscription(this, CopyBatch.Status.REFUSED);
      case SCRUB -> primary.requestScrub();
      case READ_END ->
          primary.awaitReply(
              0,
              ClockRange.NONE,
              () -> {
                if (!closed) {
                  endRound = Math.max(endRound, acknowledgement.closureRound());
                  statusDue = true;
                  session.requestFlush(this, /* prompt= */ true);
                }
              });
    }
  }

  /** Returns whether there is anything left to send, now or later. */
  boolean isBehind() {
    return !closed && (statusDue || sentIndex < log.getAppliedIndex());
  }

  /**
   * Returns the next entry, or null if this subscription must wait. A partition without
   * unacknowledged records may always send, because those that fill the window may depend on it
   * (S2).
   */
  CopyBatch.@Nullable Entry takeEntry() {
    if (reading || closed) {
      return null;
    }
    int maxBytes =
        session.hasWindow()
            ? MAX_ENTRY_BYTES
            : unacknowledgedRanges.isEmpty() ? MIN_WINDOW_BYTES : 0;
    List<LogRecord> records = takeRecords(maxBytes);
    if (primary.getStandbyHoldIndex() <= sentIndex) {
      primary.holdRecordsForStandby(
          sentIndex == log.getAppliedIndex() ? LogStore.NO_HOLD : sentIndex);
    }
    if (records.isEmpty() && maxBytes > 0 && sentIndex < log.getAppliedIndex()) {
      readStoredRecords(maxBytes);
      return null;
    }
    if (records.isEmpty() && !statusDue) {
      return null;
    }
    statusDue = false;
    return new CopyBatch.Entry(
        partition,
        id,
        CopyBatch.Status.RECORDS,
        log.getAppliedIndex(),
        endRound,
        primary.getTimeMicros(),
        primary.listAgeSamples(),
        records);
  }

  private List<LogRecord> takeRecords(int maxBytes) {
    List<LogRecord> records = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < maxBytes) {
      ArrayDeque<LogRecord> queue = storedRecords.isEmpty() ? liveRecords : storedRecords;
      if (queue.isEmpty() || queue.element().getPreviousIndex() != sentIndex) {
        break;
      }
      LogRecord record = queue.remove();
      session.getSource().releaseBuffer(record.getSize());
      records.add(record);
      byteCount += record.getSize();
      sentIndex = record.getIndex();
    }
    if (byteCount > 0) {
      unacknowledgedRanges.add(new SentRange(sentIndex, byteCount));
      session.addUnacknowledgedBytes(byteCount);
    }
    return records;
  }

  private void readStoredRecords(int maxBytes) {
    if (!session.tryStartRead()) {
      return;
    }
    reading = true;
    context
        .store()
        .read(
            partition,
            sentIndex + 1,
            liveRecords.isEmpty()
                ? log.getAppliedIndex()
                : liveRecords.element().getPreviousIndex(),
            maxBytes,
            this::handleStoredRecords);
  }

  private void handleStoredRecords(List<LogRecord> records) {
    reading = false;
    session.endRead();
    if (closed) {
      return;
    }
    if (records.isEmpty()) {
      Replica replica = Objects.requireNonNull(context.replicas().apply(partition));
      boolean recordMayReturn =
          !hasPrimary()
              || (sentIndex + 1 >= replica.getTransfer().getHistoryFloor()
                  && replica.getTransfer().isRepairingHistory());
      if (!recordMayReturn) {
        session.holdRecords(primary);
      }
      session.endSubscription(
          this, recordMayReturn ? CopyBatch.Status.REFUSED : CopyBatch.Status.SNAPSHOT);
    } else if (records.getFirst().getPreviousIndex() != sentIndex) {
      session.endSubscription(this, CopyBatch.Status.DIVERGED);
    } else {
      storedRecords.addAll(records);
      records.forEach(record -> session.getSource().forceBuffer(record.getSize()));
    }
  }

  private void dropLiveRecords() {
    liveRecords.forEach(record -> session.getSource().releaseBuffer(record.getSize()));
    liveRecords.clear();
  }

  void close() {
    closed = true;
    dropLiveRecords();
    storedRecords.forEach(record -> session.getSource().releaseBuffer(record.getSize()));
    storedRecords.clear();
    unacknowledgedRanges.forEach(range -> session.addUnacknowledgedBytes(-range.byteCount));
    unacknowledgedRanges.clear();
  }
}
