package io.tenure.core.peer;

import io.tenure.core.replication.FollowerStream;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds the new commit indexes for one peer until its connection is written anyway, so that they
 * cost no packet. See journal/peer-traffic.md.
 */
final class CommitNoticeQueue {
  private static final int MAX_HOLD_TICKS = 3;

  /** A connection is busy if it was written in this many of the last 16 ticks. */
  private static final int MIN_BUSY_TICKS = 8;

  private final EventLoop loop;
  private final Consumer<CommitNotice> sender;
  private final ArrayDeque<FollowerStream> streams = new ArrayDeque<>();
  private final Runnable sendTask = this::sendNotice;

  /** One bit for each tick in which the connection was written. The lowest is the current tick. */
  private int writtenTicks;

  private int heldTickCount;
  private boolean sendDeferred;

  CommitNoticeQueue(EventLoop loop, Consumer<CommitNotice> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Adds {@code stream} if a write is likely to follow soon, and returns whether it did. */
  boolean tryAddStream(FollowerStream stream) {
    return Integer.bitCount(writtenTicks & 0xFFFF) >= MIN_BUSY_TICKS && streams.add(stream);
  }

  /** Notes that the connection is written in this iteration of the event loop. */
  void recordWrite() {
    writtenTicks |= 1;
    if (!sendDeferred && !streams.isEmpty()) {
      sendDeferred = true;
      loop.defer(sendTask);
    }
  }

  void handleTick() {
    writtenTicks <<= 1;
    if (!streams.isEmpty() && ++heldTickCount >= MAX_HOLD_TICKS) {
      sendNotice();
    }
  }

  private void sendNotice() {
    List<CommitNotice.Entry> entries = new ArrayList<>(streams.size());
    while (!streams.isEmpty()) {
      CommitNotice.Entry entry = streams.remove().takeCommitNotice();
      if (entry != null) {
        entries.add(entry);
      }
    }
    heldTickCount = 0;
    sendDeferred = false;
    if (!entries.isEmpty()) {
      sender.accept(new CommitNotice(entries));
    }
  }
}
