package io.tenure.client.internal.call;

import io.tenure.client.ClientOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.SubmissionQueue;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Admits users' calls from any thread and passes them to the event loop. */
public final class Invoker {
  /** Who waits for a call. */
  public enum Caller {
    /** A blocked thread, which the event loop wakes directly. */
    BLOCKING,
    /** User code on a future, which must run on a callback thread. */
    ASYNC
  }

  /** The low bits of {@link #usage} count bytes, the others calls. */
  private static final int BYTE_BITS = 40;

  /** A value up to this size is bounded by {@code maxCallsInFlight}, like the call itself. */
  private static final int FREE_VALUE_BYTES = 1 << 10;

  /** Bounds the unstarted calls of all clients of a loop, unless one client's limits allow more. */
  private static final long MIN_BACKLOG_LIMIT_BYTES = 160 << 20;

  private final SubmissionQueue submissions;
  private final long backlogLimitBytes;
  private final ClientEngine engine;
  private final Predicate<Result> resultReserver = this::tryReserveResult;
  private final BiFunction<@Nullable Object, @Nullable Throwable, Boolean> emptyTaskHandler =
      createTaskHandler(0);
  private final int partitionCount;

  private final AtomicLong usage = new AtomicLong();

  public Invoker(ClientEngine engine, int partitionCount) {
    this.engine = engine;
    this.partitionCount = partitionCount;
    this.submissions = engine.getRuntime().submissions();
    ClientOptions options = engine.getOptions();
    this.backlogLimitBytes =
        Math.max(
            MIN_BACKLOG_LIMIT_BYTES,
            options.getMaxBytesInFlight()
                + (long) options.getMaxCallsInFlight() * SubmissionQueue.CALL_BYTES);
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  /** Checks the limits and returns the operation's partition. */
  public int validateOperation(Operation operation) {
    return OperationValidator.validateOperation(operation, partitionCount);
  }

  /** Runs an operation that writes no key. */
  public <T extends @Nullable Object> CompletableFuture<T> submitCall(
      Operation operation, Function<Result, T> decoder, Caller caller) {
    return submitCall(operation, 0, decoder, caller);
  }

  /** Runs an operation whose keys and values take {@code byteCount} bytes. */
  public <T extends @Nullable Object> CompletableFuture<T> submitCall(
      Operation operation, int byteCount, Function<Result, T> decoder, Caller caller) {

    int partition = validateOperation(operation);
    CompletableFuture<T> future = new CompletableFuture<>();
    if (admitCall(byteCount, future)) {
      Executor completer =
          caller == Caller.BLOCKING ? Runnable::run : engine.getRuntime().callbackExecutor();
      Call call =
          new Call(
              partition,
              operation,
              Call.Priority.NORMAL,
              engine.getCallTimeoutNanos(),
              (result, firstSendNanos) ->
                  completer.execute(
                      () -> {
                        releaseUsage(
                            byteCount); // Releasing this late bounds the callback queue too.
                        if (caller == Caller.ASYNC) {
                          releaseResult(result);
                        }
                        Futures.completeWithResult(future, result, decoder);
                      }));
      call.resultReserver = caller == Caller.ASYNC ? resultReserver : null;
      submissions.submitTask(() -> engine.startCall(call), byteCount);
    }
    return future;
  }

  /**
   * Runs {@code task} on the event loop as one admitted call, which ends when {@code future}
   * completes. Returns {@code future}.
   */
  public <T extends @Nullable Object> CompletableFuture<T> submitTask(
      int byteCount, CompletableFuture<T> future, Runnable task) {
    if (admitTask(byteCount, future)) {
      submissions.submitTask(task, byteCount);
    }
    return future;
  }

  /** Reserves capacity until {@code future} completes, or fails it and returns false. */
  public boolean admitTask(int byteCount, CompletableFuture<?> future) {
    if (!admitCall(byteCount, future)) {
      return false;
    }
    var unused = future.handle(byteCount == 0 ? emptyTaskHandler : createTaskHandler(byteCount));
    return true;
  }

  private BiFunction<@Nullable Object, @Nullable Throwable, Boolean> createTaskHandler(
      int byteCount) {
    return (value, failure) -> {
      releaseUsage(byteCount);
      return true;
    };
  }

  /** Reserves capacity, or fails {@code future} and returns false. */
  private boolean admitCall(int byteCount, CompletableFuture<?> future) {
    if (engine.isClosing()) {
      future.completeExceptionally(Errors.createClosedException());
      return false;
    }
    long backlogBytes = submissions.getQueuedBytes();
    if (backlogBytes > backlogLimitBytes) {
      refuseCall(
          future,
          "the calls that wait for this client's event loop take "
              + backlogBytes
              + " bytes; the limit is "
              + backlogLimitBytes);
      return false;
    }
    ClientOptions options = engine.getOptions();
    long newUsage = usage.addAndGet((1L << BYTE_BITS) + byteCount);
    long totalCalls = newUsage >>> BYTE_BITS;
    long totalBytes = newUsage & ((1L << BYTE_BITS) - 1);
    if (totalCalls <= options.getMaxCallsInFlight()
        && totalBytes <= options.getMaxBytesInFlight()) {
      return true;
    }
    releaseUsage(byteCount);
    refuseCall(
        future,
        "the client would have "
            + totalCalls
            + " calls and "
            + totalBytes
            + " bytes in flight; maxCallsInFlight is "
            + options.getMaxCallsInFlight()
            + " and maxBytesInFlight is "
            + options.getMaxBytesInFlight());
    return false;
  }

  private void refuseCall(CompletableFuture<?> future, String message) {
    engine.getCounters().overloadRefusals.incrementAndGet();
    engine.getCounters().excessCalls.incrementAndGet();
    future.completeExceptionally(new OverloadedException(message));
  }

  /** A get's size is unknown at its admission, so its value is charged on arrival. */
  private boolean tryReserveResult(Result result) {
    int byteCount = countChargedBytes(result);
    if (byteCount > 0) {
      if (engine.getRuntime().resultMemory().getFreeBytes() == 0) {
        return false;
      }
      engine.getRuntime().resultMemory().addUsage(byteCount);
    }
    return true;
  }

  private void releaseResult(Result result) {
    int byteCount = countChargedBytes(result);
    if (byteCount > 0) {
      engine.getRuntime().resultMemory().addUsage(-byteCount);
    }
  }

  private static int countChargedBytes(Result result) {
    return result instanceof Result.Found found && found.valueLength() > FREE_VALUE_BYTES
        ? found.valueLength()
        : 0;
  }

  private void releaseUsage(int byteCount) {
    usage.addAndGet(-(1L << BYTE_BITS) - byteCount);
  }
}
