package io.tenure.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A single pass over keys in order. It is not a snapshot: it returns every key that exists
 * throughout the scan exactly once. It needs no closing. Not thread-safe.
 *
 * <p>An iterator or a stream takes over the rest of the scan. Another one, or a request for a page,
 * then throws {@link IllegalStateException}, unless the first has failed.
 */
public interface Scan extends Iterable<KeyValue> {
  /**
   * Returns the next entries, or an empty list at the end. After a failure, another call continues
   * at the same position.
   */
  List<KeyValue> nextPage();

  /** The returned future must complete before the next page is requested. */
  CompletableFuture<List<KeyValue>> nextPageAsync();

  default Stream<KeyValue> stream() {
    return StreamSupport.stream(spliterator(), false);
  }
}
