package io.tenure.core.manager;

import io.tenure.protocol.map.Member;
import java.util.List;
import java.util.Map;

/**
 * A primary's request to change its partition's configuration (R2).
 *
 * @param primary the proposer, or the in-sync member to which it hands over
 * @param limitIndex the limit of the index window, unless that is higher already
 * @param epochStartSynced whether every member of {@code inSync} has the epoch-start record
 * @param joinCounterSequences the synced journal counters of the joining members (R19)
 */
public record Proposal(
    int partition,
    long baseEpoch,
    Member primary,
    List<Member> inSync,
    long limitIndex,
    boolean epochStartSynced,
    Map<Member, Long> joinCounterSequences) {
  /** Creates a proposal that leaves the index window as it is. */
  public Proposal(int partition, long baseEpoch, Member primary, List<Member> inSync) {
    this(partition, baseEpoch, primary, inSync, 0, false, Map.of());
  }
}
