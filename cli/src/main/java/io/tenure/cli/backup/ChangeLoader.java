package io.tenure.cli.backup;

import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.keys.InternalWrites;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Writes changes in concurrent batches. A batch has one change per key and ends before the next
 * starts, which keeps each key's order.
 */
final class ChangeLoader {
  private static final int MAX_BATCH_CHANGES = 2048;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final TenureClient client;
  private final Map<String, KeyChange> changesByKey = new HashMap<>();
  private int batchBytes;

  ChangeLoader(TenureClient client) {
    this.client = client;
  }

  void addChange(KeyChange change) throws InterruptedException {
    changesByKey.put(change.key(), change);
    batchBytes += change.value() == null ? 0 : change.value().length;
    if (changesByKey.size() >= MAX_BATCH_CHANGES || batchBytes >= MAX_BATCH_BYTES) {
      flushChanges();
    }
  }

  void flushChanges() throws InterruptedException {
    for (Duration delay = Duration.ZERO; !changesByKey.isEmpty(); delay = RETRY_DELAY) {
      Thread.sleep(delay);
      Map<String, CompletableFuture<?>> results = new HashMap<>();
      changesByKey.forEach((key, change) -> results.put(key, sendChange(change)));
      results.forEach(
          (key, result) -> {
            try {
              result.join();
              changesByKey.remove(key);
            } catch (CompletionException exception) {
              if (!(exception.getCause() instanceof OverloadedException
                  || exception.getCause() instanceof UnavailableException)) {
                throw exception;
              }
            }
          });
    }
    batchBytes = 0;
  }

  private CompletableFuture<?> sendChange(KeyChange change) {
    byte[] value = change.value();
    if (value == null) {
      return client.deleteAsync(change.key());
    }
    return InternalWrites.putRestoredKey(
        client, change.key(), value, change.ttlMillis(), change.origin());
  }
}
