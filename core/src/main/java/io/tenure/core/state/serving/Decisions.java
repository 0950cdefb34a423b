package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.StateResources;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * What a home knows of its attempts' outcomes. It answers the participants' queries (T4), and sends
 * each committed decision until it can be discarded (T5).
 */
final class Decisions {
  /** Between two resends, and between two records that discard decisions. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Keeps a record with 127 participants for each decision below 1 MiB. */
  private static final int MAX_DISCARDS_PER_RECORD = 512;

  private static final Result ATTEMPT_OPEN =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the attempt is open");

  /** A committed decision, until its discard has committed. */
  private static final class Outcome {
    final long index;
    final TransactionEntry.Decision decision;
    final List<RecordId> acknowledgements = new ArrayList<>(1);

    /** The intents whose participants have neither answered nor a commit in flight. */
    final List<RecordId> unsentIntents;

    Outcome(long index, TransactionEntry.Decision decision) {
      this.index = index;
      this.decision = decision;
      this.unsentIntents = new ArrayList<>(decision.intents());
    }
  }

  private final StateResources resources;
  private final SpeculativeState state;
  private final Responder responder;

  /** The attempts that may still decide, or whose decision is uncommitted. */
  private final Set<AttemptId> openAttempts = new HashSet<>();

  private final Map<AttemptId, Outcome> outcomesByAttempt = new HashMap<>();
  private final Set<Outcome> unsentOutcomes = new LinkedHashSet<>();
  private final ArrayDeque<Outcome> deliveredOutcomes = new ArrayDeque<>();
  private boolean reviewScheduled;

  Decisions(StateResources resources, SpeculativeState state, Responder responder) {
    this.resources = resources;
    this.state = state;
    this.responder = responder;
  }

  AttemptId createAttemptId(long primaryEpoch) {
    return new AttemptId(
        state.committed.keyspace.partition(), primaryEpoch, ++resources.lastAttemptNumber);
  }

  AttemptId openAttempt(long primaryEpoch) {
    AttemptId attempt = createAttemptId(primaryEpoch);
    openAttempts.add(attempt);
    return attempt;
  }

  /** Ends {@code attempt}, which has no decision and never will. */
  void closeAttempt(AttemptId attempt) {
    openAttempts.remove(attempt);
  }

  /** Reports the committed decision at {@code index}, of this primary or of an earlier one. */
  void addDecision(long index, TransactionEntry.Decision decision) {
    Outcome outcome = new Outcome(index, decision);
    openAttempts.remove(decision.attempt());
    outcomesByAttempt.put(decision.attempt(), outcome);
    sendCommits(outcome);
  }

  void answerQuery(ClientCall call, TransactionStep.Query query) {
    if (openAttempts.contains(query.attempt())) {
      call.sendResult(ATTEMPT_OPEN);
      return;
    }
    Outcome outcome = outcomesByAttempt.get(query.attempt());
    // A duplicate of a prepare can log a second intent after the first one's resolution.
    long decisionIndex =
        outcome != null && outcome.decision.intents().contains(query.intent()) ? outcome.index : 0;
    responder.sendObservedResult(
        call, state.committed.header.appliedIndex, new Result.Written(decisionIndex, 0));
  }

  private void sendCommits(Outcome outcome) {
    for (RecordId intent : outcome.unsentIntents) {
      resources
          .getStepSender()
          .sendStep(
              intent.partition(),
              new TransactionStep.Commit(outcome.decision.attempt(), intent.index(), outcome.index),
              answer -> handleAnswer(outcome, intent, answer));
    }
    outcome.unsentIntents.clear();
    reviewOutcome(outcome);
  }

  private void handleAnswer(Outcome outcome, RecordId intent, Result answer) {
    if (answer instanceof Result.Written acknowledgement) {
      outcome.acknowledgements.add(new RecordId(intent.partition(), acknowledgement.index()));
    } else {
      outcome.unsentIntents.add(intent);
    }
    reviewOutcome(outcome);
  }

  private void reviewOutcome(Outcome outcome) {
    if (!outcome.unsentIntents.isEmpty()) {
      unsentOutcomes.add(outcome);
    } else if (outcome.acknowledgements.size() == outcome.decision.intents().size()) {
      deliveredOutcomes.add(outcome);
    } else {
      return;
    }
    if (!reviewScheduled) {
      reviewScheduled = true;
      resources.loop.schedule(INTERVAL_NANOS, this::resendAndDiscard);
    }
  }

  private void resendAndDiscard() {
    if (responder.isStopped()) {
      return;
    }
    reviewScheduled = false;
    List<Outcome> resentOutcomes = List.copyOf(unsentOutcomes);
    unsentOutcomes.clear();
    resentOutcomes.forEach(this::sendCommits);
    while (!deliveredOutcomes.isEmpty()) {
      List<Outcome> batch = new ArrayList<>();
      while (!deliveredOutcomes.isEmpty() && batch.size() < MAX_DISCARDS_PER_RECORD) {
        batch.add(deliveredOutcomes.remove());
      }
      state.readClock();
      state.setTransactionEntry(
          new TransactionEntry.Discard(
              batch.stream()
                  .map(
                      outcome ->
                          new TransactionEntry.Delivery(outcome.index, outcome.acknowledgements))
                  .toList()));
      state.appendPrimaryRecord("");
      state.runAfterCommit(
          () -> batch.forEach(outcome -> outcomesByAttempt.remove(outcome.decision.attempt())));
    }
  }
}
