package io.tenure.history;

/**
 * The conditions under which a history was recorded. Client ids and reader ids are unique among all
 * files of a history.
 *
 * @param clockErrorNanos the largest difference between the clocks of any two recorders; 0 if there
 *     is one clock. One client or reader always uses one clock.
 * @param startsEmpty whether no key existed before the first recorded call; otherwise each key
 *     starts with an unknown value and version
 * @param keysSampled whether only some keys are recorded. A recorded key has all of its calls and
 *     feed changes. Locks are never sampled.
 * @param fileCount the number of recorders, each of which writes one file
 */
public record HistoryHeader(
    long clockErrorNanos, boolean startsEmpty, boolean keysSampled, int fileCount) {
  /** One recorder that observes every call made to a new cluster. */
  public static final HistoryHeader COMPLETE = new HistoryHeader(0, true, false, 1);
}
