package io.tenure.history;

import io.tenure.client.Lease;
import java.time.Duration;

final class RecordingLease extends RecordingHold<Lease> implements Lease {
  RecordingLease(RecordingClient client, Lease lease) {
    super(client, lease, "", 0, lease.id(), lease.ttl().toMillis());
  }

  @Override
  public long id() {
    return hold.id();
  }

  @Override
  public Duration ttl() {
    return hold.ttl();
  }
}
