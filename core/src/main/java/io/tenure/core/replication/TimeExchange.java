package io.tenure.core.replication;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;

/**
 * How a primary and a follower pass time to each other (R11). A replica uses {@link AgeExchange}
 * once its log has the record that starts the ages, and before that the shared clock of {@link
 * FollowerClock} and {@link SecondaryClock}.
 */
interface TimeExchange {
  /** The primary's part, for one follower. */
  interface PrimarySide {
    /** Returns the order for an append that is about to be sent with {@code timeMicros}. */
    Append.TimeOrder takeTimeOrder(long timeMicros, boolean advancesCommitIndex);

    void acceptAcknowledgement(Acknowledgement acknowledgement);

    /**
     * Keeps the times of an idle partition together without a message of its own.
     *
     * @param timeMicros the time of {@code acknowledgement}, advanced to a pong that has just
     *     arrived
     */
    void compareClocks(Acknowledgement acknowledgement, long timeMicros, long roundTripNanos);

    /** Returns what keeps the follower from joining on {@code acknowledgement} for its time. */
    Membership.JoinObstacle findJoinObstacle(Acknowledgement acknowledgement);
  }

  /** The follower's part. */
  interface FollowerSide {
    /** Runs for every append, before the logs are compared. Returns whether it took the time. */
    boolean receiveAppend(Append append);

    /** Runs after any truncation, before the records up to {@code matchedIndex} are appended. */
    void prepareRecords(Append append, long matchedIndex);

    /** Runs once the log equals the primary's up to {@code matchedIndex}. */
    default void finishRecords(Append append, long matchedIndex) {}
  }
}
