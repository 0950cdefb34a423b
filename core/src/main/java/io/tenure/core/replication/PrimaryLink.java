package io.tenure.core.replication;

import io.tenure.protocol.map.Member;
import io.tenure.runtime.Message;

/** The connection on which a peer's primaries reach this node. It grants their read leases. */
public interface PrimaryLink {
  Member getMember();

  boolean isAlive();

  /**
   * Returns when the last lease granted on this connection ends. The holder allows for the drift.
   */
  long getLeaseEndNanos();

  void send(Message message);

  /** Returns whether so much waits for this node's disk that further records must be dropped. */
  boolean isDiskBehind();

  /** Returns whether this node's free space is below its reserve. */
  boolean isDiskNearlyFull();

  /** Returns whether half of that reserve is spent. */
  boolean isReserveLow();

  /** Runs {@code task} once the disk has caught up. */
  void awaitDisk(Runnable task);

  /** Ends the connection, and with it all further grants. */
  void close();
}
