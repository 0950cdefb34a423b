package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedConfirm;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Finds the last record before a wall-clock time by binary search, for one stream. It has one read
 * in flight, so that a start in thousands of partitions does not delay other readers of the log.
 *
 * <p>A clock that has stepped back dates records too early, and the search would skip them. So a
 * record precedes the time only if that also follows from the dates of the earlier records that
 * were read, and the partition time between them. A wrong clock then moves the start only earlier.
 */
final class TimeSearch {
  private static final int PROBE_BYTES = 16 << 10;

  /** A record has its primary's wall-clock time, but this node dates the history that it lacks. */
  private static final long MAX_WALL_CLOCK_SKEW_MILLIS = 1_000;

  private final EventLoop loop;
  private final CommittedLogs logs;
  private final LogStore store;
  private final HistoryChecks history;
  private final Consumer<FeedNotice> listener;
  private final Queue<FeedConfirm> requests = new ArrayDeque<>();
  private boolean reading;

  TimeSearch(
      EventLoop loop,
      CommittedLogs logs,
      LogStore store,
      HistoryChecks history,
      Consumer<FeedNotice> listener) {
    this.loop = loop;
    this.logs = logs;
    this.store = store;
    this.history = history;
    this.listener = listener;
  }

  void addRequest(FeedConfirm request) {
    requests.add(request);
    startNextSearch();
  }

  void cancelRequests() {
    requests.clear();
  }

  private void startNextSearch() {
    while (!reading && !requests.isEmpty()) {
      FeedConfirm request = requests.remove();
      if (history.isCurrent(request.partition())
          && logs.getAppliedIndex(request.partition()) >= request.confirmedIndex()) {
        new Search(request.partition(), request.beforeWallMillis()).probeOrAnswer();
      } else {
        refuseRequest(request.partition());
      }
    }
  }

  private void refuseRequest(int partition) {
    listener.accept(HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0));
  }

  /**
   * The changes up to {@code lowIndex} precede the time, and those after {@code highIndex} do not.
   */
  private final class Search {
    private final int partition;
    private final long wallMillis;
    private final PartitionConfig config;

    /** Whether the search omits intact records, which may be retained again before it ends. */
    private final boolean startedDuringRepair;

    private long lowIndex;
    private long lowEpoch;
    private long highIndex;
    private boolean firstRecordRead;

    /** The earlier record that implies the latest date for its successors. 0 if there is none. */
    private long referenceWallMillis;

    private long referenceTimeMicros;

    /** Whether the history that this replica lacks is known to precede the time. */
    private boolean covered;

    Search(int partition, long wallMillis) {
      this.partition = partition;
      this.wallMillis = wallMillis;
      config = Objects.requireNonNull(logs.getMap().findConfig(partition));
      startedDuringRepair = history.isRepairingGap(partition);
      lowIndex = Math.max(store.getFirstIndex(partition) - 1, config.generationIndex());
      highIndex = logs.getAppliedIndex(partition);
      long newestMissingMillis =
          loop.getWallMillis()
              - Limits.discountDrift(store.getMissingHistoryAge(partition).toMillis())
              + MAX_WALL_CLOCK_SKEW_MILLIS;
      covered =
          lowIndex == 0
              || (lowIndex > config.generationIndex() && newestMissingMillis < wallMillis);
    }

    void probeOrAnswer() {
      if (lowIndex < highIndex) {
        long probeIndex = lowIndex + (firstRecordRead ? (highIndex - lowIndex + 1) / 2 : 1);
        firstRecordRead = true;
        readProbe(probeIndex, probeIndex);
      } else {
        listener.accept(createAnswer());
      }
    }

    /** The records from {@code probeIndex} to before {@code readIndex} have no change. */
    private void readProbe(long probeIndex, long readIndex) {
      reading = true;
      store.read(
          partition,
          readIndex,
          highIndex,
          PROBE_BYTES,
          records -> {
            reading = false;
            if (records.isEmpty() || !history.isCurrent(partition)) {
              refuseRequest(partition);
            } else {
              // An epoch-start record covers the indexes before it.
              narrowRange(
                  Math.clamp(records.getFirst().getPreviousIndex() + 1, lowIndex + 1, probeIndex),
                  records);
            }
            startNextSearch();
          });
    }

    /** Only a record of effects has a time, so the others decide nothing. */
    private void narrowRange(long probeIndex, List<LogRecord> records) {
      for (LogRecord record : records) {
        boolean earlier = getWallMillis(record) < wallMillis;
        covered |= earlier;
        if (record.getKind() != LogRecord.Kind.EFFECTS) {
          continue;
        }
        long recordedMillis = RecordMetadata.findWallMillis(record);
        long impliedMillis = computeImpliedMillis(record);
        if (recordedMillis != 0
            && (!earlier || impliedMillis - MAX_WALL_CLOCK_SKEW_MILLIS >= wallMillis)) {
          highIndex = Math.max(lowIndex, probeIndex - 1);
          probeOrAnswer();
          return;
        }
        if (recordedMillis > impliedMillis) {
          referenceWallMillis = recordedMillis;
          referenceTimeMicros = record.getTimeMicros();
        }
        // Undated changes precede all dated ones, and a time among them cannot be found.
        covered = earlier;
        lowIndex = record.getIndex();
        lowEpoch = record.getPrimaryEpoch();
      }
      long lastIndex = records.getLast().getIndex();
      if (lastIndex >= highIndex) {
        highIndex = Math.max(lowIndex, probeIndex - 1);
      } else if (lowIndex < probeIndex) {
        readProbe(probeIndex, lastIndex + 1);
        return;
      }
      probeOrAnswer();
    }

    /** Returns the earliest date of {@code record} that agrees with the reference, or 0. */
    private long computeImpliedMillis(LogRecord record) {
      return referenceWallMillis == 0
          ? 0
          : referenceWallMillis
              + Limits.discountDrift(record.getTimeMicros() - referenceTimeMicros) / 1000;
    }

    /**
     * An estimate from partition time is late: that omits power failures, and is discounted for
     * drift.
     */
    private long getWallMillis(LogRecord record) {
      long recordedMillis = RecordMetadata.findWallMillis(record);
      return recordedMillis != 0
          ? recordedMillis
          : loop.getWallMillis()
              - Limits.discountDrift(logs.getTimeMicros(partition) - record.getTimeMicros()) / 1000;
    }

    private FeedNotice createAnswer() {
      if (covered) {
        return new FeedNotice(partition, FeedNotice.Kind.TIME_FOUND, lowIndex, lowEpoch, null);
      }
      if (startedDuringRepair || history.isRepairingGap(partition)) {
        return HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0);
      }
      return lowIndex == config.generationIndex()
          ? new FeedNotice(partition, FeedNotice.Kind.HISTORY_REPLACED, lowIndex, 0, config)
          : history.refuseTimeSearch(partition, lowIndex + 1);
    }
  }
}
