package io.tenure.client.internal.keys;

import io.tenure.client.Change;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import java.util.concurrent.CompletableFuture;

/**
 * Writes that the public API refuses: keys under {@link Keys#INTERNAL_PREFIX}, and restored keys.
 */
public final class InternalWrites {
  private InternalWrites() {}

  /** Returns the engine of {@code client}, which may be an application's delegating wrapper. */
  public static ClientEngine getEngine(TenureClient client) {
    return ((TransactionBuilder) client.transaction()).getEngine();
  }

  public static void addPut(Transaction transaction, String key, byte[] value) {
    addPut(transaction, key, value, LeaseIds.NONE);
  }

  public static void addPut(Transaction transaction, String key, byte[] value, long leaseId) {
    ((TransactionBuilder) transaction)
        .addMutation(
            new Mutation.Put(Operations.encodeKey(key), value, 0, leaseId),
            key.length() + value.length);
  }

  public static void addDelete(Transaction transaction, String key) {
    ((TransactionBuilder) transaction)
        .addMutation(new Mutation.Delete(Operations.encodeKey(key)), key.length());
  }

  /** Returns the one of {@link Origins} under which a restore keeps the id of {@code change}. */
  public static long getOrigin(Change change) {
    long origin = ((EncodedChange) change).getOrigin();
    return origin != 0 ? origin : Origins.createOrigin(change.partition(), change.index());
  }

  /** Only the client of a restore may call this. */
  public static CompletableFuture<?> putRestoredKey(
      TenureClient client, String key, byte[] value, long ttlMillis, long origin) {
    ClientEngine engine = getEngine(client);
    int partition = client.getPartition(key);
    Mutation.Put put = new Mutation.Put(Operations.encodeKey(key), value, ttlMillis, origin);
    return CompletableFuture.completedFuture(put)
        .thenComposeAsync(operation -> engine.call(partition, operation), engine.getLoop())
        .thenApply(result -> Errors.requireResult(result, Result.Written.class));
  }
}
