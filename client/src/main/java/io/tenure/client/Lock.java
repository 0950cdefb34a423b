package io.tenure.client;

/** One grant of a lock. */
public interface Lock extends Hold {
  String name();

  /**
   * Returns a token that is larger than that of every earlier grant of this lock. Earlier shared
   * grants may still be live, so a resource cannot reject those by comparing tokens.
   */
  long fencingToken();

  /** Returns the id of the lease with which this grant ends. */
  long leaseId();
}
