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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One watch stream from a node, copied to its members. Each member's turn costs a socket write, so
 * it carries all of that member's unsent frames. The turns are spread over loop iterations, because
 * other clients' calls must not wait for all of them.
 */
final class SharedWatch implements ConnectionHandler {
  private static final int STREAM_ID = 1;
  private static final int MIN_MEMBERS_PER_ITERATION = 8;

  /** A busy loop has long iterations, so their number bounds the delay of a change. */
  private static final int MAX_ITERATIONS_PER_CHANGE = 64;

  /** The delay between iterations while no member waits for more than a position. */
  private static final long PROGRESS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A member with more unsent frames than this gets them at once, which slows the node down. */
  private static final int MAX_UNSENT_FRAMES = 16;

  // The recent pushes serve a watch that starts a little earlier than the last one.
  private static final int MAX_RECENT_PUSHES = 16;
  private static final int MAX_RECENT_BYTES = 64 << 10;

  private final Forwarder forwarder;
  private final SharedWatches.Target target;
  private final LogPosition firstRecord;
  private final Connection channel;
  private final Set<WatchMember> members = new LinkedHashSet<>();
  private final SequencedMap<WatchMember, List<Message>> unsentFramesByMember =
      new LinkedHashMap<>();
  private final ArrayDeque<WatchPush> recentPushes = new ArrayDeque<>();
  private int recentBytes;

  /** Every change after this index is in {@link #recentPushes}, or still to come. */
  private long replayIndex;

  private @Nullable WatchNotice confirmation;
  private boolean copyScheduled;

  /** Whether a frame other than a position was queued since the queue was last empty. */
  private boolean urgent;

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
    recentBytes += push.changes().payload().length;
    while (recentPushes.size() > MAX_RECENT_PUSHES || recentBytes > MAX_RECENT_BYTES) {
      WatchPush oldest = recentPushes.remove();
      recentBytes -= oldest.changes().payload().length;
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
    urgent |= !isProgress(frame);
    for (WatchMember member : members) {
      List<Message> frames = unsentFramesByMember.computeIfAbsent(member, _ -> new ArrayList<>(1));
      if (frame instanceof WatchPush && !frames.isEmpty() && isProgress(frames.getLast())) {
        frames.removeLast(); // Every push has a position.
      }
      frames.add(frame);
    }
    while (!unsentFramesByMember.isEmpty()
        && unsentFramesByMember.firstEntry().getValue().size() > MAX_UNSENT_FRAMES) {
      copyFrames();
    }
    if (!copyScheduled) {
      runCopyStep();
    }
  }

  private static boolean isProgress(Message frame) {
    return frame instanceof WatchPush push && push.changeCount() == 0;
  }

  private void runCopyStep() {
    copyFrames();
    copyScheduled = !unsentFramesByMember.isEmpty();
    urgent &= copyScheduled;
    if (copyScheduled) {
      forwarder.getLoop().schedule(urgent ? 0 : PROGRESS_DELAY_NANOS, this::runCopyStep);
    }
  }

  private void copyFrames() {
    int turnCount =
        Math.max(
            MIN_MEMBERS_PER_ITERATION, urgent ? members.size() / MAX_ITERATIONS_PER_CHANGE : 0);
    for (int count = 0; count < turnCount && !unsentFramesByMember.isEmpty(); count++) {
      Map.Entry<WatchMember, List<Message>> turn = unsentFramesByMember.pollFirstEntry();
      turn.getValue().forEach(turn.getKey()::deliverFrame);
    }
  }
}
