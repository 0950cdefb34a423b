package io.tenure.cli.backup;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.OverloadedException;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.TransferWindow;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Writes changes in concurrent batches. A batch has one change per key and ends before the next
 * starts, which keeps each key's order.
 */
final class ChangeLoader {
  private static final int MAX_BATCH_CHANGES = 2048;
  private static final int REQUEST_OVERHEAD_BYTES = 64;
  private static final int MIN_BATCH_BYTES = 16 << 10;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Function<KeyChange, CompletableFuture<?>> sender;
  private final Duration timeout;
  private final boolean soleWriter;
  private final Map<String, KeyChange> changesByKey = new HashMap<>();
  private final LongSupplier nanoClock;
  private final TransferWindow window;
  private int batchBytes;

  /**
   * Refused changes are sent again until none has succeeded for {@code timeout}.
   *
   * @param soleWriter whether no other client can write the keys. Only then is a change with an
   *     unknown outcome sent again too, because a second application would undo that client's write
   */
  ChangeLoader(
      Function<KeyChange, CompletableFuture<?>> sender, Duration timeout, boolean soleWriter) {
    this(sender, timeout, soleWriter, System::nanoTime);
  }

  ChangeLoader(
      Function<KeyChange, CompletableFuture<?>> sender,
      Duration timeout,
      boolean soleWriter,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.window = new TransferWindow(MIN_BATCH_BYTES, MIN_BATCH_BYTES, MAX_BATCH_BYTES, timeout);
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
    batchBytes += estimateBytes(change);
    if (changesByKey.size() >= MAX_BATCH_CHANGES || batchBytes >= window.getSize()) {
      flushChanges();
    }
  }

  void flushChanges() throws InterruptedException {
    long progressNanos = nanoClock.getAsLong();
    while (!changesByKey.isEmpty()) {
      long startNanos = nanoClock.getAsLong();
      int sentBytes = 0;
      Map<String, CompletableFuture<?>> results = new HashMap<>();
      for (KeyChange change : changesByKey.values()) {
        results.put(change.key(), sender.apply(change));
        sentBytes += estimateBytes(change);
        if (sentBytes >= window.getSize()) {
          break;
        }
      }
      CompletionException failure = null;
      for (Map.Entry<String, CompletableFuture<?>> result : results.entrySet()) {
        try {
          result.getValue().join();
          changesByKey.remove(result.getKey());
          progressNanos = nanoClock.getAsLong();
        } catch (CompletionException exception) {
          if (!(exception.getCause() instanceof OverloadedException
              || exception.getCause() instanceof UnavailableException
              || (soleWriter && exception.getCause() instanceof OutcomeUnknownException))) {
            throw exception;
          }
          failure = exception;
        }
      }
      window.recordResponse(failure == null ? sentBytes : 0, nanoClock.getAsLong() - startNanos);
      if (failure != null) {
        if (nanoClock.getAsLong() - progressNanos >= timeout.toNanos()) {
          throw failure;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
    batchBytes = 0;
  }

  private static int estimateBytes(KeyChange change) {
    return REQUEST_OVERHEAD_BYTES
        + change.key().length()
        + (change.value() == null ? 0 : change.value().length);
  }
}
