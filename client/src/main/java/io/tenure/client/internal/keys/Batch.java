package io.tenure.client.internal.keys;

import io.tenure.client.BatchException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.BatchQueue;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call for each of many keys, a window at a time. It starts no further call after a
 * failure.
 */
public final class Batch<T> implements BatchQueue.QueuedBatch {
  private static final int MAX_WINDOW_CALLS = 1024;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  private static final class Element {
    final String key;
    final int partition;
    final Operation operation;
    boolean started;

    Element(String key, int partition, Operation operation) {
      this.key = key;
      this.partition = partition;
      this.operation = operation;
    }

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
  private @Nullable Map<Integer, List<Element>> remainingByPartition;
  private boolean pipelined;
  private int nextIndex;
  private int windowCalls;
  private long windowBytes;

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
    return submitTask(this::fillWindow);
  }

  /** Like {@link #submit}, for writes that the caller's next writes must follow (R22). */
  public CompletableFuture<Map<String, T>> submitPipelined() {
    pipelined = true;
    return submitTask(() -> engine.getBatches().addBatch(this));
  }

  @Override
  public boolean fillWindow() {
    while (canStartCalls() && windowCalls < MAX_WINDOW_CALLS && windowBytes < MAX_WINDOW_BYTES) {
      startElement(elements.get(nextIndex++));
    }
    if (windowCalls == 0 && !future.isDone()) {
      completeBatch();
    }
    return canStartCalls();
  }

  @Override
  public void startPartition(int partition) {
    if (!canStartCalls()) {
      return;
    }
    if (remainingByPartition == null) {
      remainingByPartition =
          elements.subList(nextIndex, elements.size()).stream()
              .collect(
                  Collectors.groupingBy(
                      element -> element.partition, HashMap::new, Collectors.toList()));
    }
    List<Element> remaining = remainingByPartition.remove(partition);
    if (remaining != null) {
      remaining.forEach(this::startElement);
    }
  }

  private CompletableFuture<Map<String, T>> submitTask(Runnable starter) {
    long totalBytes = elements.stream().mapToLong(Element::getByteCount).sum();
    return invoker.submitTask(
        (int) Math.min(totalBytes, Limits.MAX_TRANSACTION_BYTES), future, starter);
  }

  private boolean canStartCalls() {
    return nextIndex < elements.size() && failures.isEmpty() && !future.isDone();
  }

  private void startElement(Element element) {
    if (element.started) {
      return;
    }
    element.started = true;
    windowCalls++;
    windowBytes += element.getByteCount();
    Call call =
        new Call(
            element.partition,
            element.operation,
            Call.Priority.WINDOWED,
            engine.getCallTimeoutNanos(),
            (result, firstSendNanos) -> handleResult(element, result));
    if (pipelined) {
      engine.startCallInTurn(call);
    } else {
      engine.startCall(call);
    }
  }

  private void handleResult(Element element, Result result) {
    windowCalls--;
    windowBytes -= element.getByteCount();
    try {
      decoder.apply(element.key, result).ifPresent(value -> values.put(element.key, value));
    } catch (TenureException failure) {
      failures.put(element.key, failure);
    }
    if (!pipelined || !canStartCalls()) {
      fillWindow();
    }
    if (pipelined) {
      engine.getBatches().advanceQueue();
    }
  }

  private void completeBatch() {
    Map<String, T> orderedValues = new LinkedHashMap<>();
    for (Element element : elements) {
      T value = values.get(element.key);
      if (value != null) {
        orderedValues.put(element.key, value);
      }
    }
    if (failures.isEmpty()) {
      future.complete(orderedValues);
    } else {
      TenureException firstFailure = failures.values().iterator().next();
      future.completeExceptionally(
          elements.get(0).operation.isWrite()
              ? new BatchException(firstFailure, orderedValues.keySet(), failures)
              : firstFailure);
    }
  }
}
