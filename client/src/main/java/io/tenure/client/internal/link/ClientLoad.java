package io.tenure.client.internal.link;

/** A client's load over all of its links. */
public interface ClientLoad {
  int getIncompleteCallCount();

  /**
   * Returns how many calls have been refused so far for a link's overload, or for the client's
   * limits on calls and bytes in flight.
   */
  long getExcessCallCount();

  void recordExcessCall();
}
