package io.tenure.core.node;

import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TransactionStep;

/** Calls that wait for the same resource, and therefore share a queue. */
enum CallKind {
  /**
   * Waits only for the event loop: renewals, lock polls, the checks of fenced writes (R18), and the
   * resolution of intents (T6).
   */
  HOLD,
  /** Also waits for memory for its response. */
  READ,
  /**
   * Also waits for the commit window. A release queues here, because it must not bypass its
   * holder's writes (R22).
   */
  WRITE;

  static CallKind classifyOperation(Operation operation) {
    return switch (operation) {
      case Operation.Get _,
          Operation.Scan _,
          Operation.ShowLease _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          Operation.ListLocks _ ->
          READ;
      case Operation.Transaction transaction when !transaction.isWrite() -> READ;
      case Mutation _,
          Operation.Transaction _,
          Operation.ClaimNext _,
          Operation.GrantLease _,
          Operation.RevokeLease _,
          Operation.CancelWait _ ->
          WRITE;
      case TransactionStep.Read _ -> READ;
      case TransactionStep.Prepare _ -> WRITE;
      case TransactionStep _ -> HOLD;
      case Operation.Renewal _, Operation.AwaitGrant _, Operation.CheckToken _ -> HOLD;
    };
  }
}
