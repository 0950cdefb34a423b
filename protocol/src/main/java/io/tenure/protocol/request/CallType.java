package io.tenure.protocol.request;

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
    if (operation instanceof Operation.Get) {
      return GET;
    }
    if (operation instanceof Mutation.Acquire) {
      return ACQUIRE;
    }
    if (operation instanceof Mutation) {
      return operation instanceof Mutation.Release ? RELEASE : WRITE;
    }
    if (operation instanceof Operation.Transaction transaction) {
      return classifyTransaction(transaction);
    }
    if (operation instanceof Operation.Scan || operation instanceof Operation.ListLocks) {
      return SCAN;
    }
    if (operation instanceof Operation.Renewal) {
      return RENEW;
    }
    return operation instanceof Operation.ClaimNext ? CLAIM : OTHER;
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
    return classifyOperation(transaction.mutations().get(0));
  }
}
