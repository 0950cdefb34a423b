package io.tenure.core.replication;

import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.ClockRange;

/** The connection on which this node's primaries reach one incarnation of a follower. */
public interface FollowerLink {
  /** A node's links. */
  interface Pool {
    /** Returns the link to the node's incarnation in the map, and opens it if needed. */
    FollowerLink getLink(int nodeId);

    /** Returns the host label of any node in the map, this one included. */
    String getHost(int nodeId);

    /** Returns the sequence of the last ping on any link. */
    long getLastPingSequence();
  }

  Member getMember();

  boolean isEstablished();

  boolean isSuspected();

  boolean isDiskNearlyFull();

  /**
   * Returns how much retained memory the follower allows a caller of this node.
   *
   * @param otherCallersBytes what the other callers of its principal hold. That counts too, or new
   *     connections could take the share until it is zero for every principal.
   */
  long getRetainedShareBytes(long otherCallersBytes);

  long getFailureTimeoutNanos();

  /** Has {@code stream} restarted whenever the connection ends or is established. */
  void addStream(FollowerStream stream);

  void removeStream(FollowerStream stream);

  /** Sends {@code append}, or drops it if there is no connection. */
  void sendAppend(Append append);

  /**
   * Calls {@link FollowerStream#takeCommitNotice} when the connection is next written, or after a
   * few ticks. Returns false instead if no write is likely, or the follower accepts no notice.
   */
  boolean tryQueueCommitNotice(FollowerStream stream);

  /**
   * Returns the follower's {@code report}, which all replicas have confirmed, if it is connected.
   */
  void confirmDigest(DigestReport report);

  /** Returns whether a stream may send records without bypassing a blocked one. */
  boolean isWritable();

  /** Calls {@link FollowerStream#sendRecords} once the link is writable. */
  void awaitWritable(FollowerStream stream);

  /** Calls {@link FollowerStream#readStoredRecords} once the stream has a share of the window. */
  void requestReadWindow(FollowerStream stream);

  void releaseReadWindow(FollowerStream stream);

  /** Notes that the next read of {@code stream}, which may wait for the window, is overdue. */
  void prioritizeRead(FollowerStream stream);

  /** Passes the released shares of the window on. */
  void startWaitingReads();

  /** Reports that the follower has synced further records of any partition. */
  void recordProgress();

  /** Returns whether the read lease covers an observation now, and renews it at half-life. */
  boolean useLease(long nowNanos, ClockRange clockRange);

  /**
   * Returns whether the follower has confirmed an observation, and asks it to otherwise.
   *
   * @param pingSequence {@link Pool#getLastPingSequence} at the time of the observation
   */
  boolean confirmObservation(long observedNanos, ClockRange clockRange, long pingSequence);

  /**
   * Calls {@link ReplyQueue#handlePong} once a pong may confirm an observation at {@code
   * pingSequence}, and {@link ReplyQueue#requestTickIfAwaiting} at every tick until then.
   */
  void awaitPong(ReplyQueue queue, long pingSequence);
}
