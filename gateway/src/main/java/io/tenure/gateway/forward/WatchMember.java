package io.tenure.gateway.forward;

import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.feed.WatchRefusal;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * A client's watch that a {@link SharedWatch} may serve. It gets a push only once its last record
 * is known to be in the node's history (R7); if a push cannot show that, the node serves it
 * instead.
 */
final class WatchMember {
  private final ForwardedChannel channel;
  private final WatchOpen open;
  private final FeedSubscribe subscription;
  private @Nullable SharedWatch watch;
  private boolean verified;

  WatchMember(ForwardedChannel channel, WatchOpen open, FeedSubscribe subscription) {
    this.channel = channel;
    this.open = open;
    this.subscription = subscription;
  }

  /** Returns whether {@code subscription} follows new commits from the end of a record. */
  static boolean canShare(FeedSubscribe subscription) {
    return subscription.lastIndex() == FeedSubscribe.UNBOUNDED
        && subscription.lastRecord().index() == subscription.afterIndex();
  }

  void start(SharedWatches watches, CallerCredential credential, NodeConnection node) {
    SharedWatch found =
        watches.findWatch(
            new SharedWatches.Target(credential, node, subscription.partition(), open.filter()),
            subscription);
    if (found == null) {
      passToNode();
    } else {
      watch = found;
      verified = found.startsAt(subscription.lastRecord());
      found.addMember(this);
    }
  }

  void stop() {
    SharedWatch left = watch;
    watch = null;
    if (left != null) {
      left.removeMember(this);
    }
  }

  void deliverFrame(Message frame) {
    if (watch == null) {
      return;
    }
    int streamId = open.streamId();
    switch (frame) {
      case WatchPush push -> deliverPush(push);
      case WatchNotice notice when notice.notice().kind() == FeedNotice.Kind.SUBSCRIBED ->
          channel.sendWatchFrame(new WatchNotice(streamId, notice.notice()), 0);
      case WatchNotice notice when verified ->
          endStream(new WatchNotice(streamId, notice.notice()));
      case WatchRefusal refusal ->
          endStream(new WatchRefusal(streamId, refusal.code(), refusal.message()));
      default -> passToNode(); // The notice may concern only the position of the shared stream.
    }
  }

  private void deliverPush(WatchPush push) {
    if (push.lastIndex() < subscription.afterIndex()) {
      return;
    }
    // One primary wrote all records of an epoch, so a history has those before any that it has.
    verified |= push.primaryEpoch() == subscription.lastRecord().primaryEpoch();
    if (!verified) {
      passToNode();
    } else if (push.lastIndex() > subscription.afterIndex()) {
      channel.sendWatchFrame(
          new WatchPush(
              open.streamId(),
              push.lastIndex(),
              push.primaryEpoch(),
              push.changeCount(),
              push.changes()),
          push.changes().payload().length);
    }
  }

  private void endStream(Message lastFrame) {
    channel.removeWatch(open.streamId());
    channel.sendWatchFrame(lastFrame, 0);
  }

  private void passToNode() {
    channel.removeWatch(open.streamId());
    channel.sendToNode(open);
  }
}
