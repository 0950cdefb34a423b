package io.tenure.client.system;

import io.tenure.client.TenureClient;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.keys.ConditionalPrefixDeletion;
import io.tenure.client.internal.support.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The result of a delete by prefix that stops at a limit.
 *
 * @param nextStartAfter where to continue, if the limit was reached
 */
public record LimitedDeletion(long deletedCount, Optional<String> nextStartAfter) {
  /**
   * Deletes up to {@code limit} keys with {@code prefix} after {@code startAfter}, and blocks.
   *
   * @param deadlineNanos on the scale of {@link System#nanoTime}. No delete takes effect later.
   * @param callerCheck tells whether the caller was still waiting at some time after it was called.
   *     It is called on the client's event loop, between each read of versions and their deletion,
   *     and must not block. Any result but true stops the deletion.
   */
  public static LimitedDeletion deletePrefix(
      TenureClient client,
      String prefix,
      String startAfter,
      int limit,
      long deadlineNanos,
      Supplier<CompletableFuture<Boolean>> callerCheck) {
    ClientEngine engine = Clients.getEngine(client);
    ConditionalPrefixDeletion deletion =
        new ConditionalPrefixDeletion(
            engine,
            prefix,
            startAfter,
            limit,
            deadlineNanos - engine.getRuntime().nanoTimeOffset(),
            callerCheck);
    long deletedCount = Futures.await(deletion.submit(Clients.getInvoker(client)));
    return new LimitedDeletion(deletedCount, deletion.findContinuation());
  }
}
