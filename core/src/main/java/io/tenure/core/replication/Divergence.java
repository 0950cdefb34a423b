package io.tenure.core.replication;

/** Why a replica's state must be rebuilt. */
public enum Divergence {
  /** Some rows cannot be read. The other rows and the log are correct. */
  DAMAGED,
  /** The other replicas agree on another digest, so any row may be wrong without an error. */
  OUTVOTED
}
