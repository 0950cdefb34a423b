package io.tenure.client.internal.keys;

import io.tenure.client.BatchException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.link.Call;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Runs one call for each of many keys, a window at a time. It starts no further call after a
 * failure.
 */
public final class Batch<T> {
  private static final int MAX_WINDOW_CALLS = 1024;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  private record Element(String key, int partition, Operation operation) {
    int getByteCount() {
      return operation instanceof Mutation.Put put ? put.value().length : 0;
    }
  }

  private final ClientEngine engine;
  private final Invoker invoker;
  private final List<Element> elements = new ArrayList<>();
  private final BiFunction<String, Result, Optional<T>> decoder;
  private final Map<String, T> values = new HashMap<>();
  private final Map<String, TenureException> failures = new LinkedHashMap<>();
  private final CompletableFuture<Map<String, T>> future = new CompletableFuture<>();
  private int nextIndex;
  private int windowCalls;
  private int windowBytes;

  /**
   * Validates every operation, on any thread. {@code decoder} returns an empty value to omit a key
   * from the result.
   */
  public Batch(
      ClientEngine engine,
      Invoker invoker,
      Collection<String> keys,
      Function<String, Operation> operationFactory,
      BiFunction<String, Result, Optional<T>> decoder) {
    this.engine = engine;
    this.invoker = invoker;
    this.decoder = decoder;
    for (String key : new LinkedHashSet<>(keys)) {
      Operation operation = operationFactory.apply(key);
      elements.add(new Element(key, invoker.validateOperation(operation), operation));
    }
  }

  /** Returns a future that completes on the event loop. */
  public CompletableFuture<Map<String, T>> submit() {
    long totalBytes = elements.stream().mapToLong(Element::getByteCount).sum();
    return invoker.submitTask(
        (int) Math.min(totalBytes, Limits.MAX_TRANSACTION_BYTES), future, this::fillWindow);
  }

  private void fillWindow() {
    while (nextIndex < elements.size()
        && failures.isEmpty()
        && !future.isDone()
        && windowCalls < MAX_WINDOW_CALLS
        && windowBytes < MAX_WINDOW_BYTES) {
      Element element = elements.get(nextIndex++);
      windowCalls++;
      windowBytes += element.getByteCount();
      engine.startCall(
          element.partition(),
          element.operation(),
          Call.Priority.WINDOWED,
          result -> handleResult(element, result));
    }
    if (windowCalls == 0) {
      completeBatch();
    }
  }

  private void handleResult(Element element, Result result) {
    windowCalls--;
    windowBytes -= element.getByteCount();
    try {
      decoder.apply(element.key(), result).ifPresent(value -> values.put(element.key(), value));
    } catch (TenureException failure) {
      failures.put(element.key(), failure);
    }
    fillWindow();
  }

  private void completeBatch() {
    Map<String, T> orderedValues = new LinkedHashMap<>();
    for (Element element : elements) {
      T value = values.get(element.key());
      if (value != null) {
        orderedValues.put(element.key(), value);
      }
    }
    if (failures.isEmpty()) {
      future.complete(orderedValues);
    } else {
      TenureException firstFailure = failures.values().iterator().next();
      future.completeExceptionally(
          elements.get(0).operation().isWrite()
              ? new BatchException(firstFailure, orderedValues.keySet(), failures)
              : firstFailure);
    }
  }
}
