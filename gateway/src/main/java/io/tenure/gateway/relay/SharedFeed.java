package io.tenure.gateway.relay;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one filter on one node. From the second on, it opens an ordinary feed stream with
 * the credential of one of them, and copies its frames to all.
 */
final class SharedFeed implements ConnectionHandler {
  /** The node sends a heartbeat every other tick. */
  private static final int MAX_SILENT_TICKS = 6;

  private static final int MAX_HANDSHAKE_TICKS = 50;
  private static final int RETRY_TICKS = 10;

  /** The delay after a node has turned out not to hand subscriptions off. */
  private static final int UNSUPPORTED_RETRY_TICKS = 600;

  /** Recent frames serve a reader whose hand-off took longer than the shared stream's frames. */
  private static final int RETENTION_TICKS = 10;

  private final FeedRelay relay;
  private final FeedOpen open;
  private final Runnable onUnused;
  private final SequencedSet<FeedMember> members = new LinkedHashSet<>();
  private final Map<Integer, SourcePartition> partitions = new HashMap<>();
  private final ArrayDeque<SourceFrame> recentFrames = new ArrayDeque<>(0);
  private @Nullable Connection connection;
  private boolean ready;
  private long tickCount;
  private long retryTick;
  private int silentTicks;
  private int partialFrameBytes;

  SharedFeed(FeedRelay relay, FeedOpen open, Runnable onUnused) {
    this.relay = relay;
    this.open = open;
    this.onUnused = onUnused;
  }

  boolean isReady() {
    return ready;
  }

  void addMember(FeedMember member) {
    members.add(member);
  }

  void removeMember(FeedMember member) {
    if (members.remove(member) && members.isEmpty()) {
      closeConnection(0);
      onUnused.run();
    }
  }

  void handleTick() {
    tickCount++;
    if (connection != null) {
      checkSilence(connection);
    } else if (members.size() > 1 && tickCount >= retryTick) {
      openConnection();
    }
    evictFrames();
    members.forEach(FeedMember::handleTick);
  }

  /** The readers get heartbeats on their own connections, so they cannot notice this silence. */
  private void checkSilence(Connection source) {
    int byteCount = source.getPartialFrameBytes();
    silentTicks = byteCount > partialFrameBytes ? 0 : silentTicks + 1;
    partialFrameBytes = byteCount;
    if (silentTicks > (ready ? MAX_SILENT_TICKS : MAX_HANDSHAKE_TICKS)) {
      closeConnection(RETRY_TICKS);
    }
  }

  /** The members take turns, because the node may refuse a credential or its principal's memory. */
  private void openConnection() {
    FeedMember donor = members.stream().filter(FeedMember::needsHandOff).findFirst().orElse(null);
    if (donor != null) {
      members.addLast(donor);
      silentTicks = 0;
      connection = donor.getStream().openNodeConnection(this);
      connection.send(open);
    }
  }

  private void closeConnection(int retryTicks) {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    ready = false;
    retryTick = tickCount + retryTicks;
    partitions.clear();
    evictFrames();
    members.forEach(FeedMember::returnAllToNode);
  }

  /** Returns the subscription that covers the records after {@code lastRecord}, or null. */
  @Nullable SourcePartition findOrSubscribe(int partition, LogPosition lastRecord) {
    if (!ready) {
      return null;
    }
    SourcePartition source = partitions.get(partition);
    if (source == null) {
      source = new SourcePartition(lastRecord);
      partitions.put(partition, source);
      Objects.requireNonNull(connection)
          .send(
              new FeedSubscribe(
                  partition, lastRecord.index(), FeedSubscribe.UNBOUNDED, lastRecord));
    }
    return lastRecord.index() >= source.firstRecord.index() ? source : null;
  }

  void replayFrames(FeedMember member) {
    recentFrames.forEach(frame -> deliverFrame(frame, List.of(member)));
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    silentTicks = 0;
    switch (type) {
      case FrameTypes.WELCOME -> {
        ready = (Welcome.decode(body).features() & WireSupport.FEED_HAND_OFF) != 0;
        if (!ready) {
          closeConnection(UNSUPPORTED_RETRY_TICKS);
        }
      }
      case FrameTypes.FEED_CHANGES -> handleChanges(FeedChanges.decode(body));
      case FrameTypes.FEED_NOTICE -> handleNotice(FeedNotice.decode(body));
      default -> closeConnection(RETRY_TICKS); // A refusal, or a frame that was too large.
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    closeConnection(RETRY_TICKS);
  }

  private void handleChanges(FeedChanges changes) {
    if (changes.ranges().isEmpty()) {
      return;
    }
    List<SourcePartition> sources = new ArrayList<>(changes.ranges().size());
    for (IndexRange range : changes.ranges()) {
      SourcePartition source = partitions.get(range.partition());
      if (source == null || source.lastRecord.index() != range.afterIndex()) {
        throw new MalformedDataException(range + " does not continue a subscription");
      }
      source.lastRecord = new LogPosition(range.primaryEpoch(), range.lastIndex());
      sources.add(source);
    }
    SourceFrame frame = new SourceFrame(changes, sources, tickCount);
    deliverFrame(frame, members);
    recentFrames.add(frame);
    relay.memory.charge(frame.getRetainedBytes());
    evictFrames();
  }

  private void deliverFrame(SourceFrame frame, Collection<FeedMember> recipients) {
    FrameSlicer slicer = new FrameSlicer(frame.changes(), relay.buffer);
    for (FeedMember member : recipients) {
      if (member.deliverFrame(frame, slicer)) {
        relay.countRelayedFrame();
      }
    }
  }

  private void handleNotice(FeedNotice notice) {
    if (notice.kind() != FeedNotice.Kind.SUBSCRIBED) {
      partitions.remove(notice.partition());
      members.forEach(member -> member.endPartition(notice));
    }
  }

  private void evictFrames() {
    while (!recentFrames.isEmpty()
        && (!ready
            || tickCount - recentFrames.element().arrivalTick() > RETENTION_TICKS
            || !relay.memory.canCharge(0))) {
      SourceFrame frame = recentFrames.remove();
      relay.memory.release(frame.getRetainedBytes());
      for (int index = 0; index < frame.partitions().size(); index++) {
        IndexRange range = frame.changes().ranges().get(index);
        frame.partitions().get(index).firstRecord =
            new LogPosition(range.primaryEpoch(), range.lastIndex());
      }
    }
  }
}
