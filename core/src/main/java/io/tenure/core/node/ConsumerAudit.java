package io.tenure.core.node;

import io.tenure.protocol.Keys;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;

/**
 * Writes the changes of named consumers' definitions to the {@link AuditLog}. A reset or a skip
 * replaces the definition, whereas an instance's commit writes other keys.
 */
record ConsumerAudit(String principalName, String address) {
  /** Call it for an {@code operation} that committed at {@code index}. */
  void recordWrite(Operation operation, long index) {
    if (operation instanceof Operation.Transaction transaction) {
      boolean requiresAbsence =
          !transaction.conditions().isEmpty()
              && transaction.conditions().getFirst() instanceof Condition.Absent absent
              && Keys.isConsumerDefinition(absent.key());
      for (Mutation mutation : transaction.mutations()) {
        recordMutation(mutation, requiresAbsence, index);
      }
    } else if (operation instanceof Mutation mutation) {
      recordMutation(mutation, /* requiresAbsence= */ false, index);
    }
  }

  private void recordMutation(Mutation mutation, boolean requiresAbsence, long index) {
    if (mutation instanceof Mutation.Put put) {
      recordChange(put.key(), requiresAbsence ? "create" : "reset or skip", index);
    } else if (mutation instanceof Mutation.Delete delete) {
      recordChange(delete.key(), "delete", index);
    }
  }

  private void recordChange(byte[] key, String action, long index) {
    if (Keys.isConsumerDefinition(key)) {
      AuditLog.recordEvent(
          AuditLog.Event.CONSUMER_CHANGE,
          principalName,
          address,
          "%s consumer '%s' at index %d".formatted(action, Keys.findConsumerName(key), index));
    }
  }
}
