package io.tenure.client.internal.hold;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The lock names that a shared lease uses. Runs on the event loop.
 *
 * <p>An acquisition whose outcome is unknown is cancelled by lease and name, which could release
 * the grant of a second one. So only one may use a name at a time, and the next is decided once the
 * calls that may free the name are answered.
 */
final class LockNames {
  private final Set<String> reservedNames = new HashSet<>();

  /** By name, a future that completes after all acquiring and releasing calls so far. */
  private final Map<String, CompletableFuture<Void>> callsByName = new HashMap<>();

  private final Map<String, CompletableFuture<Void>> cancellationsByName = new HashMap<>();
  private final Set<Runnable> pendingCompletions = new LinkedHashSet<>();

  /** Returns false if the lease already holds or waits for {@code name}. */
  boolean reserveName(String name) {
    return reservedNames.add(name);
  }

  void freeName(String name) {
    reservedNames.remove(name);
  }

  /** Registers a call that acquires or releases {@code name}. Run the result after its answer. */
  Runnable addCall(String name) {
    return addFuture(callsByName, name);
  }

  /** Like {@link #addCall}, for a cancellation, which no queued write may delay. */
  Runnable addCancellation(String name) {
    return addFuture(cancellationsByName, name);
  }

  /**
   * Returns a future that completes once the calls so far are answered, and no cancellation is in
   * flight. Later calls do not count, because they are queued behind whoever waits.
   */
  CompletableFuture<Void> awaitEarlierCalls(String name) {
    return callsByName
        .getOrDefault(name, CompletableFuture.allOf())
        .thenCompose(unused -> cancellationsByName.getOrDefault(name, CompletableFuture.allOf()));
  }

  /** Ends all waits, because the lease has ended. */
  void completeCalls() {
    List.copyOf(pendingCompletions).forEach(Runnable::run);
  }

  private Runnable addFuture(Map<String, CompletableFuture<Void>> futuresByName, String name) {
    CompletableFuture<Void> call = new CompletableFuture<>();
    CompletableFuture<Void> allCalls =
        futuresByName.merge(
            name, call, (earlier, added) -> CompletableFuture.allOf(earlier, added));
    var unused = allCalls.thenRun(() -> futuresByName.remove(name, allCalls));
    Runnable completion = () -> call.complete(null);
    pendingCompletions.add(completion);
    var unusedRemoval = call.thenRun(() -> pendingCompletions.remove(completion));
    return completion;
  }
}
