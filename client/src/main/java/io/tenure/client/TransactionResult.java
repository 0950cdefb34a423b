package io.tenure.client;

import java.util.Map;
import java.util.Optional;

/**
 * The outcome of a committed transaction.
 *
 * @param version the new version of every written key, or 0 if the keys are in several partitions
 * @param counters the new value of each incremented key
 * @param values the keys of {@link Transaction#get} that existed, in the order of those calls
 * @param lock the acquired lock, which the caller must close
 * @param transactionId the {@link Change#transactionId} of a write with keys of several partitions
 */
public record TransactionResult(
    long version,
    Map<String, Long> counters,
    Map<String, KeyValue> values,
    Optional<Lock> lock,
    Optional<String> transactionId) {
  /** Creates the result of a transaction within one partition. */
  public TransactionResult(
      long version, Map<String, Long> counters, Map<String, KeyValue> values, Optional<Lock> lock) {
    this(version, counters, values, lock, Optional.empty());
  }
}
