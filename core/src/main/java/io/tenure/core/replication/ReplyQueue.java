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
import org.jspecify.annotations.Nullable;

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
  private final Runnable tickRequester;
  private final boolean usesLeases;
  private long replyCount;

  /** The one link whose pong has the oldest unconfirmed reply checked again. */
  private @Nullable FollowerLink awaitedLink;

  ReplyQueue(
      NodeContext node,
      RunningClock runningClock,
      FollowerLink.Pool links,
      ReplicaLog log,
      Membership membership,
      Runnable tickRequester) {
    this.node = node;
    this.runningClock = runningClock;
    this.links = links;
    this.log = log;
    this.membership = membership;
    this.tickRequester = tickRequester;
    this.usesLeases = !node.settings().readLease.isZero();
  }

  boolean canReply(long observedIndex, ClockRange clockRange) {
    if (observedIndex > log.getAppliedIndex()
        || membership.requiresEndedIncarnation()
        || membership.isHandingOver()) {
      return false;
    }
    return usesLeases ? useLeases(clockRange) : membership.getRequiredStreams().length == 0;
  }

  private boolean useLeases(ClockRange clockRange) {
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
            usesLeases ? node.loop().getNanos() : Long.MAX_VALUE,
            membership.isHandingOver() ? ClockRange.NONE : clockRange,
            runningClock.getNanos(),
            links.getLastPingSequence(),
            replyCount++,
            action);
    if (!confirmReply(reply, /* oldest= */ unconfirmedReplies.isEmpty())) {
      node.counters().increment(Counters.Event.READS_DELAYED);
      unconfirmedReplies.add(reply);
      return;
    }
    uncommittedReplies.add(reply);
    if (observedIndex <= log.getAppliedIndex()) {
      node.loop().defer(this::releaseReplies);
    }
  }

  /** Reports the pong that {@link FollowerLink#awaitPong} has waited for on {@code link}. */
  public void handlePong(FollowerLink link) {
    if (link.equals(awaitedLink)) {
      awaitedLink = null;
    }
    releaseReplies();
  }

  /**
   * Gives the primary the next tick if a reply still waits for {@code link}, and returns whether it
   * did. A reply that is confirmed between two ticks needs none.
   */
  public boolean requestTickIfAwaiting(FollowerLink link) {
    if (unconfirmedReplies.isEmpty()) {
      awaitedLink = null;
    }
    boolean awaiting = link.equals(awaitedLink);
    if (awaiting) {
      tickRequester.run();
    }
    return awaiting;
  }

  void releaseReplies() {
    while (!unconfirmedReplies.isEmpty()
        && confirmReply(unconfirmedReplies.element(), /* oldest= */ true)) {
      Reply reply = unconfirmedReplies.remove();
      if (uncommittedReplies.isEmpty() && reply.observedIndex <= log.getAppliedIndex()) {
        reply.action.run();
      } else {
        uncommittedReplies.add(reply);
      }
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
   *
   * @param oldest whether the queue must be woken once {@code reply} may be confirmed
   */
  private boolean confirmReply(Reply reply, boolean oldest) {
    FollowerStream silentStream = null;
    for (FollowerStream stream : membership.getRequiredStreams()) {
      if (!confirmWithFollower(reply, stream)) {
        silentStream = stream;
      }
    }
    if (silentStream == null && !membership.requiresEndedIncarnation()) {
      return true;
    }
    if (silentStream == null || silentStream.getLastAcknowledgement() == null) {
      // It waits for a configuration or an acknowledgement, and both check it again.
      tickRequester.run();
    } else if (oldest && !silentStream.getLink().equals(awaitedLink)) {
      awaitedLink = silentStream.getLink();
      awaitedLink.awaitPong(this, reply.pingSequence);
    }
    return false;
  }

  private static boolean confirmWithFollower(Reply reply, FollowerStream stream) {
    return stream
            .getLink()
            .confirmObservation(reply.observedNanos, reply.clockRange, reply.pingSequence)
        && stream.getLastAcknowledgement() != null;
  }
}
