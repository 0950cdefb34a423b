package io.tenure.history;

import io.tenure.client.Lock;

final class RecordingLock extends RecordingHold<Lock> implements Lock {
  RecordingLock(RecordingClient client, Lock lock, long ttlMillis) {
    super(client, lock, lock.name(), lock.fencingToken(), lock.leaseId(), ttlMillis);
  }

  @Override
  public String name() {
    return hold.name();
  }

  @Override
  public long fencingToken() {
    return hold.fencingToken();
  }

  @Override
  public long leaseId() {
    return hold.leaseId();
  }
}
