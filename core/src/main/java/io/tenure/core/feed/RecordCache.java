package io.tenure.core.feed;

import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The last published records of the partitions in which a subscription is catching up.
 *
 * <p>It lets the readers that arrive after a failover share one log read. It also holds what is
 * published during a read, without which a busy partition would be ahead again after every read.
 */
final class RecordCache {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final long MAX_PARTITION_BYTES = 1 << 20;

  /** Consecutive records that end at the published index. */
  private static final class Entry {
    final ArrayDeque<LogRecord> records = new ArrayDeque<>();
    long byteCount;
    long expiryNanos;
  }

  private final long maxNodeBytes;
  private final EventLoop loop;
  private final CommittedLogs logs;
  private final Map<PartitionFeed, Entry> entries = new LinkedHashMap<>();

  RecordCache(EventLoop loop, CommittedLogs logs, long maxNodeBytes) {
    this.maxNodeBytes = maxNodeBytes;
    this.loop = loop;
    this.logs = logs;
  }

  /** Starts or extends the caching of {@code feed}. */
  void retainRecords(PartitionFeed feed) {
    entries.computeIfAbsent(feed, _ -> new Entry()).expiryNanos = loop.getNanos() + RETENTION_NANOS;
  }

  void appendRecords(PartitionFeed feed, List<LogRecord> published) {
    Entry entry = entries.get(feed);
    if (entry != null) {
      entry.records.addAll(published);
      published.forEach(record -> entry.byteCount += record.getSize());
    }
  }

  /** Adds those of {@code stored} that extend the cached records backwards. */
  void prependRecords(PartitionFeed feed, List<LogRecord> stored) {
    Entry entry = entries.get(feed);
    long missingIndex = getCachedAfterIndex(feed);
    if (entry != null && stored.getLast().getIndex() >= missingIndex) {
      for (LogRecord record : stored.reversed()) {
        if (record.getIndex() <= missingIndex) {
          entry.records.addFirst(record);
          entry.byteCount += record.getSize();
        }
      }
    }
  }

  /** Returns the index after which every published record is cached. */
  long getCachedAfterIndex(PartitionFeed feed) {
    Entry entry = entries.get(feed);
    return entry == null || entry.records.isEmpty()
        ? feed.getPublishedIndex(logs)
        : entry.records.getFirst().getPreviousIndex();
  }

  List<LogRecord> copyRecordsAfter(PartitionFeed feed, long afterIndex) {
    Entry entry = entries.get(feed);
    return entry == null
        ? List.of()
        : entry.records.stream().filter(record -> record.getIndex() > afterIndex).toList();
  }

  /** Enforces the limits. A partition with a pending read is subject only to its own. */
  void evictRecords() {
    long nowNanos = loop.getNanos();
    entries
        .entrySet()
        .removeIf(
            cached ->
                cached.getKey().subscriptions.isEmpty()
                    || (cached.getKey().pendingReadCount == 0
                        && cached.getValue().expiryNanos <= nowNanos));
    long freeBytes = maxNodeBytes;
    for (Map.Entry<PartitionFeed, Entry> cached : entries.entrySet()) {
      Entry entry = cached.getValue();
      long maxBytes =
          cached.getKey().pendingReadCount > 0
              ? MAX_PARTITION_BYTES
              : Math.clamp(freeBytes, 0, MAX_PARTITION_BYTES);
      while (entry.byteCount > maxBytes) {
        entry.byteCount -= entry.records.remove().getSize();
      }
      freeBytes -= entry.byteCount;
    }
  }
}
