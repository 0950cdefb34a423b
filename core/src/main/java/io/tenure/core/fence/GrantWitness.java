package io.tenure.core.fence;

import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides this node's part of a grant check (R18).
 *
 * <p>The first successor of a primary is one of its required members, and sees its own primary
 * epoch before it serves. So if all of those confirm, no successor served before the queries were
 * sent, and the primary's state had every grant until then.
 */
final class GrantWitness {
  private final IntFunction<@Nullable Replica> replicaLookup;

  GrantWitness(IntFunction<@Nullable Replica> replicaLookup) {
    this.replicaLookup = replicaLookup;
  }

  /** Returns whether this node, which must be the target of {@code query}, confirms it. */
  boolean confirmsQuery(GrantQuery query) {
    Replica replica = replicaLookup.apply(query.partition());
    if (replica == null || replica.getHighestPrimaryEpoch() > query.primaryEpoch()) {
      return false;
    }
    if (!query.isForPrimary()) {
      return true;
    }
    Primary primary = replica.getPrimary();
    return primary != null
        && primary.isServing()
        && replica.getHighestPrimaryEpoch() == query.primaryEpoch()
        && primary.getMembership().requiresOnly(query.askedMembers())
        && replica.getLog().getState().hasCurrentGrant(query.lockName(), query.token());
  }
}
