package io.tenure.verification.simulator.workload;

/** What clients may do besides the basic workload. Each seed enables a subset. */
public enum Activity {
  /** Read-modify-write under a lock in another partition. */
  FENCED_UPDATES,
  /** Claims from a job queue, and increments of a counter. */
  CLAIMS_AND_COUNTERS,
  /** Gets, value conditions and bounded increments in transactions. */
  READING_TRANSACTIONS,
  /** Deep pipelines of writes. */
  PIPELINES,
  /** Named consumers and snapshot readers that apply more than they have saved. */
  FEED_MIRRORS,
  /** Locks with periods of up to an hour. */
  LONG_HOLDS,
  /** Releases and revocations by a client that is not the holder. */
  FOREIGN_RELEASES,
  /** Writes and lock waits that several clients attempt under one idempotency key. */
  IDEMPOTENT_WRITES,
  /** Closing a client that has holds and calls in flight. */
  CLIENT_CLOSES,
  /** Client clocks whose rate changes by up to 10%. */
  CLOCK_SLEWS,
  /** Shared locks, permits and lock sets. */
  SHARED_LOCKS,
  /** Transactions and reads across partitions. */
  CROSS_PARTITION_TRANSACTIONS,
  /** Lock groups that gain and lose members. */
  LOCK_GROUPS
}
