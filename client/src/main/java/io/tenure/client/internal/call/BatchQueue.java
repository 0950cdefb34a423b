package io.tenure.client.internal.call;

import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.link.Call;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous write batches that have unstarted calls, in the order of their submission, and
 * the writes that must follow those calls (R22). Runs on the event loop.
 *
 * <p>Only the first batch starts calls. When a write follows, its partition gets a queue of its
 * own, so that the write waits for no other partition.
 */
public final class BatchQueue {
  /** Writes that are started with {@link ClientEngine#startCallInTurn}. */
  public interface QueuedWrites {
    /** Starts calls up to the window's limit, and returns whether any remain to be started. */
    boolean fillWindow();
  }

  /** A batch of writes. */
  public interface QueuedBatch extends QueuedWrites {
    /** Moves the unstarted calls of {@code partition}, if any, to a window of their own. */
    @Nullable QueuedWrites detachPartition(int partition);
  }

  private final EventLoop loop;
  private final Consumer<Call> starter;
  private final ArrayDeque<QueuedBatch> batches = new ArrayDeque<>(0);

  /** No queue is empty, and each has all unstarted writes of its partition. */
  private final Map<Integer, ArrayDeque<QueuedWrites>> queuesByPartition = new LinkedHashMap<>();

  private long progressNanos = Long.MIN_VALUE;

  BatchQueue(EventLoop loop, Consumer<Call> starter) {
    this.loop = loop;
    this.starter = starter;
  }

  public void addBatch(QueuedBatch batch) {
    queuesByPartition.forEach((partition, queue) -> moveCalls(batch, partition, queue));
    batches.add(batch);
    fillFirstWindow(batches);
  }

  /** Queues {@code writes}, which all go to {@code partition}. */
  public void addWrites(int partition, QueuedWrites writes) {
    getQueue(partition).add(writes);
    advanceQueues(partition);
  }

  /** Notes that a step of a queued batch or deletion has succeeded. */
  public void recordProgress() {
    progressNanos = loop.getNanos();
  }

  /**
   * Returns a failure if writes that were queued at {@code queueNanos} have waited for {@code
   * timeoutNanos} behind others that made no progress.
   */
  public Optional<TenureException> checkStall(long queueNanos, long timeoutNanos) {
    return loop.getNanos() - Math.max(queueNanos, progressNanos) < timeoutNanos
        ? Optional.empty()
        : Optional.of(
            new UnavailableException(
                "an earlier batch of this client made no progress within the timeout of %d ms"
                    .formatted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos))));
  }

  /** Starts the calls for which a completed call of {@code partition} has made room. */
  public void advanceQueues(int partition) {
    fillFirstWindow(batches);
    ArrayDeque<QueuedWrites> queue = queuesByPartition.get(partition);
    if (queue != null) {
      fillFirstWindow(queue);
      if (queue.isEmpty()) {
        queuesByPartition.remove(partition);
      }
    }
  }

  /**
   * Takes over {@code call} and returns true, if unstarted calls of its partition precede it or its
   * precondition is not met.
   */
  boolean offerWrite(Call call) {
    if (!isPreconditionMet(call)) {
      addWrites(call.partition, new QueuedCall(call, getQueue(call.partition)));
      return true;
    }
    if (batches.isEmpty() && queuesByPartition.isEmpty()) {
      return false;
    }
    ArrayDeque<QueuedWrites> queue = getQueue(call.partition);
    advanceQueues(call.partition);
    return !queue.isEmpty() && queue.add(new QueuedCall(call, queue));
  }

  private static boolean isPreconditionMet(Call call) {
    return call.precondition == null
        || (call.precondition.isDone() && call.precondition.join().isEmpty());
  }

  /** Returns the queue of {@code partition}, with all its unstarted writes. */
  private ArrayDeque<QueuedWrites> getQueue(int partition) {
    ArrayDeque<QueuedWrites> queue =
        queuesByPartition.computeIfAbsent(partition, unused -> new ArrayDeque<>());
    batches.forEach(batch -> moveCalls(batch, partition, queue));
    return queue;
  }

  private static void moveCalls(QueuedBatch batch, int partition, ArrayDeque<QueuedWrites> queue) {
    QueuedWrites writes = batch.detachPartition(partition);
    if (writes != null) {
      queue.add(writes);
    }
  }

  private static void fillFirstWindow(ArrayDeque<? extends QueuedWrites> queue) {
    while (!queue.isEmpty() && !queue.element().fillWindow()) {
      queue.remove();
    }
  }

  /** A single write, whose timeout runs while it waits. */
  private final class QueuedCall implements QueuedWrites {
    private final Call call;
    private final ArrayDeque<QueuedWrites> queue;
    private final ScheduledTask timeout;

    QueuedCall(Call call, ArrayDeque<QueuedWrites> queue) {
      this.call = call;
      this.queue = queue;
      call.deadlineNanos = loop.getNanos() + call.timeoutNanos;
      timeout = loop.schedule(call.timeoutNanos, this::reportTimeout);
      if (call.precondition != null) {
        var unused =
            call.precondition.thenAccept(refusal -> loop.execute(() -> resumeCall(refusal)));
      }
    }

    @Override
    public boolean fillWindow() {
      if (!isPreconditionMet(call)) {
        return true;
      }
      timeout.cancel();
      starter.accept(call);
      return false;
    }

    private void resumeCall(Optional<Result> refusal) {
      refusal.ifPresentOrElse(this::refuseCall, () -> advanceQueues(call.partition));
    }

    private void reportTimeout() {
      String message =
          "partition %d did not complete an earlier call of this client within the timeout of %d ms"
              .formatted(call.partition, TimeUnit.NANOSECONDS.toMillis(call.timeoutNanos));
      refuseCall(new Result.Failure(ErrorCode.UNAVAILABLE, message));
    }

    private void refuseCall(Result refusal) {
      if (queue.remove(this)) {
        timeout.cancel();
        advanceQueues(call.partition);
        call.listener.onResult(refusal, 0);
      }
    }
  }
}
