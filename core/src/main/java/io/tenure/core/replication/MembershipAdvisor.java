package io.tenure.core.replication;

/**
 * Judges the health of one primary's replicas. It affects only liveness: {@link Membership} refuses
 * every unsafe proposal.
 */
public interface MembershipAdvisor {
  /** Proposes a change if one is called for. The primary calls this after its own step. */
  void reviewMembership();

  /** Runs on every tick while records or replies are outstanding. */
  void detectLag();

  /** Returns the index beyond which commits wait for a joining learner. */
  long getCommitLimit();
}
