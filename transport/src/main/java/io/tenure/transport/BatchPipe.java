package io.tenure.transport;

import io.tenure.runtime.Message;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames and tasks from one loop to another, in one {@link FrameBatch} per iteration of the
 * source. Its methods run on the source.
 */
final class BatchPipe {
  /** A larger batch is passed on at once, and its buffer is not reused if it is far larger. */
  private static final int BATCH_BYTES = 128 << 10;

  private static final int MAX_PENDING_BATCHES = 8;

  private final NettyEventLoop source;
  private final NettyEventLoop target;
  private final FrameBatch.FrameConsumer consumer;
  private final Runnable onDrained;
  private final @Nullable Semaphore permits;
  private final Queue<FrameBatch> spareBatches = new ConcurrentLinkedQueue<>();
  private final Runnable passTask = this::passBatch;
  private FrameBatch batch = new FrameBatch();

  /**
   * @param onDrained runs on the target after each batch
   * @param bounded whether the source waits for a target that is behind. Otherwise it must limit
   *     its frames itself.
   */
  BatchPipe(
      NettyEventLoop source,
      NettyEventLoop target,
      FrameBatch.FrameConsumer consumer,
      Runnable onDrained,
      boolean bounded) {
    this.source = source;
    this.target = target;
    this.consumer = consumer;
    this.onDrained = onDrained;
    this.permits = bounded ? new Semaphore(MAX_PENDING_BATCHES) : null;
  }

  /** Returns the bytes of the encoded frame. */
  int addFrame(MovableConnection connection, Message message) {
    deferPass();
    int byteCount = batch.addFrame(connection, message);
    if (batch.getFrameBytes() >= BATCH_BYTES) {
      passBatch();
    }
    return byteCount;
  }

  void addTask(Runnable task) {
    deferPass();
    batch.addTask(() -> target.runTask(task));
  }

  private void deferPass() {
    if (batch.isEmpty()) {
      source.defer(passTask);
    }
  }

  private void passBatch() {
    if (batch.isEmpty()) {
      return;
    }
    FrameBatch full = batch;
    FrameBatch spare = spareBatches.poll();
    batch = spare == null ? new FrameBatch() : spare;
    int permitCount = Math.min(MAX_PENDING_BATCHES, 1 + full.getFrameBytes() / BATCH_BYTES);
    acquirePermits(permitCount);
    target.enqueueTask(
        () -> {
          full.drainEntries(consumer);
          if (permitCount <= 2 && spareBatches.size() < MAX_PENDING_BATCHES) {
            spareBatches.add(full);
          }
          if (permits != null) {
            permits.release(permitCount);
          }
          onDrained.run();
        });
  }

  private void acquirePermits(int permitCount) {
    try {
      while (permits != null
          && !permits.tryAcquire(permitCount, 100, TimeUnit.MILLISECONDS)
          && !target.isStopped()) {}
    } catch (InterruptedException exception) {
      throw new IllegalStateException("the thread of an event loop was interrupted", exception);
    }
  }
}
