package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The frames of recent log reads, which readers that are behind together share. If each of 60
 * readers read and encoded the log by itself, none would keep up with the writes. See
 * journal/overload.md.
 */
final class BacklogFrames {

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Key(PartitionFeed feed, FeedFilter filter) {}

  /** The records of one read. */
  static final class Chunk {
    final long afterIndex;

    /** An upper bound until the read has finished. */
    long lastIndex;

    /** The {@link Subscription#queuedMicros} at {@code lastIndex}. */
    long lastMicros;

    /** Empty until the records are encoded. */
    List<OutputFrame> frames = List.of();

    int byteCount;

    /** The subscriptions to resume when the records are encoded. */
    final List<Subscription> waiters = new ArrayList<>(0);

    private final Key key;
    private long expiryNanos;

    private Chunk(Key key, long afterIndex, long lastIndex) {
      this.key = key;
      this.afterIndex = afterIndex;
      this.lastIndex = lastIndex;
    }
  }

  private final long maxNodeBytes;
  private final EventLoop loop;

  /** The inner key is the chunk's {@code afterIndex}. */
  private final Map<Key, NavigableMap<Long, Chunk>> chunksByKey = new HashMap<>();

  private final Queue<Chunk> encodedChunks = new ArrayDeque<>();
  private long byteCount;

  BacklogFrames(EventLoop loop, long maxNodeBytes) {
    this.maxNodeBytes = maxNodeBytes;
    this.loop = loop;
  }

  private static Key createKey(Subscription subscription) {
    return new Key(subscription.feed, subscription.stream.getFilter());
  }

  /** Returns the chunk that covers the next record of {@code subscription}. */
  @Nullable Chunk findChunk(Subscription subscription) {
    NavigableMap<Long, Chunk> chunks = chunksByKey.get(createKey(subscription));
    Map.Entry<Long, Chunk> entry =
        chunks == null ? null : chunks.floorEntry(subscription.queuedIndex);
    return entry != null && entry.getValue().lastIndex > subscription.queuedIndex
        ? entry.getValue()
        : null;
  }

  /**
   * Adds the chunk that {@code subscription} reads next. It ends at {@code maxIndex}, or earlier at
   * the boundary of another chunk, from which the readers share frames.
   */
  Chunk addChunk(Subscription subscription, long maxIndex) {
    Chunk enclosingChunk = findChunk(subscription);
    Chunk chunk = new Chunk(createKey(subscription), subscription.queuedIndex, maxIndex);
    NavigableMap<Long, Chunk> chunks = chunksByKey.computeIfAbsent(chunk.key, _ -> new TreeMap<>());
    Long nextAfterIndex = chunks.higherKey(chunk.afterIndex);
    if (nextAfterIndex != null) {
      chunk.lastIndex = Math.min(chunk.lastIndex, nextAfterIndex);
    }
    if (enclosingChunk != null) {
      chunk.lastIndex = Math.min(chunk.lastIndex, enclosingChunk.lastIndex);
    }
    chunks.put(chunk.afterIndex, chunk);
    return chunk;
  }

  /** Keeps the encoded {@code frames} of {@code chunk}, unless no other reader can use them. */
  void completeChunk(Chunk chunk, List<OutputFrame> frames) {
    if (frames.isEmpty() || chunk.key.feed.subscriptions.size() < 2) {
      removeChunk(chunk);
      return;
    }
    chunk.frames = frames;
    frames.forEach(frame -> chunk.byteCount += (int) frame.getRetainedBytes());
    chunk.expiryNanos = loop.getNanos() + RETENTION_NANOS;
    encodedChunks.add(chunk);
    byteCount += chunk.byteCount;
    evictChunks(maxNodeBytes);
  }

  /** Evicts the expired chunks, or all of them if the node has no reader. */
  void evictChunks(boolean hasReaders) {
    evictChunks(hasReaders ? maxNodeBytes : 0);
  }

  private void evictChunks(long maxBytes) {
    while (!encodedChunks.isEmpty()
        && (byteCount > maxBytes || encodedChunks.element().expiryNanos <= loop.getNanos())) {
      Chunk chunk = encodedChunks.remove();
      byteCount -= chunk.byteCount;
      removeChunk(chunk);
    }
  }

  private void removeChunk(Chunk chunk) {
    NavigableMap<Long, Chunk> chunks = Objects.requireNonNull(chunksByKey.get(chunk.key));
    chunks.remove(chunk.afterIndex);
    if (chunks.isEmpty()) {
      chunksByKey.remove(chunk.key);
    }
  }
}
