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

    /** The window that is to start this element, or null once it has. */
    BatchQueue.@Nullable QueuedWrites window;

    Element(String key, int partition, Operation operation) {
      this.key = key;
      this.partition = partition;
      this.operation = operation;
    }

    int getByteCount() {
      return operation instanceof Mutation.Put put ? put.value().length : 0;
    }
  }

  /** Limits the incomplete calls of some elements. */
  private final class Window implements BatchQueue.QueuedWrites {
    private final List<Element> candidates;
    private int nextIndex;
    private int callCount;
    private long byteCount;

    Window(List<Element> candidates) {
      this.candidates = candidates;
      candidates.forEach(element -> element.window = this);
    }

    @Override
    public boolean fillWindow() {
      if (pipelined && startedCount == 0 && canStartCalls()) {
        engine
            .getBatches()
            .checkStall(queueNanos, engine.getCallTimeoutNanos())
            .ifPresent(Batch.this::refuseBatch);
      }
      while (canStartCalls() && callCount < MAX_WINDOW_CALLS && byteCount < MAX_WINDOW_BYTES) {
        Element element = candidates.get(nextIndex++);
        if (equals(element.window)) {
          startElement(element, this);
        }
      }
      return canStartCalls();
    }

    private boolean canStartCalls() {
      return nextIndex < candidates.size() && failures.isEmpty() && !future.isDone();
    }
  }

  private final ClientEngine engine;
  private final Invoker invoker;
  private final List<Element> elements = new ArrayList<>();
  private final BiFunction<String, Result, Optional<T>> decoder;
  private final Map<String, T> values = new HashMap<>();
  private final Map<String, TenureException> failures = new LinkedHashMap<>();
  private final CompletableFuture<Map<String, T>> future = new CompletableFuture<>();
  private final Window mainWindow;
  private @Nullable Map<Integer, List<Element>> elementsByPartition;
  private boolean pipelined;
  private long queueNanos;
  private int startedCount;
  private int completedCount;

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
    mainWindow = new Window(elements);
  }

  /** Returns a future that completes on the event loop. */
  public CompletableFuture<Map<String, T>> submit() {
    return submitTask(mainWindow::fillWindow);
  }

  /** Like {@link #submit}, for writes that the caller's next writes must follow (R22). */
  public CompletableFuture<Map<String, T>> submitPipelined() {
    pipelined = true;
    return submitTask(
        () -> {
          queueNanos = engine.getLoop().getNanos();
          engine.getBatches().addBatch(this);
        });
  }

  @Override
  public boolean fillWindow() {
    return mainWindow.fillWindow();
  }

  @Override
  public BatchQueue.@Nullable QueuedWrites detachPartition(int partition) {
    if (elementsByPartition == null) {
      elementsByPartition =
          elements.stream()
              .collect(
                  Collectors.groupingBy(
                      element -> element.partition, HashMap::new, Collectors.toList()));
    }
    List<Element> candidates = elementsByPartition.remove(partition);
    return candidates == null
        ? null
        : new Window(candidates.stream().filter(element -> element.window != null).toList());
  }

  private CompletableFuture<Map<String, T>> submitTask(Runnable starter) {
    long totalBytes = elements.stream().mapToLong(Element::getByteCount).sum();
    return invoker.submitTask(
        (int) Math.min(totalBytes, Limits.MAX_TRANSACTION_BYTES),
        future,
        elements.isEmpty() ? this::completeBatch : starter);
  }

  private void refuseBatch(TenureException failure) {
    failures.put(elements.get(0).key, failure);
    engine.getLoop().execute(this::completeBatch);
  }

  private void startElement(Element element, Window window) {
    element.window = null;
    startedCount++;
    window.callCount++;
    window.byteCount += element.getByteCount();
    Call call =
        new Call(
            element.partition,
            element.operation,
            Call.Priority.WINDOWED,
            engine.getCallTimeoutNanos(),
            (result, firstSendNanos) -> handleResult(element, window, result));
    if (pipelined) {
      engine.startCallInTurn(call);
    } else {
      engine.startCall(call);
    }
  }

  private void handleResult(Element element, Window window, Result result) {
    completedCount++;
    window.callCount--;
    window.byteCount -= element.getByteCount();
    try {
      decoder.apply(element.key, result).ifPresent(value -> values.put(element.key, value));
      if (pipelined) {
        engine.getBatches().recordProgress();
      }
    } catch (TenureException failure) {
      failures.put(element.key, failure);
    }
    if (pipelined) {
      engine.getBatches().advanceQueues(element.partition);
    } else {
      window.fillWindow();
    }
    if (completedCount == (failures.isEmpty() ? elements.size() : startedCount)) {
      completeBatch();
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
