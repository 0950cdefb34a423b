package io.tenure.history;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.LockHeldException;
import io.tenure.client.RefusedException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Records the calls of any number of clients. It starts no thread and reads only the injected
 * clocks, so it also runs under the simulator.
 */
public final class HistoryRecorder implements AutoCloseable {
  private final HistorySink sink;
  private final Predicate<String> keyFilter;
  private final Set<EventFactory<?>> pendingCalls =
      Collections.synchronizedSet(new LinkedHashSet<>());

  /**
   * Creates the event, if any, of a call that has ended. {@code result} is null unless the outcome
   * is {@code OK}.
   */
  @FunctionalInterface
  interface EventFactory<T> {
    @Nullable HistoryEvent createEvent(Outcome outcome, @Nullable T result);
  }

  /** Records every lock, and the keys that {@code keyFilter} accepts. */
  public HistoryRecorder(HistorySink sink, Predicate<String> keyFilter) {
    this.sink = sink;
    this.keyFilter = keyFilter;
  }

  public RecordingClient wrapClient(TenureClient client, int clientId, HistoryClock clock) {
    return new RecordingClient(this, client, clientId, clock);
  }

  /**
   * {@code recordsChanges} selects an event per change in addition to the reader's chained hashes.
   */
  public FeedRecorder createFeedRecorder(int readerId, boolean recordsChanges, HistoryClock clock) {
    return new FeedRecorder(this, readerId, recordsChanges, clock);
  }

  /** Classifies the failure of a client call. */
  public static Outcome classifyFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          classifyFailure(Objects.requireNonNull(wrapper.getCause()));
      case ConditionFailedException _ -> Outcome.CONDITION_FAILED;
      case LockHeldException _ -> Outcome.LOCK_HELD;
      case StaleTokenException _ -> Outcome.STALE_TOKEN;
      case RefusedException _ -> Outcome.REFUSED;
      default -> Outcome.UNKNOWN;
    };
  }

  /** Records each call that is still in flight as {@code UNKNOWN}. */
  @Override
  public void close() {
    synchronized (pendingCalls) {
      pendingCalls.forEach(call -> append(call.createEvent(Outcome.UNKNOWN, null)));
      pendingCalls.clear();
    }
  }

  boolean isRecorded(String key) {
    return keyFilter.test(key);
  }

  void append(@Nullable HistoryEvent event) {
    if (event != null) {
      sink.append(event);
    }
  }

  /**
   * Returns a future that completes like {@code call} once the event is recorded. Failing or
   * cancelling it does the same to {@code call}.
   */
  <T> CompletableFuture<T> recordCall(CompletableFuture<T> call, EventFactory<T> factory) {
    return recordCall(call, factory, result -> result);
  }

  /** Also replaces a successful result by {@code wrapper}'s. */
  <T> CompletableFuture<T> recordCall(
      CompletableFuture<T> call, EventFactory<T> factory, Function<T, T> wrapper) {
    pendingCalls.add(factory);
    CompletableFuture<T> recorded =
        new CompletableFuture<>() {
          @Override
          public boolean cancel(boolean mayInterrupt) {
            return call.cancel(mayInterrupt);
          }

          @Override
          public boolean completeExceptionally(Throwable failure) {
            return call.completeExceptionally(failure);
          }
        };
    var _ =
        call.handle(
            (result, failure) -> {
              if (pendingCalls.remove(factory)) {
                append(
                    factory.createEvent(
                        failure == null ? Outcome.OK : classifyFailure(failure), result));
              }
              if (failure != null) {
                recorded.obtrudeException(failure);
              }
              return failure == null && recorded.complete(wrapper.apply(result));
            });
    return recorded;
  }
}
