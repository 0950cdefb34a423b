package io.tenure.core.admission;

/** The resources of one node that its callers and its background work share. */
public record Admission(
    MemoryBudget memory, LoopScheduler scheduler, CommitWindow commitWindow, DiskBucket disk) {
  /** The retry delay of a refusal, and the target delay of the call queue. */
  public static final int RETRY_DELAY_MILLIS = 50;
}
