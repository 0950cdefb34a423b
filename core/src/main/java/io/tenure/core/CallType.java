package io.tenure.core;

import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;

/** The label {@code operation} of a call in metrics and logs. */
public enum CallType {
  GET,
  /** A put, delete, increment or delay of one key, with any conditions but a fence. */
  WRITE,
  FENCED_WRITE,
  TRANSACTION,
  /** A scan, or a listing of locks. */
  SCAN,
  ACQUIRE,
  RELEASE,
  RENEW,
  CLAIM,
  OTHER;

  public static CallType classifyOperation(Operation operation) {
    return switch (operation) {
      case Operation.Get _ -> GET;
      case Mutation.Acquire _ -> ACQUIRE;
      case Mutation.Release _ -> RELEASE;
      case Mutation _ -> WRITE;
      case Operation.Transaction transaction -> classifyTransaction(transaction);
      case Operation.Scan _, Operation.ListLocks _ -> SCAN;
      case Operation.Renewal _ -> RENEW;
      case Operation.ClaimNext _ -> CLAIM;
      default -> OTHER;
    };
  }

  /** A conditional write is sent as a transaction with one mutation. */
  private static CallType classifyTransaction(Operation.Transaction transaction) {
    if (transaction.mutations().size() != 1 || !transaction.readKeys().isEmpty()) {
      return TRANSACTION;
    }
    for (int i = 0; i < transaction.conditions().size(); i++) {
      if (transaction.conditions().get(i) instanceof Condition.LockHeld) {
        return FENCED_WRITE;
      }
    }
    return classifyOperation(transaction.mutations().getFirst());
  }
}
