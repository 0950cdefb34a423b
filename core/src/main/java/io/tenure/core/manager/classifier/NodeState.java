package io.tenure.core.manager.classifier;

/** The roles that a node should have. */
public enum NodeState {
  HEALTHY,
  /** It hands its primaries over, and gets no new replica. */
  NO_PRIMARIES,
  /** It is also in sync only where no other replica can be. */
  OUT_OF_SYNC,
  DOWN
}
