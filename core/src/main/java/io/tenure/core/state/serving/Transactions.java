package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TransactionStep;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A serving primary's share of the transactions across partitions, as their home or as a
 * participant. docs/transaction-protocol.md has the rules T1 to T12.
 */
final class Transactions {
  private final IntentLocks locks;
  private final IntentGate gate;
  private final TransactionParticipant participant;
  private final Decisions decisions;
  private final TransactionCoordinator.Home home;
  private final int partitionCount;
  private final Set<Consumer<Boolean>> intentCallbacks = new LinkedHashSet<>();

  /**
   * Takes over the committed intents and decisions.
   *
   * @param starter continues with a call that waits for no intent
   */
  Transactions(
      StateResources resources,
      SpeculativeState state,
      PrimaryLog log,
      WriteAdmission admission,
      Responder responder,
      PartEvaluator evaluator,
      Consumer<ClientCall> starter) {
    locks = state.intents;
    gate = new IntentGate(locks, resources.cache, starter);
    participant = new TransactionParticipant(resources, state, log, responder, evaluator, gate);
    decisions = new Decisions(resources, state, responder);
    home =
        new TransactionCoordinator.Home(
            resources, state, admission, responder, evaluator, gate, decisions);
    partitionCount = log.getPartitionCount();
    for (Map.Entry<Long, TransactionEntry> row :
        state.committed.transactions.getEntries().entrySet()) {
      if (row.getValue() instanceof TransactionEntry.Intent intent) {
        participant.restoreIntent(row.getKey(), intent);
      } else {
        decisions.addDecision(row.getKey(), (TransactionEntry.Decision) row.getValue());
      }
    }
  }

  /** Runs a transaction across partitions, or a step of one. */
  void handleCall(ClientCall call) {
    switch (call.getRequest().operation()) {
      case TransactionStep.Prepare prepare -> participant.handlePrepare(call, prepare);
      case TransactionStep.Read read -> participant.handleRead(call, read);
      case TransactionStep.Commit commit -> participant.handleCommit(call, commit);
      case TransactionStep.Abort abort -> participant.handleAbort(call, abort);
      case TransactionStep.Query query ->
          decisions.answerQuery(gate.new TrackedCall(call, query), query);
      case Operation operation ->
          new TransactionCoordinator(home, call, (Operation.Transaction) operation, partitionCount)
              .startCall();
    }
  }

  /** See {@link IntentGate#offerCall}. */
  boolean offerCall(ClientCall call) {
    return gate.offerCall(call);
  }

  /** See {@link IntentGate#takeTurn}. */
  @Nullable ClientCall takeTurn(ClientCall call, List<Key> readKeys) {
    return gate.takeTurn(call, readKeys);
  }

  /** See {@link io.tenure.core.state.PartitionState#awaitIntents}. */
  void awaitIntents(Consumer<Boolean> callback) {
    List<IntentLocks.Lock> intents = locks.findChangingIntentsUnder(new byte[0]);
    if (intents.isEmpty()) {
      callback.accept(true);
      return;
    }
    intentCallbacks.add(callback);
    locks.awaitIntents(
        intents,
        refusal -> {
          intentCallbacks.remove(callback);
          callback.accept(refusal == null);
        });
  }

  /** Reports the removal of a key by the record that was appended last. */
  void onKeyRemoved(byte[] key) {
    participant.onKeyRemoved(key);
  }

  /** The participants of the open attempts learn their outcomes from the next primary (T4). */
  void stopServing(List<ClientCall> unansweredCalls) {
    locks.stopWaiting();
    gate.drainCalls(unansweredCalls);
    intentCallbacks.forEach(callback -> callback.accept(false));
  }
}
