package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.Effect;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.List;

/**
 * A lock set that has failed or is released leaves no grant, and a fence accepts exactly the live
 * grants. {@link HoldsAreExclusive} checks that a held set has all its grants, and the liveness
 * phase that nothing is renewed after a cancellation or an outage.
 */
public final class LockSetsAreWhole extends Invariant {
  private final CommittedModel model;

  public LockSetsAreWhole(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  /** Call this once the releases of the set with the label {@code holder} have been answered. */
  public void checkNoGrantLeft(String holder) {
    List<Effect.LockChange> grants = model.listGrants(holder);
    checkCondition(
        grants.isEmpty(),
        "the set of %s has ended, but still holds %s",
        holder,
        grants.stream().map(CommittedModel::formatGrantId).toList());
  }

  /**
   * Checks the outcome of a fence whose grants were all live, or all ended, throughout its call.
   */
  public void checkFence(String holder, boolean live, boolean accepted) {
    checkCondition(
        live == accepted,
        "a fence of %s was %s although its grants were %s",
        holder,
        accepted ? "accepted" : "refused",
        live ? "live" : "released");
  }
}
