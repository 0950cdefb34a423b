package io.tenure.client.internal.facade;

import io.tenure.client.ClaimedKey;
import io.tenure.client.FeedReader;
import io.tenure.client.Hold;
import io.tenure.client.TenureException;
import io.tenure.client.TransactionResult;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.link.Backoff;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats an engine's first connection until it succeeds, and queues calls meanwhile. A call needs
 * the partition count of the first map. Thread-safe. See journal/lazy-client.md.
 */
final class ConnectionGate {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionGate.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record QueuedCall(
      long deadlineNanos, CompletableFuture<?> future, Consumer<DefaultClient> start) {}

  private final ClientEngine engine;
  private final EventLoop loop;

  /** Applies the client's limits on calls in flight. It computes no partition. */
  private final Invoker admission;

  /** Guarded by this object's monitor. */
  private final Queue<QueuedCall> calls = new ArrayDeque<>();

  /** Set after every queued call has started, so that no later call passes one. */
  private volatile @Nullable DefaultClient client;

  // Used on the event loop only.
  private final Backoff backoff = new Backoff();
  private @Nullable ScheduledTask timer;
  private @Nullable TenureException lastFailure;
  private boolean connecting;

  ConnectionGate(ClientEngine engine) {
    this.engine = engine;
    this.loop = engine.getLoop();
    this.admission = new Invoker(engine, 0);
  }

  void start() {
    engine.submitInOrder(
        () -> {
          engine.addCloseListener(this::stop);
          runTick();
        });
  }

  /** Returns null before the first connection. */
  @Nullable DefaultClient findClient() {
    return client;
  }

  /** Blocks until the first connection, and until this thread's earlier calls have started. */
  DefaultClient awaitClient() {
    DefaultClient connected = client;
    return connected != null ? connected : Futures.await(requestClient());
  }

  CompletableFuture<DefaultClient> requestClient() {
    return queueCall(0, CompletableFuture::completedFuture);
  }

  /** Starts {@code call} once the client is connected, and returns a future for user code. */
  <T> CompletableFuture<T> submitCall(
      int byteCount, Function<DefaultClient, CompletableFuture<T>> call) {
    DefaultClient connected = client;
    return connected != null
        ? call.apply(connected)
        : engine.publish(queueCall(byteCount, call), ConnectionGate::disposeResult);
  }

  /** Like {@link #submitCall}, with a future that may complete on the event loop. */
  <T> CompletableFuture<T> queueCall(
      int byteCount, Function<DefaultClient, CompletableFuture<T>> call) {
    DefaultClient connected;
    CompletableFuture<T> future = new CompletableFuture<>();
    synchronized (this) {
      connected = client;
      if (connected == null && admission.admitTask(byteCount, future)) {
        long deadlineNanos = loop.getNanos() + engine.getCallTimeoutNanos();
        calls.add(new QueuedCall(deadlineNanos, future, ready -> startCall(ready, call, future)));
      }
    }
    return connected == null ? future : call.apply(connected);
  }

  private static <T> void startCall(
      DefaultClient client,
      Function<DefaultClient, CompletableFuture<T>> call,
      CompletableFuture<T> future) {
    if (future.isDone()) {
      return;
    }
    CompletableFuture<T> started;
    try {
      started = call.apply(client);
    } catch (RuntimeException exception) {
      future.completeExceptionally(exception);
      return;
    }
    Futures.addCallbacks(future, unused -> {}, started::completeExceptionally);
    Futures.addCallbacks(
        started,
        result -> {
          if (!future.complete(result)) {
            var unused = disposeResult(result);
          }
        },
        future::completeExceptionally);
  }

  /** Releases the hold or closes the reader of a result whose caller has stopped waiting. */
  private static CompletableFuture<Void> disposeResult(@Nullable Object result) {
    if (result instanceof Optional<?> optional) {
      return disposeResult(optional.orElse(null));
    }
    if (result instanceof ClaimedKey job) {
      return disposeResult(job.lock());
    }
    if (result instanceof TransactionResult transaction) {
      return disposeResult(transaction.lock());
    }
    if (result instanceof FeedReader reader) {
      reader.close();
    }
    return result instanceof Hold hold ? hold.releaseAsync() : CompletableFuture.allOf();
  }

  private void runTick() {
    long nowNanos = loop.getNanos();
    if (!connecting && backoff.isDue(nowNanos)) {
      connecting = true;
      Futures.addCallbacks(engine.tryConnect(), unused -> open(), this::handleFailure);
    }
    failCalls(nowNanos, this::createTimeoutException);
    timer = loop.schedule(TICK_NANOS, this::runTick);
  }

  private void open() {
    cancelTimer();
    if (lastFailure != null) {
      LOG.info("Connected to cluster {}", engine.getClusterId());
    }
    DefaultClient connected = new DefaultClient(engine);
    synchronized (this) {
      while (!calls.isEmpty()) {
        calls.remove().start().accept(connected);
      }
      client = connected;
    }
  }

  /** A refused credential fails the queued calls at once, as it fails {@code connect}. */
  private void handleFailure(Throwable cause) {
    TenureException failure = (TenureException) cause;
    if (lastFailure == null || lastFailure.getCode() != failure.getCode()) {
      LOG.warn("The client keeps trying to connect: {}", failure.getMessage());
    }
    lastFailure = failure;
    connecting = false;
    backoff.recordFailure(loop.getNanos(), 0, loop.getRandom());
    if (!(failure instanceof UnavailableException)) {
      failCalls(Long.MAX_VALUE, () -> Errors.copyRefusal(failure));
    }
  }

  private void stop() {
    cancelTimer();
    failCalls(Long.MAX_VALUE, Errors::createClosedException);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  /** Fails the calls that are due at {@code nanos}, and drops those that their callers ended. */
  private synchronized void failCalls(long nanos, Supplier<TenureException> failures) {
    calls.removeIf(
        call ->
            call.future().isDone()
                || (call.deadlineNanos() <= nanos
                    && call.future().completeExceptionally(failures.get())));
  }

  private TenureException createTimeoutException() {
    return new UnavailableException(
        "the client did not connect within its call timeout of %d ms: %s"
            .formatted(
                engine.getOptions().getCallTimeout().toMillis(),
                lastFailure == null
                    ? "no response from " + String.join(", ", engine.getOptions().getEndpoints())
                    : lastFailure.getMessage()));
  }
}
