package io.tenure.client.system;

import io.tenure.client.KeyOperations;
import io.tenure.client.ScanOptions;
import io.tenure.client.internal.keys.PrefixDeletion;
import io.tenure.client.internal.support.Futures;
import java.util.Optional;

/**
 * The result of a delete by prefix that stops at a limit.
 *
 * @param nextStartAfter where to continue, if the limit was reached
 */
public record LimitedDeletion(long deletedCount, Optional<String> nextStartAfter) {
  /** Deletes up to {@code limit} keys with {@code prefix} after {@code startAfter}, and blocks. */
  public static LimitedDeletion deletePrefix(
      KeyOperations client, String prefix, String startAfter, int limit) {
    PrefixDeletion deletion =
        new PrefixDeletion(
            client, prefix, ScanOptions.defaults().startAfter(startAfter).limit(limit));
    return new LimitedDeletion(Futures.await(deletion.start()), deletion.findContinuation(limit));
  }
}
