package io.tenure.client.internal.feed;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.feed.WatchClose;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.feed.WatchRefusal;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of one watch that runs on the event loop. Each request of its follower is a new stream.
 */
final class WatchEngine implements FollowerHost {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /**
   * The consumer gets an advance without changes this often, so that a saved cursor does not
   * expire.
   */
  private static final int PROGRESS_INTERVAL_TICKS = FeedEngine.toTicks(60_000);

  /** The first refusals of a connection leave time to move to another gateway. */
  private static final int MIN_CONNECTION_REFUSALS = 3;

  /** The time that a stream gets on a link that was already suspected. */
  private static final int MIN_STREAM_TICKS = FeedEngine.toTicks(500);

  final CompletableFuture<FeedReader> opened = new CompletableFuture<>();
  private final Watches watches;
  private final ClientEngine client;
  private final FeedFilter filter;
  private final PositionCursor start;
  private final BufferedFeedReader reader;
  private final SnapshotLoader snapshots;
  private final PartitionFollower follower;
  private @Nullable NodeLink link;
  private int streamId;
  private long streamTick;
  private long startTick;
  private final Map<Integer, Refusal> refusalsByNodeId = new HashMap<>(0);
  private long deliveryTick;

  /** The last advance without changes since the last delivery. */
  private @Nullable Delivery withheldProgress;

  /** When the last stream that a node served directly has ended, or else the start. */
  private long searchStartTick;

  private boolean streamServed;

  /** Whether the consumer's cursor has a position. Changes before the current state are dropped. */
  private boolean started;

  private boolean searchDelayed;
  private boolean paused;
  private boolean stopped;

  WatchEngine(Watches watches, ClientEngine client, PositionCursor start, int partition) {
    this.watches = watches;
    this.client = client;
    this.filter = start.getFilter();
    this.start = start;
    this.started = start.isResolved();
    reader =
        new BufferedFeedReader(
            client.getLoop(),
            client::runCallback,
            start,
            MAX_BUFFERED_BYTES,
            () -> client.getLoop().execute(this::checkReader));
    snapshots = new SnapshotLoader(this, client, filter);
    follower = new PartitionFollower(this, partition, start.getPosition(partition));
  }

  void start() {
    startTick = watches.getTickCount();
    deliveryTick = startTick;
    searchStartTick = startTick;
    follower.prepareStart(FeedOptions.fromSnapshot());
  }

  /** Returns whether the watch is open and subscribed, so that it needs only slow ticks. */
  boolean isSettled() {
    return link != null && opened.isDone();
  }

  /** Returns the bytes in the consumer's queue. */
  long runTick() {
    if (searchDelayed) {
      searchDelayed = false;
      follower.continueSearch();
    }
    checkReader();
    if (withheldProgress != null
        && watches.getTickCount() - deliveryTick >= PROGRESS_INTERVAL_TICKS) {
      addDelivery(withheldProgress);
    }
    long timeoutMillis = client.getOptions().getCallTimeout().toMillis();
    if (!opened.isDone()
        && watches.getTickCount() - startTick > FeedEngine.toTicks(timeoutMillis)) {
      stop(
          new UnavailableException(
              "partition %d was unavailable for %d ms"
                  .formatted(follower.partition, timeoutMillis)));
    }
    reader.dispatchPoll();
    return reader.getBufferedBytes();
  }

  private void checkReader() {
    if (reader.isClosed() || opened.isCancelled()) {
      stop(null);
    } else if (isReading()) {
      if (paused) {
        paused = false;
        follower.sendRequest();
      }
      snapshots.fetchPages();
    } else if (started) {
      completeOpening(); // The consumer must make room.
    }
  }

  void handleFrame(int type, ByteReader body) {
    switch (type) {
      case FrameTypes.WATCH_PUSH -> handlePush(WatchPush.decode(body));
      case FrameTypes.WATCH_NOTICE -> handleNotice(WatchNotice.decode(body).notice());
      default -> handleRefusal(WatchRefusal.decode(body));
    }
  }

  private void handlePush(WatchPush push) {
    long afterIndex = follower.getPosition().index();
    if (push.lastIndex() <= afterIndex) {
      return; // A gateway has merged this stream with one that was at a lower index.
    }
    if (push.changeCount() > 0 && started && !isReading()) {
      // The connection is shared, so the stream ends instead, and is resumed from the log.
      paused = true;
      follower.leaveStream();
      return;
    }
    WatchPush needed = dropChangesLeftToPages(push);
    Advance advance =
        follower.acceptRange(
            new IndexRange(
                follower.partition,
                afterIndex,
                push.lastIndex(),
                push.primaryEpoch(),
                needed.changeCount()));
    Delivery delivery = new Delivery(advance, needed.changes(), /* snapshot= */ false);
    if (started && needed.changeCount() > 0) {
      addDelivery(delivery);
    } else if (started) {
      withheldProgress = delivery;
    }
    follower.checkProgress();
  }

  /** Such changes would fill the queue, and force a first batch that lacks the pages' rows. */
  private WatchPush dropChangesLeftToPages(WatchPush push) {
    SnapshotBound bound = follower.getPosition().snapshotBound();
    if (bound == null) {
      return push;
    }
    ByteReader changes = push.changes().openChanges();
    ByteWriter kept = new ByteWriter();
    int keptCount = 0;
    for (int i = 0; i < push.changeCount(); i++) {
      int offset = changes.getOffset();
      EncodedChange change = new EncodedChange(changes);
      if (change.hasKnownKind() && !bound.isLeftToLaterPage(change)) {
        kept.writeRaw(changes.getArray(), offset, changes.getOffset() - offset);
        keptCount++;
      }
    }
    return new WatchPush(
        push.streamId(),
        push.lastIndex(),
        push.primaryEpoch(),
        keptCount,
        new FeedChanges(List.of(), kept.getSize(), kept.toByteArray()));
  }

  private void handleNotice(FeedNotice notice) {
    boolean subscribed = notice.kind() == FeedNotice.Kind.SUBSCRIBED;
    if (subscribed || notice.kind() == FeedNotice.Kind.CONFIRMED) {
      refusalsByNodeId.clear();
      streamServed = true;
    }
    follower.handleNotice(notice, Objects.requireNonNull(link).getNodeId());
    if (subscribed && follower.getPosition().snapshotBound() == null) {
      completeOpening();
    }
  }

  private void handleRefusal(WatchRefusal frame) {
    if (frame.code() != ErrorCode.UNAVAILABLE) {
      refusalsByNodeId.put(
          Objects.requireNonNull(link).getNodeId(), new Refusal(frame.code(), frame.message()));
    }
    follower.tryNextReplica(0);
  }

  /** Leaves {@code failedLink}, if this watch uses it. */
  void handleLinkFailure(NodeLink failedLink, boolean disconnected) {
    if (!failedLink.equals(link)) {
      return;
    }
    if (disconnected && failedLink.getFailureCount() > 0) {
      recordConnectionRefusal(failedLink);
    }
    if (disconnected || watches.getTickCount() - streamTick >= MIN_STREAM_TICKS) {
      follower.tryNextReplica(1);
    }
  }

  private void recordConnectionRefusal(NodeLink failedLink) {
    ErrorCode code = failedLink.getFailureCode();
    if (code == ErrorCode.NOT_AUTHORIZED
        || code == ErrorCode.NOT_AUTHENTICATED
        || code == ErrorCode.WRONG_CLUSTER) {
      refusalsByNodeId.put(failedLink.getNodeId(), new Refusal(code, failedLink.describeFailure()));
    }
  }

  private void completeOpening() {
    if (!opened.isDone()) {
      opened.complete(reader);
    }
  }

  @Override
  public void addDelivery(Delivery delivery) {
    if (!started) {
      started = true;
      @Nullable Position[] positions = start.copyPositions();
      positions[follower.partition] = delivery.advances().getAdvance(0).from();
      reader.replaceStart(start.withPositions(positions));
    }
    withheldProgress = null;
    deliveryTick = watches.getTickCount();
    reader.addDelivery(delivery);
    if (follower.getPosition().snapshotBound() == null) {
      reader.markStateComplete();
    }
    watches.addBufferedBytes(delivery.getSize());
    if (delivery.frame().plainBytes() == 0) {
      reader.flushAdvances();
    }
    reader.dispatchPoll();
    if (!isReading()) {
      completeOpening();
    }
  }

  @Override
  public boolean trySend(int nodeId, int partition, Message request) {
    Address address = client.getRoutes().findAddress(nodeId);
    if (address == null || stopped) {
      return false;
    }
    NodeLink candidate = client.getLinks().getLink(nodeId, address);
    if (nodeId == client.getRoutes().getPrimary(partition)
        && watches.getTickCount() - searchStartTick >= PartitionFollower.FORWARDING_DELAY_TICKS) {
      candidate =
          client
              .getLinks()
              .selectStreamLink(candidate, watches.getTickCount(), client.getLoop().getNanos());
    }
    streamId = watches.addStream(this);
    if (!candidate.sendStreamFrame(
        new WatchOpen(
            streamId,
            filter,
            request instanceof FeedSubscribe subscription ? subscription : null))) {
      watches.removeStream(streamId);
      if (candidate.getFailureCount() >= MIN_CONNECTION_REFUSALS) {
        recordConnectionRefusal(candidate);
      }
      return false;
    }
    candidate.retain();
    link = candidate;
    streamTick = watches.getTickCount();
    return true;
  }

  @Override
  public void leaveNode(int nodeId, int partition) {
    NodeLink left = Objects.requireNonNull(link);
    link = null;
    if (streamServed && !left.isForwarded()) {
      searchStartTick = watches.getTickCount();
    }
    streamServed = false;
    watches.removeStream(streamId);
    if (left.isOpen()) {
      left.sendStreamFrame(new WatchClose(streamId));
    }
    left.release();
  }

  @Override
  public @Nullable Refusal findRefusal(int nodeId) {
    return refusalsByNodeId.get(nodeId);
  }

  @Override
  public void delaySearch(PartitionFollower delayed) {
    searchDelayed = true;
    watches.requestFastTick();
  }

  @Override
  public long getFreeBytes() {
    return MAX_BUFFERED_BYTES - reader.getBufferedBytes();
  }

  @Override
  public boolean isReading() {
    return !stopped
        && !reader.isFull()
        && (watches.hasBufferRoom() || reader.hasUnmetDemand() || !started);
  }

  @Override
  public void onFollowerPrepared() {
    follower.startReading();
    snapshots.fetchPages();
  }

  @Override
  public void onTargetReached() {}

  @Override
  public ClientEngine getClient() {
    return client;
  }

  @Override
  public SnapshotLoader getSnapshots() {
    return snapshots;
  }

  @Override
  public void stop(@Nullable RuntimeException failure) {
    if (!stopped) {
      stopped = true;
      follower.leaveStream();
      watches.removeWatch(this);
      reader.endDeliveries(failure);
      if (failure != null) {
        opened.completeExceptionally(failure);
      }
    }
  }
}
