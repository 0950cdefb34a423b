package io.tenure.client;

import java.util.List;

/**
 * The grants of several locks as one hold. Its deadline is the earliest of theirs, and the loss of
 * any is the loss of the set: renewal of the others stops, and {@link #release} frees them.
 */
public interface LockSet extends Hold {
  /** One lock of a set. The locks of one partition have the same lease. */
  record Grant(String name, long fencingToken, long leaseId) {}

  /** Returns the grants in the order in which their locks were named. */
  List<Grant> grants();

  /**
   * Returns the token of the lock {@code name}.
   *
   * @throws IllegalArgumentException if the set has no such lock
   */
  long fencingToken(String name);
}
