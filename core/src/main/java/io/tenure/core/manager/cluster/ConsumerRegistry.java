package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.ConsumerLoss;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.Slots;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers which slots have had a named consumer. A forced recovery can lose a consumer together
 * with every trace of it in the partitions, and it must not then start anew as if its name were new
 * (R15). Slots instead of names bound this state, and need no removal.
 */
public final class ConsumerRegistry {
  private final ClusterState state;
  private final Map<Integer, Long> generationsBySlot = new TreeMap<>();
  private boolean newConsumersAllowed;

  ConsumerRegistry(ClusterState state) {
    this.state = state;
  }

  void registerSlot(int slot) {
    generationsBySlot.putIfAbsent(slot, getGenerationIndex(slot));
  }

  void allowNewConsumers() {
    newConsumersAllowed = true;
  }

  /** Returns the events that may have lost a consumer of {@code slot}, which is registered. */
  public ConsumerLoss describeLoss(int slot) {
    long generationIndex = getGenerationIndex(slot);
    boolean recovered = generationsBySlot.getOrDefault(slot, 0L) < generationIndex;
    boolean restored = state.getSettings().getAwaitsRestore() && !newConsumersAllowed;
    return ConsumerLoss.newBuilder()
        .setRecoveryIndex(recovered ? generationIndex : 0)
        .setRestoreIndex(restored ? state.getSettings().getBaseIndex() : 0)
        .build();
  }

  private long getGenerationIndex(int slot) {
    return state.getConfig(slot * state.getPartitionCount() / Slots.SLOT_COUNT).generationIndex();
  }

  void restoreFrom(StateSnapshot snapshot) {
    generationsBySlot.putAll(snapshot.getConsumerGenerationsMap());
    newConsumersAllowed = snapshot.getNewConsumersAllowed();
  }

  StateSnapshot.Builder addTo(StateSnapshot.Builder snapshot) {
    return snapshot
        .putAllConsumerGenerations(generationsBySlot)
        .setNewConsumersAllowed(newConsumersAllowed);
  }
}
