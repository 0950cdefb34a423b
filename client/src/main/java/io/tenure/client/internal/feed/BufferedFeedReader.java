package io.tenure.client.internal.feed;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.internal.support.Futures;
import io.tenure.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queue between the event loop and a reader's consumer. The event loop stops reading while it
 * is full.
 */
public final class BufferedFeedReader implements FeedReader {

  private static final int TARGET_BATCH_BYTES = 1 << 20;

  /** A poll, which consumes {@code nextBatch} only if its future completes with it. */
  private record Poll(
      CompletableFuture<Optional<FeedBatch>> future,
      Executor executor,
      long startNanos,
      long timeoutNanos) {}

  private final int maxBufferedBytes;
  private final EventLoop loop;
  private final Executor callbackExecutor;
  private final Runnable engineNotifier;
  private final Queue<Delivery> deliveries = new ArrayDeque<>(2);
  private LazyCursor cursor;
  private @Nullable LazyBatch nextBatch;
  private @Nullable Poll lastPoll;
  private @Nullable Poll waitingPoll;
  private @Nullable RuntimeException failure;
  private long bufferedBytes;

  /** Whether {@code deliveries} has changes, or an advance of the cursor that is due. */
  private boolean batchDue;

  /** Whether the start was resolved at open, and no batch has been made since. */
  private boolean startUnannounced;

  /** Whether the queue has only a part of a watch's current state, and has never been full. */
  private boolean stateIncomplete;

  private boolean progressed;
  private boolean unmetDemand;
  private boolean full;
  private boolean ended;
  private boolean closed;

  /**
   * {@code engineNotifier} runs on the consumer's thread when the queue has room again or the
   * reader closes.
   */
  BufferedFeedReader(
      EventLoop loop,
      Executor callbackExecutor,
      PositionCursor start,
      int maxBufferedBytes,
      Runnable engineNotifier) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.loop = loop;
    this.callbackExecutor = callbackExecutor;
    this.cursor = new LazyCursor(start);
    this.engineNotifier = engineNotifier;
  }

  /** Replaces the start position of a watch, whose first batch is its current state. */
  synchronized void replaceStart(PositionCursor start) {
    cursor = new LazyCursor(start);
    stateIncomplete = true;
  }

  /**
   * Allows the first batch of a watch. In an earlier one, a missing row would mean an absent key.
   */
  synchronized void markStateComplete() {
    stateIncomplete = false;
  }

  /** Replaces the start position, before the consumer has this reader. */
  synchronized void setStart(PositionCursor start) {
    startUnannounced = !cursor.toCursor().isResolved();
    cursor = new LazyCursor(start);
  }

  /**
   * Makes the first batch one without changes, unless the caller supplied the start. A loop that
   * saves each batch's cursor then saves the start before it applies anything (R15).
   */
  public synchronized void announceStart() {
    if (startUnannounced) {
      startUnannounced = false;
      nextBatch = new LazyBatch(cursor, List.of());
    }
  }

  /** Queues {@code delivery}. The caller decides when to {@link #dispatchPoll}. */
  synchronized void addDelivery(Delivery delivery) {
    if (closed || ended) {
      return;
    }
    deliveries.add(delivery);
    unmetDemand &= delivery.frame().plainBytes() == 0;
    bufferedBytes += delivery.getSize();
    full |= bufferedBytes >= maxBufferedBytes;
    stateIncomplete &= !full;
    batchDue |= delivery.frame().plainBytes() > 0 || bufferedBytes >= TARGET_BATCH_BYTES;
  }

  /** Returns whether waiting for more changes would not make the next batch larger. */
  synchronized boolean hasFullBatch() {
    return bufferedBytes >= TARGET_BATCH_BYTES;
  }

  /** Makes the queued advances of the cursor due, though they have no changes. */
  synchronized void flushAdvances() {
    batchDue = !deliveries.isEmpty();
  }

  /** Marks the end of the deliveries. */
  void endDeliveries(@Nullable RuntimeException cause) {
    synchronized (this) {
      ended = true;
      failure = cause;
      flushAdvances();
    }
    dispatchPoll();
  }

  synchronized void recordProgress() {
    progressed = true;
  }

  /** See {@link io.tenure.client.system.Backups#takeProgress}. */
  public synchronized boolean takeProgress() {
    boolean result = progressed;
    progressed = false;
    return result;
  }

  synchronized long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns whether the consumer has taken every batch and polled again, even without waiting. */
  synchronized boolean hasUnmetDemand() {
    return unmetDemand;
  }

  synchronized boolean hasWaitingPoll() {
    return waitingPoll != null && !waitingPoll.future.isDone();
  }

  synchronized boolean isFull() {
    return full;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** Completes the waiting poll on its executor, if it has a result or has timed out. */
  void dispatchPoll() {
    Poll poll;
    Runnable completion;
    synchronized (this) {
      poll = waitingPoll;
      if (poll == null) {
        return;
      }
      Optional<FeedBatch> batch = Optional.ofNullable(closed ? null : peekBatch());
      unmetDemand = batch.isEmpty();
      if (batch.isEmpty()
          && !ended
          && !closed
          && loop.getNanos() - poll.startNanos < poll.timeoutNanos) {
        return;
      }
      waitingPoll = null;
      CompletableFuture<Optional<FeedBatch>> future = poll.future;
      RuntimeException cause = batch.isPresent() || closed ? null : failure;
      completion =
          cause == null ? () -> future.complete(batch) : () -> future.completeExceptionally(cause);
    }
    poll.executor.execute(completion);
  }

  private @Nullable LazyBatch peekBatch() {
    if (nextBatch == null && batchDue && !stateIncomplete) {
      List<Delivery> taken = new ArrayList<>();
      long remainingBytes = bufferedBytes - TARGET_BATCH_BYTES;
      while (!deliveries.isEmpty() && bufferedBytes > remainingBytes) {
        bufferedBytes -= deliveries.element().getSize();
        taken.add(deliveries.remove());
      }
      flushAdvances();
      startUnannounced = false;
      nextBatch = new LazyBatch(cursor, taken);
      if (full && bufferedBytes <= maxBufferedBytes / 2) {
        full = false;
        engineNotifier.run();
      }
    }
    return nextBatch;
  }

  private void consumeReturnedBatch() {
    if (lastPoll != null && lastPoll.future.isDone()) {
      if (nextBatch != null
          && !lastPoll.future.isCompletedExceptionally()
          && lastPoll.future.join().isPresent()) {
        cursor = nextBatch.getEnd();
        nextBatch = null;
      }
      lastPoll = null;
      waitingPoll = null;
    }
  }

  private CompletableFuture<Optional<FeedBatch>> startPoll(Duration timeout, Executor executor) {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException(
          "timeout is %s; it must not be negative".formatted(timeout));
    }
    Poll poll =
        new Poll(
            new CompletableFuture<>(),
            executor,
            loop.getNanos(),
            TimeUnit.NANOSECONDS.convert(timeout));
    synchronized (this) {
      consumeReturnedBatch();
      if (lastPoll != null) {
        throw new IllegalStateException("another poll of this feed reader is pending");
      }
      lastPoll = poll;
      waitingPoll = poll;
    }
    dispatchPoll();
    return poll.future;
  }

  @Override
  public CompletableFuture<Optional<FeedBatch>> pollAsync(Duration timeout) {
    return startPoll(timeout, callbackExecutor);
  }

  @Override
  public Optional<FeedBatch> poll(Duration timeout) {
    CompletableFuture<Optional<FeedBatch>> future = startPoll(timeout, Runnable::run);
    try {
      return future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      future.complete(Optional.empty());
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      future.complete(Optional.empty());
    }
    return Futures.await(future);
  }

  @Override
  public Iterator<FeedBatch> iterator() {
    announceStart();
    return Stream.generate(
            () ->
                Thread.currentThread().isInterrupted()
                    ? Optional.<FeedBatch>empty()
                    : poll(Duration.ofNanos(Long.MAX_VALUE)))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .iterator();
  }

  @Override
  public synchronized FeedCursor cursor() {
    consumeReturnedBatch();
    return cursor.toCursor();
  }

  @Override
  public synchronized boolean isFinished() {
    consumeReturnedBatch();
    return closed || (ended && failure == null && nextBatch == null && deliveries.isEmpty());
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      deliveries.clear();
    }
    engineNotifier.run();
    dispatchPoll();
  }
}
