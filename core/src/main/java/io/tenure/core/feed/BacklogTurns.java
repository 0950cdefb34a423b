package io.tenure.core.feed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.DiskBucket;
import io.tenure.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the readers that are far behind is served next, and when.
 *
 * <p>The reader that is furthest behind goes first, so it reaches the others, and they share its
 * reads from there. With equal turns, enough scattered readers each get less than the log's growth.
 */
final class BacklogTurns {
  /**
   * One turn in this many goes to the reader that is least behind, so that a day's backlog cannot
   * hold it up.
   */
  private static final int NEAREST_TURN_INTERVAL = 4;

  // The share of the disk's token bucket that a byte takes. Stored history is compressed about 2:1.
  private static final double READ_WEIGHT = 0.5;
  private static final double SEND_WEIGHT = 0.25;

  /**
   * Readers that are behind may cause this multiple of their live traffic without tokens, so they
   * always gain.
   */
  private static final double GROWTH_FACTOR = 1.5;

  private static final long MAX_ALLOWANCE_BYTES = 16 << 20;

  /** Backlog frames wait while the thread that writes the sockets is this far behind. */
  private static final long MAX_OFFLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final DiskBucket bucket;
  private final Runnable onDue;
  private final Set<FeedStream> streams = new LinkedHashSet<>();
  private long allowanceBytes;
  private long turnCount;
  private boolean timerPending;

  /** {@code onDue} runs when {@link #takeStream} may succeed again after a delay. */
  BacklogTurns(NodeContext context, Runnable onDue) {
    this.loop = context.loop();
    this.bucket = context.admission().disk();
    this.onDue = onDue;
  }

  void addStream(FeedStream stream) {
    streams.add(stream);
  }

  /** Returns null if no stream waits, or its turn is not due yet. */
  @Nullable FeedStream takeStream() {
    if (streams.isEmpty()) {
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
    Comparator<FeedStream> byBacklog =
        Comparator.comparingLong(stream -> stream.backlogRecordCount);
    FeedStream next =
        ++turnCount % NEAREST_TURN_INTERVAL == 0
            ? Collections.min(streams, byBacklog)
            : Collections.max(streams, byBacklog);
    streams.remove(next);
    return next;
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

  /**
   * Notes that a partition has grown by {@code byteCount}, while {@code readerCount} readers are
   * behind in it.
   */
  void addGrowth(long byteCount, int readerCount) {
    double weight = GROWTH_FACTOR * (READ_WEIGHT + SEND_WEIGHT * readerCount);
    allowanceBytes =
        Math.min(MAX_ALLOWANCE_BYTES, allowanceBytes + (long) (weight * (double) byteCount));
    onDue.run();
  }

  void chargeRead(long byteCount) {
    chargeBytes((long) (READ_WEIGHT * (double) byteCount));
  }

  void chargeSend(long byteCount) {
    chargeBytes((long) (SEND_WEIGHT * (double) byteCount));
  }

  private void chargeBytes(long byteCount) {
    long allowedBytes = Math.min(byteCount, allowanceBytes);
    allowanceBytes -= allowedBytes;
    if (byteCount > allowedBytes) {
      bucket.chargeBytes(byteCount - allowedBytes, loop.getNanos());
    }
  }
}
