package io.tenure.simulation;

/** Why an event loop starts no iteration while the other threads of its process run. */
public enum LoopStall {
  NONE,
  /** It waits in a system call or for a lock, and uses no CPU time. */
  BLOCKED,
  /** It is in one long iteration, and uses CPU time. */
  COMPUTING
}
