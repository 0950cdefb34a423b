package io.tenure.cli.data;

import io.tenure.client.Hold;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import java.util.List;

/** The hold of a command on one lock or on a set, with its grants in the order of their names. */
record Acquisition(Hold hold, List<LockSet.Grant> grants) implements AutoCloseable {
  static Acquisition acquireLocks(TenureClient client, List<String> names, LockOptions options) {
    if (names.size() > 1) {
      LockSet locks = client.acquireAll(names, options);
      return new Acquisition(locks, locks.grants());
    }
    Lock lock = client.acquireLock(names.getFirst(), options);
    return new Acquisition(
        lock, List.of(new LockSet.Grant(lock.name(), lock.fencingToken(), lock.leaseId())));
  }

  @Override
  public void close() {
    hold.close();
  }
}
