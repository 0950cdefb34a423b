package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.measure.EpochClock;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs many idempotent calls as fast as the store accepts them. A failure halves the number in
 * flight, and the call is retried.
 */
public final class BulkRunner {
  public static final int MAX_WINDOW = 4096;
  private static final int INITIAL_WINDOW = 16;
  private static final long BACKOFF_MILLIS = 20;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long NO_PROGRESS_TIMEOUT_SECONDS = 40;

  private final int maxWindow;
  private final int callCount;
  private final Deque<Integer> retryIndexes = new ArrayDeque<>();
  private double window;
  private int nextIndex;
  private int inFlightCount;
  private volatile int doneCount;
  private long backoffEndNanos;
  private long lastProgressNanos = EpochClock.getNanos();
  private String lastError = "no reply";
  private @Nullable String permanentError;
  private @Nullable Throwable callbackFailure;

  private BulkRunner(int callCount, int maxWindow) {
    this.callCount = callCount;
    this.maxWindow = maxWindow;
    this.window = Math.min(INITIAL_WINDOW, maxWindow);
  }

  /**
   * Runs {@code call} for each index below {@code callCount} until it gets an answer.
   *
   * @throws IOException after a permanent failure, or if no call succeeds for 40 s
   */
  public static void runCalls(
      String step,
      int callCount,
      int maxWindow,
      ProgressListener listener,
      IntFunction<CompletableFuture<Reply>> call)
      throws IOException, InterruptedException {
    BulkRunner runner = new BulkRunner(callCount, maxWindow);
    long nextProgressNanos = 0;
    for (int done = 0; done < callCount; done = runner.doneCount) {
      if (EpochClock.getNanos() >= nextProgressNanos) {
        listener.onProgress(step, done, callCount);
        nextProgressNanos = EpochClock.getNanos() + PROGRESS_INTERVAL_NANOS;
      }
      int index = runner.pollIndex(step);
      if (index >= 0) {
        var _ =
            call.apply(index)
                .whenComplete((reply, failure) -> runner.completeCall(index, reply, failure));
      }
    }
    if (callCount > 0) {
      listener.onProgress(step, callCount, callCount);
    }
  }

  /** Retries one call until it gets an answer. */
  public static Reply runCall(String step, Supplier<CompletableFuture<Reply>> call)
      throws IOException, InterruptedException {
    Reply[] lastReply = new Reply[1];
    runCalls(
        step,
        1,
        1,
        new ProgressListener() {},
        _ -> call.get().whenComplete((reply, _) -> lastReply[0] = reply));
    return lastReply[0];
  }

  /** Returns the index of a call to send, or waits briefly and returns -1. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private synchronized int pollIndex(String step) throws IOException, InterruptedException {
    if (callbackFailure != null) {
      throw new IllegalStateException(step + " failed", callbackFailure);
    }
    if (permanentError != null) {
      throw new IOException("%s failed: %s".formatted(step, permanentError));
    }
    long nowNanos = EpochClock.getNanos();
    if (nowNanos - lastProgressNanos > TimeUnit.SECONDS.toNanos(NO_PROGRESS_TIMEOUT_SECONDS)) {
      throw new IOException(
          "%s made no progress for %d s: %s"
              .formatted(step, NO_PROGRESS_TIMEOUT_SECONDS, lastError));
    }
    if (inFlightCount < window
        && nowNanos >= backoffEndNanos
        && (nextIndex < callCount || !retryIndexes.isEmpty())) {
      inFlightCount++;
      return retryIndexes.isEmpty() ? nextIndex++ : retryIndexes.remove();
    }
    wait(BACKOFF_MILLIS);
    return -1;
  }

  private synchronized void completeCall(
      int index, @Nullable Reply reply, @Nullable Throwable failure) {
    inFlightCount--;
    long nowNanos = EpochClock.getNanos();
    if (reply == null) {
      callbackFailure = failure;
    } else if (reply.status() == Reply.Status.PERMANENT) {
      permanentError = reply.error();
    } else if (reply.isFailure()) {
      retryIndexes.add(index);
      lastError = reply.error();
      if (nowNanos >= backoffEndNanos) {
        window = Math.max(1, window / 2);
        backoffEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(BACKOFF_MILLIS);
      }
    } else {
      doneCount = nextIndex - inFlightCount - retryIndexes.size();
      lastProgressNanos = nowNanos;
      window = Math.min(maxWindow, window + 0.25);
    }
    notifyAll();
  }
}
