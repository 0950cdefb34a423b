package io.tenure.client;

/** A key, and the grant of the lock with the same name. Closing it closes the lock. */
public record ClaimedKey(KeyValue entry, Lock lock) implements AutoCloseable {
  @Override
  public void close() {
    lock.close();
  }
}
