package io.tenure.client.internal.keys;

import io.tenure.client.DeleteResult;
import io.tenure.client.KeyOperations;
import io.tenure.client.KeyValue;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureException;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Deletes the keys of a scan, page by page. */
public final class PrefixDeletion {
  private final KeyOperations client;
  private final Scan scan;
  private final CompletableFuture<Long> future = new CompletableFuture<>();
  private long deletedCount;
  private long scannedCount;
  private String lastKey = "";

  /** Validates the arguments. */
  public PrefixDeletion(KeyOperations client, String prefix, ScanOptions options) {
    if (Operations.encodeWrittenKey(prefix).length == 0) {
      throw new IllegalArgumentException("prefix is empty, which would delete every key");
    }
    this.client = client;
    this.scan = client.scan(prefix, options);
  }

  /** Returns the number of deleted keys. Completing the future stops the deletion. */
  public CompletableFuture<Long> start() {
    Futures.addCallbacks(scan.nextPageAsync(), this::deletePage, this::reportFailure);
    return future;
  }

  /**
   * Returns the last scanned key if the scan reached {@code limit}, once the deletion has ended.
   */
  public Optional<String> findContinuation(long limit) {
    return scannedCount == limit ? Optional.of(lastKey) : Optional.empty();
  }

  private void deletePage(List<KeyValue> page) {
    if (page.isEmpty() || future.isDone()) {
      future.complete(deletedCount);
      return;
    }
    scannedCount += page.size();
    lastKey = page.get(page.size() - 1).key();
    Futures.addCallbacks(
        client.deleteAllAsync(page.stream().map(KeyValue::key).toList()),
        results -> {
          deletedCount += results.values().stream().filter(DeleteResult::existed).count();
          var unused = start();
        },
        this::reportFailure);
  }

  /** A refusal would state that no key was deleted. */
  private void reportFailure(Throwable failure) {
    if (scannedCount == 0
        || (deletedCount == 0
            && failure instanceof TenureException error
            && error.getCode() == TenureException.Code.NOT_AUTHORIZED)) {
      future.completeExceptionally(failure);
    } else {
      future.completeExceptionally(
          new OutcomeUnknownException(
              "the deletion stopped after at least %d keys: %s"
                  .formatted(deletedCount, failure.getMessage())));
    }
  }
}
