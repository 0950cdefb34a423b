package io.tenure.gateway.forward;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.feed.WatchRefusal;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One watch stream from a node, copied to its members. The copies are spread over loop iterations,
 * because each costs a socket write and other clients' calls must not wait for all of them.
 */
final class SharedWatch implements ConnectionHandler {
  private static final int STREAM_ID = 1;
  private static final int COPIES_PER_ITERATION = 32;

  /** With more unsent frames than this, they are copied at once, which slows the node down. */
  private static final int MAX_UNSENT_FRAMES = 16;

  // The recent pushes serve a watch that starts a little earlier than the last one.
  private static final int MAX_RECENT_PUSHES = 16;
  private static final int MAX_RECENT_BYTES = 64 << 10;

  private record FanOut(Message frame, Iterator<WatchMember> members) {}

  private final Forwarder forwarder;
  private final SharedWatches.Target target;
  private final LogPosition firstRecord;
  private final Connection channel;
  private final Set<WatchMember> members = new LinkedHashSet<>();
  private final ArrayDeque<FanOut> fanOuts = new ArrayDeque<>();
  private final ArrayDeque<WatchPush> recentPushes = new ArrayDeque<>();
  private int recentBytes;

  /** Every change after this index is in {@link #recentPushes}, or still to come. */
  private long replayIndex;

  private @Nullable WatchNotice confirmation;
  private boolean copyScheduled;

  SharedWatch(Forwarder forwarder, SharedWatches.Target target, FeedSubscribe subscription) {
    this.forwarder = forwarder;
    this.target = target;
    this.firstRecord = subscription.lastRecord();
    this.replayIndex = subscription.afterIndex();
    this.channel = target.node().openChannel(target.credential(), "", this);
    channel.send(forwarder.getNodes().createHello(Role.CLIENT));
    channel.send(new WatchOpen(STREAM_ID, target.filter(), subscription));
  }

  boolean canServe(FeedSubscribe subscription) {
    return subscription.afterIndex() >= replayIndex;
  }

  /** Returns whether the node itself checks that its history has {@code record}. */
  boolean startsAt(LogPosition record) {
    return firstRecord.equals(record);
  }

  void addMember(WatchMember member) {
    members.add(member);
    if (confirmation != null) {
      member.deliverFrame(confirmation);
    }
    recentPushes.forEach(member::deliverFrame);
  }

  void removeMember(WatchMember member) {
    if (members.remove(member) && members.isEmpty()) {
      closeStream();
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    switch (type) {
      case FrameTypes.WATCH_PUSH -> handlePush(WatchPush.decode(body));
      case FrameTypes.WATCH_NOTICE -> {
        WatchNotice notice = WatchNotice.decode(body);
        if (notice.notice().kind() == FeedNotice.Kind.SUBSCRIBED) {
          confirmation = notice;
        } else {
          closeStream();
        }
        queueFrame(notice);
      }
      case FrameTypes.WATCH_REFUSAL -> {
        closeStream();
        queueFrame(WatchRefusal.decode(body));
      }
      default -> {} // The handshake needs no answer, and a close follows a refusal.
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    closeStream();
    queueFrame(
        new WatchNotice(
            STREAM_ID,
            new FeedNotice(target.partition(), FeedNotice.Kind.NOT_CURRENT, 0, 0, null)));
  }

  private void handlePush(WatchPush push) {
    recentPushes.add(push);
    recentBytes += push.changes().length;
    while (recentPushes.size() > MAX_RECENT_PUSHES || recentBytes > MAX_RECENT_BYTES) {
      WatchPush oldest = recentPushes.remove();
      recentBytes -= oldest.changes().length;
      if (oldest.changeCount() > 0) {
        replayIndex = oldest.lastIndex();
      }
    }
    queueFrame(push);
  }

  private void closeStream() {
    channel.close();
    forwarder.getWatches().removeWatch(target, this);
  }

  private void queueFrame(Message frame) {
    fanOuts.add(new FanOut(frame, List.copyOf(members).iterator()));
    while (fanOuts.size() > MAX_UNSENT_FRAMES) {
      copyFrames();
    }
    if (!copyScheduled) {
      runCopyStep();
    }
  }

  private void runCopyStep() {
    copyFrames();
    copyScheduled = !fanOuts.isEmpty();
    if (copyScheduled) {
      forwarder.getLoop().schedule(0, this::runCopyStep);
    }
  }

  private void copyFrames() {
    for (int count = 0; count < COPIES_PER_ITERATION && !fanOuts.isEmpty(); count++) {
      FanOut fanOut = fanOuts.element();
      if (fanOut.members.hasNext()) {
        fanOut.members.next().deliverFrame(fanOut.frame);
      }
      if (!fanOut.members.hasNext()) {
        fanOuts.remove();
      }
    }
  }
}
