package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.Keys;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.request.Mutation;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * T2 to T5 on the committed logs: no record changes what an intent has locked, a decision names
 * committed intents, each intent is applied exactly if a decision names it, and a decision outlasts
 * its intents.
 */
public final class IntentsFollowDecisions extends Invariant {
  private final Map<RecordId, TransactionEntry.Intent> openIntents = new LinkedHashMap<>();
  private final Map<RecordId, TransactionEntry.Decision> openDecisions = new HashMap<>();
  private final Map<RecordId, RecordId> decisionsByIntent = new HashMap<>();

  IntentsFollowDecisions(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Returns whether a committed intent has no resolution, or a decision no discard. */
  public static boolean hasOpenEntries(SimulatedCluster cluster) {
    for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
      Set<Long> indexes = new HashSet<>();
      PartitionConfig config = cluster.getConfig(partition);
      for (LogRecord record : cluster.getCommittedLog(partition).getRecordsFrom(0)) {
        if (isLostByForcedRecovery(config, record)) {
          continue;
        }
        switch (TransactionEntry.readEntry(record.openBody())) {
          case TransactionEntry.Intent _, TransactionEntry.Decision _ ->
              indexes.add(record.getIndex());
          case TransactionEntry.Commit commit -> indexes.remove(commit.prepareIndex());
          case TransactionEntry.Abort abort -> indexes.remove(abort.prepareIndex());
          case TransactionEntry.Discard discard ->
              discard.deliveries().forEach(delivery -> indexes.remove(delivery.decisionIndex()));
          case null -> {}
        }
      }
      if (!indexes.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The committed log keeps such records, because the next generation has other indexes. */
  private static boolean isLostByForcedRecovery(PartitionConfig config, LogRecord record) {
    List<RecoveryPoint> recoveries = config.window().earlierRecoveries();
    return config.forciblyRecovered()
        && record.getIndex() <= config.generationIndex()
        && (recoveries.isEmpty()
            || RecoveryPoint.mayHaveLost(recoveries, record.getPrimaryEpoch(), record.getIndex()));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    TransactionEntry entry = TransactionEntry.readEntry(record.openBody());
    if ((entry == null && openIntents.isEmpty()) || hasLostHistory()) {
      return;
    }
    RecordId id = new RecordId(partition, record.getIndex());
    switch (entry) {
      case TransactionEntry.Intent intent -> {
        intent
            .mutations()
            .forEach(mutation -> checkUnlocked(id, Objects.requireNonNull(mutation.findKey())));
        openIntents.put(id, intent);
      }
      case TransactionEntry.Decision decision -> addDecision(id, decision);
      case TransactionEntry.Commit commit ->
          resolveIntent(id, commit.prepareIndex(), commit.decision());
      case TransactionEntry.Abort abort -> resolveIntent(id, abort.prepareIndex(), null);
      case TransactionEntry.Discard discard ->
          discard.deliveries().forEach(delivery -> discardDecision(id, delivery));
      case null -> {}
    }
    if (entry != null) {
      cluster
          .getCoverage()
          .increment("transaction." + entry.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    }
    effects.stream()
        .filter(effect -> effect instanceof Effect.Put || effect instanceof Effect.KeyRemoval)
        .forEach(effect -> checkUnlocked(id, effect.key()));
  }

  private void addDecision(RecordId id, TransactionEntry.Decision decision) {
    openDecisions.put(id, decision);
    for (RecordId intentId : decision.intents()) {
      TransactionEntry.Intent intent = openIntents.get(intentId);
      checkCondition(
          intent != null
              && intent.attempt().equals(decision.attempt())
              && decisionsByIntent.put(intentId, id) == null,
          "decision %s names %s, which is no committed and unresolved intent of %s",
          id,
          intentId,
          decision.attempt());
    }
  }

  private void resolveIntent(RecordId id, long prepareIndex, @Nullable RecordId decisionId) {
    RecordId intentId = new RecordId(id.partition(), prepareIndex);
    RecordId expectedId = decisionsByIntent.remove(intentId);
    checkCondition(
        openIntents.remove(intentId) != null && Objects.equals(decisionId, expectedId),
        "record %s resolves intent %s by decision %s; its committed decision is %s",
        id,
        intentId,
        decisionId,
        expectedId);
  }

  private void discardDecision(RecordId id, TransactionEntry.Delivery delivery) {
    TransactionEntry.Decision decision =
        openDecisions.remove(new RecordId(id.partition(), delivery.decisionIndex()));
    checkCondition(
        decision != null && decision.intents().stream().noneMatch(openIntents::containsKey),
        "record %s discards decision %d, which is unknown or has an unresolved intent",
        id,
        delivery.decisionIndex());
  }

  private void checkUnlocked(RecordId id, byte[] key) {
    openIntents.forEach(
        (intentId, intent) -> {
          Stream<byte[]> lockedKeys =
              Stream.concat(
                  intent.sharedKeys().stream(), intent.mutations().stream().map(Mutation::findKey));

          checkCondition(
              lockedKeys.noneMatch(lockedKey -> Arrays.equals(lockedKey, key)),
              "record %s changes key %s, which intent %s has locked",
              id,
              Keys.formatKey(key),
              intentId);
        });
  }
}
