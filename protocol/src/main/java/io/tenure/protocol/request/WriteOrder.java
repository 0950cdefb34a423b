package io.tenure.protocol.request;

/**
 * How a request relates to its client's other writes to the partition (R22). The ordinal is the
 * wire value.
 */
public enum WriteOrder {
  /** A read, a renewal, or a write of one of a gateway's unrelated callers. */
  UNORDERED,
  /** Evaluated after its predecessor, and never after an ordered write with a higher sequence. */
  ORDERED,
  /**
   * Ordered, and follows a write that ended in {@code OUTCOME_UNKNOWN}. It gets a record even if it
   * changes nothing, which keeps that write's delayed attempts from taking effect.
   */
  AFTER_UNKNOWN_OUTCOME
}
