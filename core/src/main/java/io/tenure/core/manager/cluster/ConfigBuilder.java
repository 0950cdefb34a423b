package io.tenure.core.manager.cluster;

import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Invariants;
import java.util.BitSet;
import java.util.List;

/** Builds the configuration of a partition's next epoch, and checks its structure. */
final class ConfigBuilder {
  private final PartitionConfig base;
  private long epoch;
  private long primaryEpoch;
  private Member primary;
  private List<Member> inSync;
  private List<Integer> assigned;
  private int handoverTarget;
  private boolean handedOver;
  private long generationIndex;
  private boolean holdersStopped;
  private boolean forciblyRecovered;
  private IndexWindow window;

  ConfigBuilder(PartitionConfig base) {
    this.base = base;
    epoch = base.epoch() + 1;
    primaryEpoch = base.primaryEpoch();
    primary = base.primary();
    inSync = base.inSync();
    assigned = base.assigned();
    handoverTarget = base.handoverTarget();
    handedOver = base.handedOver();
    generationIndex = base.generationIndex();
    forciblyRecovered = base.forciblyRecovered();
    window = base.window();
    holdersStopped = base.holdersStopped();
  }

  /**
   * Returns whether {@code inSync} has {@code primary} and at least two members (R3), on distinct
   * assigned nodes.
   */
  static boolean isValidInSyncSet(List<Member> inSync, Member primary, List<Integer> assigned) {
    BitSet assignedIndexes = new BitSet();
    for (Member member : inSync) {
      int index = assigned.indexOf(member.nodeId());
      if (index < 0 || assignedIndexes.get(index)) {
        return false;
      }
      assignedIndexes.set(index);
    }
    return (inSync.size() >= PartitionConfig.MIN_IN_SYNC || assigned.size() == 1)
        && inSync.contains(primary);
  }

  /** Raises the epoch to those of {@code term} (S1). It precedes {@link #promoteMember}. */
  ConfigBuilder startTerm(long term) {
    epoch = Math.max(epoch, SiteState.getFirstNumber(term) + 1);
    return this;
  }

  ConfigBuilder promoteMember(Member member) {
    primary = member;
    primaryEpoch = epoch;
    handoverTarget = PartitionConfig.NO_NODE;
    handedOver = false;
    return this;
  }

  ConfigBuilder markHandedOver() {
    handedOver = true;
    return this;
  }

  ConfigBuilder setInSync(List<Member> members) {
    inSync = List.copyOf(members);
    return this;
  }

  ConfigBuilder setAssigned(List<Integer> nodeIds) {
    assigned = List.copyOf(nodeIds);
    return this;
  }

  ConfigBuilder setHandoverTarget(int nodeId) {
    handoverTarget = nodeId;
    return this;
  }

  ConfigBuilder setWindow(IndexWindow newWindow) {
    window = newWindow;
    return this;
  }

  ConfigBuilder startGeneration(long generationIndex, boolean holdersStopped) {
    return setGeneration(generationIndex, holdersStopped, /* forciblyRecovered= */ true);
  }

  ConfigBuilder setGeneration(
      long generationIndex, boolean holdersStopped, boolean forciblyRecovered) {
    this.generationIndex = generationIndex;
    this.forciblyRecovered = forciblyRecovered;
    this.holdersStopped = holdersStopped;
    return this;
  }

  /** Returns the configuration. A handover target that is not an in-sync secondary is cleared. */
  PartitionConfig build() {
    Invariants.checkInvariant(
        isValidInSyncSet(inSync, primary, assigned),
        "partition %d: in-sync set %s is invalid for primary %s and assigned nodes %s",
        base.partition(),
        inSync,
        primary,
        assigned);
    boolean targetValid =
        handoverTarget != PartitionConfig.NO_NODE
            && handoverTarget != primary.nodeId()
            && inSync.stream().anyMatch(member -> member.nodeId() == handoverTarget);
    return new PartitionConfig(
        base.partition(),
        epoch,
        primaryEpoch,
        primary,
        inSync,
        assigned,
        targetValid ? handoverTarget : PartitionConfig.NO_NODE,
        handedOver,
        generationIndex,
        holdersStopped,
        forciblyRecovered,
        window);
  }
}
