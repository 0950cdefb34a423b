package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.log.ReplicaLog;
import io.tenure.protocol.request.ClockRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Holds a primary's replies until every required member has confirmed its role (R8, R21) and the
 * observed records have committed (R9).
 */
public final class ReplyQueue {
  private record Reply(
      long observedIndex,
      long observedNanos,
      ClockRange clockRange,
      long runningNanos,
      long pingSequence,
      long order,
      Runnable action) {}

  private static final Comparator<Reply> COMMIT_ORDER =
      Comparator.comparingLong(Reply::observedIndex).thenComparingLong(Reply::order);

  private final NodeContext node;
  private final RunningClock runningClock;
  private final FollowerLink.Pool links;
  private final ReplicaLog log;
  private final Membership membership;
  private final Queue<Reply> unconfirmedReplies = new ArrayDeque<>(0);
  private final Queue<Reply> uncommittedReplies = new PriorityQueue<>(1, COMMIT_ORDER);
  private long replyCount;

  ReplyQueue(
      NodeContext node,
      RunningClock runningClock,
      FollowerLink.Pool links,
      ReplicaLog log,
      Membership membership) {
    this.node = node;
    this.runningClock = runningClock;
    this.links = links;
    this.log = log;
    this.membership = membership;
  }

  boolean canReply(long observedIndex, ClockRange clockRange) {
    if (observedIndex > log.getAppliedIndex()
        || membership.requiresEndedIncarnation()
        || membership.isHandingOver()) {
      return false;
    }
    long nowNanos = node.loop().getNanos();
    boolean leased = true;
    for (FollowerStream stream : membership.getRequiredStreams()) {
      leased &=
          stream.getLink().useLease(nowNanos, clockRange)
              && stream.getLastAcknowledgement() != null;
    }
    return leased;
  }

  void addReply(long observedIndex, ClockRange clockRange, Runnable action) {
    // The successor of a handover waits for no read lease (R8).
    Reply reply =
        new Reply(
            observedIndex,
            node.loop().getNanos(),
            membership.isHandingOver() ? ClockRange.NONE : clockRange,
            runningClock.getNanos(),
            links.getLastPingSequence(),
            replyCount++,
            action);
    if (!confirmReply(reply)) {
      node.counters().increment(Counters.Event.READS_DELAYED);
      unconfirmedReplies.add(reply);
      return;
    }
    uncommittedReplies.add(reply);
    if (observedIndex <= log.getAppliedIndex()) {
      node.loop().defer(this::releaseReplies);
    }
  }

  public void releaseReplies() {
    while (!unconfirmedReplies.isEmpty() && confirmReply(unconfirmedReplies.element())) {
      uncommittedReplies.add(unconfirmedReplies.remove());
    }
    while (!uncommittedReplies.isEmpty()
        && uncommittedReplies.element().observedIndex <= log.getAppliedIndex()) {
      uncommittedReplies.remove().action.run();
    }
  }

  boolean hasUnconfirmedReplies() {
    return !unconfirmedReplies.isEmpty();
  }

  /** Returns how long the oldest reply has waited for confirmation. */
  public long getDelayNanos() {
    return unconfirmedReplies.isEmpty()
        ? 0
        : runningClock.getNanos() - unconfirmedReplies.element().runningNanos;
  }

  /** Returns the required members that have not confirmed the oldest waiting reply. */
  public List<FollowerStream> listSilentStreams() {
    return Arrays.stream(membership.getRequiredStreams())
        .filter(stream -> !confirmWithFollower(unconfirmedReplies.element(), stream))
        .toList();
  }

  void clear() {
    unconfirmedReplies.clear();
    uncommittedReplies.clear();
  }

  /**
   * Returns whether all required members have confirmed {@code reply}, and asks those that have
   * not.
   */
  private boolean confirmReply(Reply reply) {
    boolean confirmed = !membership.requiresEndedIncarnation();
    for (FollowerStream stream : membership.getRequiredStreams()) {
      confirmed &= confirmWithFollower(reply, stream);
    }
    if (!confirmed) {
      links.awaitPong(this);
    }
    return confirmed;
  }

  private static boolean confirmWithFollower(Reply reply, FollowerStream stream) {
    return stream
            .getLink()
            .confirmObservation(reply.observedNanos, reply.clockRange, reply.pingSequence)
        && stream.getLastAcknowledgement() != null;
  }
}
