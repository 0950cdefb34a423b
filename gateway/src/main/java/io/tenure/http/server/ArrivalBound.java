package io.tenure.http.server;

/**
 * When a socket was last seen empty. Whatever is read from it later arrived after that time,
 * however long it waited in the kernel during a pause of this process or behind a limit.
 */
final class ArrivalBound {
  private long emptyNanos;
  private long lastCheckNanos;
  private boolean pollingSinceLastCheck;

  ArrivalBound(long emptyNanos) {
    this.emptyNanos = emptyNanos;
  }

  long getEmptyNanos() {
    return emptyNanos;
  }

  /** Notes that input may now wait in the socket. */
  void interruptPolling() {
    pollingSinceLastCheck = false;
  }

  /**
   * Runs periodically. The event loop polls between two checks, so a socket that was polled
   * throughout was empty at some time after the previous check.
   */
  void recordCheck(long nowNanos, boolean polling) {
    if (pollingSinceLastCheck) {
      emptyNanos = lastCheckNanos;
    }
    lastCheckNanos = nowNanos;
    pollingSinceLastCheck = polling;
  }
}
