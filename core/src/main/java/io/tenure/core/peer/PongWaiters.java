package io.tenure.core.peer;

import io.tenure.core.replication.FollowerLink;
import io.tenure.core.replication.ReplyQueue;
import java.util.ArrayDeque;

/** The reply queues that wait for a pong of one peer, so that a pong visits no other queue. */
final class PongWaiters {
  private record Waiter(ReplyQueue queue, long pingSequence) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  void addQueue(ReplyQueue queue, long pingSequence) {
    waiters.add(new Waiter(queue, pingSequence));
  }

  /** Wakes the queues that wait for a ping above a sequence below {@code answeredSequence}. */
  void wakeQueues(FollowerLink link, long answeredSequence) {
    for (int count = waiters.size(); count > 0 && !waiters.isEmpty(); count--) {
      Waiter waiter = waiters.remove();
      if (waiter.pingSequence < answeredSequence) {
        waiter.queue.handlePong(link);
      } else {
        waiters.add(waiter);
      }
    }
  }

  /**
   * Gives the next tick to the waiting primaries, which then measure the delay. It drops those that
   * no longer wait, as after the peer's eviction.
   */
  void requestTicks(FollowerLink link) {
    waiters.removeIf(waiter -> !waiter.queue.requestTickIfAwaiting(link));
  }
}
