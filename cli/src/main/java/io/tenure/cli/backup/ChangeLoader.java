package io.tenure.cli.backup;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.OverloadedException;
import io.tenure.client.UnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Writes changes in concurrent batches. A batch has one change per key and ends before the next
 * starts, which keeps each key's order.
 */
final class ChangeLoader {
  private static final int MAX_BATCH_CHANGES = 2048;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Function<KeyChange, CompletableFuture<?>> sender;
  private final Duration timeout;
  private final boolean soleWriter;
  private final Map<String, KeyChange> changesByKey = new HashMap<>();
  private int batchBytes;

  /**
   * Refused changes are sent again until none has succeeded for {@code timeout}.
   *
   * @param soleWriter whether no other client can write the keys. Only then is a change with an
   *     unknown outcome sent again too, because a second application would undo that client's write
   */
  ChangeLoader(
      Function<KeyChange, CompletableFuture<?>> sender, Duration timeout, boolean soleWriter) {
    this.sender = sender;
    this.timeout = timeout;
    this.soleWriter = soleWriter;
  }

  boolean hasPendingChange(String key) {
    return changesByKey.containsKey(key);
  }

  /** Adds {@code change}, which replaces a pending change of its key. */
  void addChange(KeyChange change) throws InterruptedException {
    changesByKey.put(change.key(), change);
    batchBytes += change.value() == null ? 0 : change.value().length;
    if (changesByKey.size() >= MAX_BATCH_CHANGES || batchBytes >= MAX_BATCH_BYTES) {
      flushChanges();
    }
  }

  void flushChanges() throws InterruptedException {
    long progressNanos = System.nanoTime();
    for (Duration delay = Duration.ZERO; !changesByKey.isEmpty(); delay = RETRY_DELAY) {
      Thread.sleep(delay);
      Map<String, CompletableFuture<?>> results = new HashMap<>();
      changesByKey.forEach((key, change) -> results.put(key, sender.apply(change)));
      CompletionException failure = null;
      for (Map.Entry<String, CompletableFuture<?>> result : results.entrySet()) {
        try {
          result.getValue().join();
          changesByKey.remove(result.getKey());
          progressNanos = System.nanoTime();
        } catch (CompletionException exception) {
          if (!(exception.getCause() instanceof OverloadedException
              || exception.getCause() instanceof UnavailableException
              || (soleWriter && exception.getCause() instanceof OutcomeUnknownException))) {
            throw exception;
          }
          failure = exception;
        }
      }
      if (failure != null && System.nanoTime() - progressNanos >= timeout.toNanos()) {
        throw failure;
      }
    }
    batchBytes = 0;
  }
}
