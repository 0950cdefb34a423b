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
        long probeIndex = lowIndex + (highIndex - lowIndex + 1) / 2;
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
        boolean dated = RecordMetadata.findWallMillis(record) != 0;
        if (dated && !earlier) {
          highIndex = Math.max(lowIndex, probeIndex - 1);
          probeOrAnswer();
          return;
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
          : FeedNotice.createHistoryMissing(
              partition, lowIndex, logs.getGapState(partition), config);
    }
  }
}
