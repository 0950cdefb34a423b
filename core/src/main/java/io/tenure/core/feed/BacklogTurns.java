package io.tenure.core.feed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.DiskBucket;
import io.tenure.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the readers that are far behind is served next, and when.
 *
 * <p>The oldest missing record of all readers goes first. So the reader that is furthest behind
 * reaches the others, and from there they stay together and share each read. See
 * journal/feed-catch-up.md.
 */
final class BacklogTurns {
  /**
   * One turn in this many goes to the readers that are least behind, so that a day's backlog cannot
   * hold them up.
   */
  private static final int NEAREST_TURN_INTERVAL = 4;

  /** The readers that are least behind have at most this multiple of the least lag. */
  private static final int NEAREST_LAG_FACTOR = 2;

  // The share of the disk's token bucket that an uncompressed byte takes.
  private static final double READ_WEIGHT = 0.5;
  private static final double SEND_WEIGHT = 0.125;

  /** The part of {@link #READ_WEIGHT} that each filter takes again if it shares the read. */
  private static final double SCAN_WEIGHT = 0.0625;

  /**
   * Without tokens, the feed may cost this multiple of what it would cost if all readers were
   * caught up. So readers always gain, and a busy node keeps time for its other work.
   */
  private static final double GROWTH_FACTOR = 1.6;

  /** Bounds the allowance in both directions. */
  private static final long MAX_ALLOWANCE_BYTES = 16 << 20;

  /** Backlog frames wait while the thread that writes the sockets is this far behind. */
  private static final long MAX_OFFLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A stream that waits, with the position of its first subscription. */
  private record Turn(long queuedMicros, int partition, long queuedIndex, int streamId) {
    static final Comparator<Turn> OLDEST_FIRST =
        Comparator.comparingLong(Turn::queuedMicros)
            .thenComparingInt(Turn::partition)
            .thenComparingLong(Turn::queuedIndex)
            .thenComparingInt(Turn::streamId);
  }

  private final EventLoop loop;
  private final DiskBucket bucket;
  private final Runnable onDue;
  private final NavigableMap<Turn, FeedStream> streamsByTurn = new TreeMap<>(Turn.OLDEST_FIRST);
  private final Map<FeedStream, Turn> turnsByStream = new HashMap<>();

  /** Also what takes tokens is subtracted, so the rate is the higher of the two, not their sum. */
  private long allowanceBytes;

  private long turnCount;
  private boolean timerPending;

  /** {@code onDue} runs when {@link #takeStream} may succeed again after a delay. */
  BacklogTurns(NodeContext context, Runnable onDue) {
    this.loop = context.loop();
    this.bucket = context.admission().disk();
    this.onDue = onDue;
  }

  /** Adds or moves a stream, which must have a backlog. */
  void addStream(FeedStream stream) {
    Subscription first = stream.backlog.first();
    Turn turn = new Turn(first.queuedMicros, first.feed.partition, first.queuedIndex, stream.id);
    Turn earlierTurn = turnsByStream.put(stream, turn);
    if (earlierTurn != null) {
      streamsByTurn.remove(earlierTurn);
    }
    streamsByTurn.put(turn, stream);
  }

  /** Forgets a stream before its id is reused. */
  void removeStream(FeedStream stream) {
    Turn turn = turnsByStream.remove(stream);
    if (turn != null) {
      streamsByTurn.remove(turn);
    }
  }

  /** Returns null if no stream waits, or its turn is not due yet. */
  @Nullable FeedStream takeStream() {
    if (streamsByTurn.isEmpty()) {
      return null;
    }
    long delayNanos =
        Math.max(
            allowanceBytes > 0 ? 0 : bucket.getDelayNanos(loop.getNanos()),
            loop.getOffloadDelayNanos() > MAX_OFFLOAD_DELAY_NANOS
                ? MAX_OFFLOAD_DELAY_NANOS / 2
                : 0);
    if (delayNanos > 0) {
      scheduleTimer(delayNanos);
      return null;
    }
    FeedStream next =
        ++turnCount % NEAREST_TURN_INTERVAL == 0
            ? selectAmongNearest()
            : streamsByTurn.firstEntry().getValue();
    removeStream(next);
    return next;
  }

  /** The single nearest reader would leave the others behind, and then read the log alone. */
  private FeedStream selectAmongNearest() {
    long newestMicros = streamsByTurn.lastKey().queuedMicros;
    long lagMicros = Math.max(0, TimeUnit.NANOSECONDS.toMicros(loop.getNanos()) - newestMicros);
    long oldestMicros = newestMicros - (NEAREST_LAG_FACTOR - 1) * lagMicros;
    return streamsByTurn.ceilingEntry(new Turn(oldestMicros, -1, 0, 0)).getValue();
  }

  private void scheduleTimer(long delayNanos) {
    if (!timerPending) {
      timerPending = true;
      loop.schedule(
          delayNanos,
          () -> {
            timerPending = false;
            onDue.run();
          });
    }
  }

  /** Notes that {@code feed} has grown by {@code byteCount}. */
  void addGrowth(PartitionFeed feed, long byteCount) {
    double weight =
        GROWTH_FACTOR * (READ_WEIGHT + SEND_WEIGHT * feed.subscriptions.size())
            - (feed.liveCount > 0 ? READ_WEIGHT + SEND_WEIGHT * feed.liveCount : 0);
    allowanceBytes =
        Math.min(MAX_ALLOWANCE_BYTES, allowanceBytes + (long) (weight * (double) byteCount));
    if (!streamsByTurn.isEmpty()) {
      onDue.run();
    }
  }

  void chargeScan(long byteCount) {
    chargeBytes((long) (SCAN_WEIGHT * (double) byteCount));
  }

  void chargeRead(long byteCount) {
    chargeBytes((long) ((READ_WEIGHT - SCAN_WEIGHT) * (double) byteCount));
  }

  void chargeSend(long plainBytes) {
    chargeBytes((long) (SEND_WEIGHT * (double) plainBytes));
  }

  private void chargeBytes(long byteCount) {
    long tokenBytes = byteCount - Math.clamp(allowanceBytes, 0, byteCount);
    allowanceBytes = Math.max(-MAX_ALLOWANCE_BYTES, allowanceBytes - byteCount);
    if (tokenBytes > 0) {
      bucket.chargeBytes(tokenBytes, loop.getNanos());
    }
  }
}
