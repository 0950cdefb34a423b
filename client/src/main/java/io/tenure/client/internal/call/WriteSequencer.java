package io.tenure.client.internal.call;

import io.tenure.protocol.request.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps pipelined writes of a key in order around a write that takes several calls. Other writes
 * are ordered by their connection and leave no state here. Runs on the event loop.
 */
public final class WriteSequencer {
  /** For each key, a future that completes when the next write may start. */
  private final Map<String, CompletableFuture<?>> barriers = new HashMap<>();

  /** Runs {@code starter}, which starts a single call, in its turn. */
  public void startWrite(List<String> keys, Runnable starter) {
    for (int i = 0; i < keys.size() && !barriers.isEmpty(); i++) {
      if (barriers.containsKey(keys.get(i))) {
        setBarrier(keys, getBarrier(keys).thenRun(starter));
        return;
      }
    }
    starter.run();
  }

  /**
   * Runs {@code starter} in its turn, and delays later writes of {@code key} until its future
   * completes normally.
   */
  public void startExclusiveWrite(String key, Supplier<CompletableFuture<Result>> starter) {
    List<String> keys = List.of(key);
    setBarrier(keys, getBarrier(keys).thenCompose(unused -> starter.get()));
  }

  private CompletableFuture<Void> getBarrier(List<String> keys) {
    return CompletableFuture.allOf(
        keys.stream()
            .map(barriers::get)
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void setBarrier(List<String> keys, CompletableFuture<?> barrier) {
    if (!barrier.isDone()) {
      keys.forEach(key -> barriers.put(key, barrier));
      var unused = barrier.thenRun(() -> keys.forEach(key -> barriers.remove(key, barrier)));
    }
  }
}
