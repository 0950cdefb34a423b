package io.tenure.core.manager.health;

import io.tenure.protocol.map.NodeInfo;

/** A node with what it holds. */
public record NodeHealth(NodeInfo node, State state, int replicaCount, int primaryCount) {
  /** Whether the node's process runs. */
  public enum State {
    UP,
    /** It is slow or has failed repeatedly, so it is a primary or in sync only where it must be. */
    SUPPRESSED,
    /** Its free disk space is below {@code disk_reserve_bytes}. */
    FULL,
    /** It answers the observer but has no link to the manager leader. */
    UNLINKED,
    /** The map lists it as up, but that incarnation does not answer. */
    UNREACHABLE,
    DOWN;

    public boolean isRunning() {
      return this != UNREACHABLE && this != DOWN;
    }

    /** Returns whether the node runs and has a link to the manager leader. */
    boolean isLinked() {
      return this == UP || this == SUPPRESSED || this == FULL;
    }
  }
}
