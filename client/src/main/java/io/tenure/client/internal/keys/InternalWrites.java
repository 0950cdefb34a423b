package io.tenure.client.internal.keys;

import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;

/** Writes that the public API refuses, such as keys under {@link Keys#INTERNAL_PREFIX}. */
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

  public static Operation toOperation(Transaction transaction) {
    return ((TransactionBuilder) transaction).createOperation();
  }

  public static void addCondition(Transaction transaction, Condition condition) {
    ((TransactionBuilder) transaction).addCondition(condition);
  }

  public static void addDelete(Transaction transaction, String key) {
    ((TransactionBuilder) transaction)
        .addMutation(new Mutation.Delete(Operations.encodeKey(key)), key.length());
  }
}
