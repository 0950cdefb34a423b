package io.tenure.verification.simulator;

import io.tenure.core.store.StoreCounter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What injected faults have done to one node's disk, for each incarnation. It is the reference
 * against which the managers' verdicts are checked (R19).
 */
final class DiskHistory {
  private final Map<Long, UUID> storeIdsByIncarnation = new HashMap<>();
  private final Map<UUID, StoreCounter> committedCountersByStoreId = new HashMap<>();

  /** The incarnations whose synced data the present disk may lack. */
  private BitSet lostIncarnations = new BitSet();

  /** Those for which R19 requires that the managers notice it. */
  private BitSet detectableIncarnations = new BitSet();

  /** Returns the history to that of a disk which was copied or taken out. */
  interface Restoration {
    void restoreHistory(int lastIncarnation);
  }

  void recordStart(long incarnation, UUID storeId) {
    storeIdsByIncarnation.put(incarnation, storeId);
  }

  void recordCommittedCounter(StoreCounter counter) {
    committedCountersByStoreId.merge(
        storeIdsByIncarnation.get(counter.incarnation()),
        counter,
        (first, second) -> first.compareTo(second) > 0 ? first : second);
  }

  void recordLoss(int lastIncarnation, boolean detectable) {
    lostIncarnations.set(0, lastIncarnation + 1);
    if (detectable) {
      detectableIncarnations.set(0, lastIncarnation + 1);
    }
  }

  /** Notes that the volume is taken out whole. It lacks only what later incarnations sync. */
  Restoration saveVolume(int incarnation, @Nullable UUID storeId) {
    BitSet savedLost = (BitSet) lostIncarnations.clone();
    BitSet savedDetectable = (BitSet) detectableIncarnations.clone();
    return lastIncarnation -> {
      lostIncarnations = (BitSet) savedLost.clone();
      detectableIncarnations = (BitSet) savedDetectable.clone();
      for (int later = incarnation + 1; later <= lastIncarnation; later++) {
        lostIncarnations.set(later);
        detectableIncarnations.set(
            later, storeId == null || !storeId.equals(storeIdsByIncarnation.get((long) later)));
      }
    };
  }

  /** Notes a copy of the disk, whose journal has at most {@code maxCounter}. */
  Restoration saveCopy(int incarnation, @Nullable UUID storeId, StoreCounter maxCounter) {
    Restoration volume = saveVolume(incarnation, storeId);
    return lastIncarnation -> {
      volume.restoreHistory(lastIncarnation);
      StoreCounter committed = committedCountersByStoreId.getOrDefault(storeId, StoreCounter.ZERO);
      recordLoss(lastIncarnation, committed.compareTo(maxCounter) > 0);
    };
  }

  boolean isLost(long incarnation) {
    return lostIncarnations.get(Math.toIntExact(incarnation));
  }

  boolean isDetectable(long incarnation) {
    return detectableIncarnations.get(Math.toIntExact(incarnation));
  }
}
