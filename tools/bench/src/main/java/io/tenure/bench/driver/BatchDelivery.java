package io.tenure.bench.driver;

import io.tenure.bench.driver.ChangeStream.Kind;
import io.tenure.protocol.LeaseIds;
import org.jspecify.annotations.Nullable;

/**
 * Passes one batch to a listener. The release of a grant and a new grant to the same lease in the
 * same record become one {@link Kind#LOCK_REPLACEMENT}.
 */
public final class BatchDelivery {
  private static final byte[] NO_VALUE = new byte[0];

  private record LockChange(int partition, long index, String name, long leaseId) {}

  private final ChangeStream.Listener listener;
  private @Nullable LockChange pendingEnd;

  public BatchDelivery(ChangeStream.Listener listener) {
    this.listener = listener;
  }

  public void addChange(
      int partition, long index, Kind kind, String key, byte[] value, long leaseId) {
    if (kind == Kind.LOCK_GRANT
        && pendingEnd != null
        && pendingEnd.equals(new LockChange(partition, index, key, leaseId))) {
      pendingEnd = null;
      listener.onChange(partition, index, Kind.LOCK_REPLACEMENT, key, value);
      return;
    }
    deliverPendingEnd();
    if (kind == Kind.LOCK_RELEASE) {
      pendingEnd = new LockChange(partition, index, key, leaseId);
    } else if (kind == Kind.LOCK_GRANT && LeaseIds.getIndex(leaseId) < index) {
      listener.onChange(partition, index, Kind.LOCK_QUEUED_GRANT, key, value);
    } else {
      listener.onChange(partition, index, kind, key, value);
    }
  }

  public void endBatch() {
    deliverPendingEnd();
    listener.onBatchEnd();
  }

  private void deliverPendingEnd() {
    LockChange end = pendingEnd;
    if (end != null) {
      pendingEnd = null;
      listener.onChange(end.partition, end.index, Kind.LOCK_RELEASE, end.name, NO_VALUE);
    }
  }
}
