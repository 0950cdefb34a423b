package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the log once for all filters, which cannot share {@link BacklogFrames}. Otherwise 100
 * readers of a hundredth each would read it 100 times. See journal/feed-relay.md.
 */
final class SharedReads {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Read {
    final PartitionFeed feed;
    final long afterIndex;
    final List<Runnable> waiters = new ArrayList<>(0);

    /** An upper bound while {@link #records} is empty. */
    long lastIndex;

    List<LogRecord> records = List.of();
    long byteCount;
    long expiryNanos;

    Read(PartitionFeed feed, long afterIndex, long lastIndex) {
      this.feed = feed;
      this.afterIndex = afterIndex;
      this.lastIndex = lastIndex;
    }
  }

  private final EventLoop loop;
  private final LogStore store;
  private final long maxBytes;
  private final Consumer<List<LogRecord>> onStoreRead;

  /** The inner key is the read's {@code afterIndex}. */
  private final Map<PartitionFeed, NavigableMap<Long, Read>> readsByFeed = new HashMap<>();

  private final Queue<Read> completedReads = new ArrayDeque<>();
  private long byteCount;

  /** {@code onStoreRead} gets the result of each read that was not shared. */
  SharedReads(
      EventLoop loop, LogStore store, long maxBytes, Consumer<List<LogRecord>> onStoreRead) {
    this.loop = loop;
    this.store = store;
    this.maxBytes = maxBytes;
    this.onStoreRead = onStoreRead;
  }

  /** Like {@link LogStore#read} from the record after {@code afterIndex}. */
  void readRecords(
      PartitionFeed feed,
      long afterIndex,
      long lastIndex,
      int readBytes,
      Consumer<List<LogRecord>> callback) {
    NavigableMap<Long, Read> reads = readsByFeed.computeIfAbsent(feed, _ -> new TreeMap<>());
    Map.Entry<Long, Read> earlier = reads.floorEntry(afterIndex);
    if (earlier != null && earlier.getValue().lastIndex > afterIndex) {
      Read read = earlier.getValue();
      if (read.records.isEmpty()) {
        read.waiters.add(() -> readRecords(feed, afterIndex, lastIndex, readBytes, callback));
        return;
      }
      List<LogRecord> records = selectRecords(read.records, afterIndex, lastIndex, readBytes);
      if (!records.isEmpty()) {
        loop.execute(() -> callback.accept(records));
        return;
      }
    }
    Read read = new Read(feed, afterIndex, lastIndex);
    reads.put(afterIndex, read);
    store.read(
        feed.partition,
        afterIndex + 1,
        lastIndex,
        readBytes,
        stored -> {
          read.records = stored;
          read.lastIndex = stored.isEmpty() ? afterIndex : stored.getLast().getIndex();
          onStoreRead.accept(stored);
          callback.accept(stored);
          read.waiters.forEach(Runnable::run);
          read.waiters.clear();
          retainIfShared(read);
        });
  }

  /** The result ends with the record that reaches {@code readBytes}, at the latest. */
  private static List<LogRecord> selectRecords(
      List<LogRecord> records, long afterIndex, long lastIndex, int readBytes) {
    int start = 0;
    while (records.get(start).getIndex() <= afterIndex) {
      start++;
    }
    int end = start;
    long selectedBytes = 0;
    while (end < records.size()
        && records.get(end).getIndex() <= lastIndex
        && selectedBytes < readBytes) {
      selectedBytes += records.get(end++).getSize();
    }
    return records.subList(start, end);
  }

  private void retainIfShared(Read read) {
    if (read.records.isEmpty() || !read.feed.hasSeveralFilters()) {
      removeRead(read);
      return;
    }
    read.byteCount = read.records.stream().mapToLong(LogRecord::getSize).sum();

    read.expiryNanos = loop.getNanos() + RETENTION_NANOS;
    completedReads.add(read);
    byteCount += read.byteCount;
    evictReads();
  }

  /** Enforces the limits. A node without readers keeps nothing. */
  void evictReads() {
    while (!completedReads.isEmpty()
        && (byteCount > maxBytes
            || completedReads.element().expiryNanos <= loop.getNanos()
            || completedReads.element().feed.subscriptions.isEmpty())) {
      Read read = completedReads.remove();
      byteCount -= read.byteCount;
      removeRead(read);
    }
  }

  private void removeRead(Read read) {
    readsByFeed.computeIfPresent(
        read.feed,
        (_, reads) -> reads.remove(read.afterIndex, read) && reads.isEmpty() ? null : reads);
  }
}
