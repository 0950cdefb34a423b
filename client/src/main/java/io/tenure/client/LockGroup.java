package io.tenure.client;

import java.time.Duration;

/**
 * One lease for a worker's locks in all partitions. Locks, lock sets and claims join it through
 * {@link LockOptions#group}, are renewed together, and leave it when they are released.
 *
 * <p>Its deadline is the earliest of theirs, and the loss of any is the loss of all: {@link
 * #onLost} runs once, renewal stops, and {@link #release} frees them. A group exists only in its
 * client, so one without locks sends nothing and cannot be lost.
 */
public interface LockGroup extends Hold {
  /** Returns the period of each of its locks. */
  Duration ttl();
}
