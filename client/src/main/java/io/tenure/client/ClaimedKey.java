package io.tenure.client;

/**
 * A key, and the grant of the lock with the same name. Closing it closes the lock.
 *
 * @param attempt the claims since the key was last written, with this one. It is 0 until an
 *     upgraded cluster has feature level 3
 */
public record ClaimedKey(KeyValue entry, Lock lock, long attempt) implements AutoCloseable {
  @Override
  public void close() {
    lock.close();
  }
}
