package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.ConsumerLoss;
import io.tenure.core.manager.proto.ConsumerRecord;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.Slots;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers which named consumers have existed. A forced recovery can lose a consumer together with
 * every trace of it in the partitions, and it must not then start anew as if its name were new
 * (R15).
 */
public final class ConsumerRegistry {
  /** Stands for every name of a slot: in entries without a hash, and beyond the limit of names. */
  private static final long ANY_NAME = 0;

  /** Bounds this state, which needs no removal. */
  private static final int MAX_NAME_COUNT = 100_000;

  private final ClusterState state;
  private final Map<Integer, Map<Long, Long>> generationsBySlotAndName = new TreeMap<>();
  private int nameCount;
  private long changeCount;
  private boolean newConsumersAllowed;

  ConsumerRegistry(ClusterState state) {
    this.state = state;
  }

  void registerConsumer(int slot, long nameHash) {
    boolean fits = nameCount < MAX_NAME_COUNT || getGenerations(slot).containsKey(nameHash);
    addGeneration(slot, fits ? nameHash : ANY_NAME, getGenerationIndex(slot));
  }

  private void addGeneration(int slot, long nameHash, long generationIndex) {
    changeCount++;
    if (getGenerations(slot).putIfAbsent(nameHash, generationIndex) == null
        && nameHash != ANY_NAME) {
      nameCount++;
    }
  }

  private Map<Long, Long> getGenerations(int slot) {
    return generationsBySlotAndName.computeIfAbsent(slot, _ -> new TreeMap<>());
  }

  void allowNewConsumers() {
    newConsumersAllowed = true;
    changeCount++;
  }

  /** Returns a number that rises at least with every change. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns the events that may have lost a registered consumer. */
  public ConsumerLoss describeLoss(int slot, long nameHash) {
    long generationIndex = getGenerationIndex(slot);
    boolean recovered =
        getGenerations(slot).entrySet().stream()
            .filter(
                entry ->
                    nameHash == ANY_NAME
                        || entry.getKey() == ANY_NAME
                        || entry.getKey() == nameHash)
            .anyMatch(entry -> entry.getValue() < generationIndex);
    return ConsumerLoss.newBuilder()
        .setRecoveryIndex(recovered ? generationIndex : 0)
        .setRestoreIndex(newConsumersAllowed ? 0 : getUnregisteredLossIndex(generationIndex))
        .build();
  }

  /**
   * Returns the index of the last event that may have lost a consumer which this registry lacks, or
   * 0: a restore, or a forced recovery in a cluster of release 0.1.0, which registered none.
   */
  private long getUnregisteredLossIndex(long generationIndex) {
    long baseIndex = state.getSettings().getBaseIndex();
    if (generationIndex > baseIndex && state.getLeaderHistory().startsWithoutLeaderIds()) {
      return generationIndex;
    }
    return state.getSettings().getAwaitsRestore() ? baseIndex : 0;
  }

  /** A forced promotion can lose a consumer as a forced recovery can. */
  private long getGenerationIndex(int slot) {
    return Math.max(
        state.getSite().getForcedPromotionIndex(),
        state.getConfig(slot * state.getPartitionCount() / Slots.SLOT_COUNT).generationIndex());
  }

  void restoreFrom(StateSnapshot snapshot) {
    snapshot
        .getConsumerGenerationsMap()
        .forEach((slot, index) -> addGeneration(slot, ANY_NAME, index));
    for (ConsumerRecord consumer : snapshot.getConsumersList()) {
      addGeneration(consumer.getSlot(), consumer.getNameHash(), consumer.getGenerationIndex());
    }
    newConsumersAllowed = snapshot.getNewConsumersAllowed();
  }

  StateSnapshot.Builder addTo(StateSnapshot.Builder snapshot) {
    generationsBySlotAndName.forEach(
        (slot, generations) ->
            generations.forEach(
                (nameHash, index) -> {
                  if (nameHash == ANY_NAME) {
                    snapshot.putConsumerGenerations(slot, index);
                  } else {
                    snapshot
                        .addConsumersBuilder()
                        .setSlot(slot)
                        .setNameHash(nameHash)
                        .setGenerationIndex(index);
                  }
                }));
    return snapshot.setNewConsumersAllowed(newConsumersAllowed);
  }
}
