package io.tenure.client.internal.feed;

import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a feed reader that runs on the client's event loop: it opens the reader, runs its
 * timer and applies flow control.
 */
public final class FeedEngine implements FollowerHost {
  static final int TICK_MILLIS = 50;
  private static final int CURSOR_FLUSH_TICKS = toTicks(500);

  /**
   * Later frames wait for the tick or a full batch. Otherwise every node's frame would wake the
   * consumer.
   */
  private static final int MAX_DISPATCHES_PER_TICK = 2;

  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private final ClientEngine client;
  private final FeedOptions options;
  private final FeedFilter filter;
  private final PositionCursor start;
  private final BufferedFeedReader reader;
  private final SnapshotLoader snapshots;
  private final CompletableFuture<FeedReader> opened = new CompletableFuture<>();
  private final List<PartitionFollower> followers = new ArrayList<>();
  private final PartitionFollower[] followersByPartition;
  private final PlainPositions plainPositions;
  private final Map<Integer, NodeStream> streamsByNodeId = new TreeMap<>();
  private final Queue<PartitionFollower> delayedSearches = new ArrayDeque<>();
  private final Runnable closeListener = this::onClientClosed;
  private int readerId;
  private int unpreparedCount;
  private int unreachedTargetCount;
  private long tickCount;
  private long slowFrameNanos = Long.MIN_VALUE;
  private boolean reading = true;
  private @Nullable ScheduledTask tickTimer;
  private boolean stopped;
  private boolean dispatchDeferred;
  private int dispatchCount;

  private FeedEngine(ClientEngine client, FeedOptions options, FeedFilter filter) {
    this.client = client;
    this.options = options;
    this.filter = filter;
    start = createStartCursor(client, options, filter);
    reader =
        new BufferedFeedReader(
            client.getLoop(), client::runCallback, start, MAX_BUFFERED_BYTES, this::notifyLoop);
    snapshots = new SnapshotLoader(this, client, filter);
    plainPositions = new PlainPositions(start.getPartitionCount());
    followersByPartition = new PartitionFollower[start.getPartitionCount()];
    for (int partition : start.listReadPartitions()) {
      followersByPartition[partition] =
          new PartitionFollower(this, partition, start.getPosition(partition));
      followers.add(followersByPartition[partition]);
    }
  }

  /**
   * Opens a reader, from any thread. The result completes on the event loop or a callback thread.
   */
  public static CompletableFuture<FeedReader> openReader(ClientEngine client, FeedOptions options) {
    PositionCursor saved = options.getCursor().map(PositionCursor::of).orElse(null);
    FeedFilter filter =
        client.includesJobRows()
            ? Filters.toFilter(options).withJobRows()
            : Filters.toFilter(options);
    if (saved != null && !saved.getFilter().includesFilter(filter)) {
      return refuseWiderFilter(client, saved, filter);
    }
    FeedEngine engine = new FeedEngine(client, options, filter);
    client.getLoop().execute(engine::start);
    return engine.opened;
  }

  /**
   * The cursor may have skipped changes that pass {@code filter} (R15). If it is expired or of
   * another cluster, no filter would help, so that is the error.
   */
  private static CompletableFuture<FeedReader> refuseWiderFilter(
      ClientEngine client, PositionCursor cursor, FeedFilter filter) {
    return LagMeasurement.measureLag(client, List.of(cursor))
        .thenApply(
            lags -> {
              int expiredCount = lags.get(0).expiredPartitionCount();
              throw expiredCount > 0
                  ? Errors.toException(
                      ErrorCode.CURSOR_EXPIRED,
                      "the cursor has expired in %d partitions; start from a snapshot"
                          .formatted(expiredCount))
                  : Filters.createWiderFilterError(cursor.getFilter(), filter);
            });
  }

  static int toTicks(long millis) {
    return (int) (millis / TICK_MILLIS);
  }

  private static PositionCursor createStartCursor(
      ClientEngine client, FeedOptions options, FeedFilter filter) {
    PositionCursor cursor =
        options
            .getCursor()
            .map(saved -> PositionCursor.of(saved).withFilter(filter))
            .orElseGet(
                () -> {
                  Position[] positions = new Position[client.getRoutes().getPartitionCount()];
                  Arrays.fill(
                      positions,
                      options.getStart() == FeedOptions.Start.SNAPSHOT
                          ? Position.UNRESOLVED_SNAPSHOT
                          : Position.UNRESOLVED_LOG);
                  return new PositionCursor(client.getClusterId(), filter, positions);
                });
    return options.getPartitions().isEmpty()
        ? cursor
        : cursor.selectPartitions(options.getPartitions());
  }

  private void start() {
    if (client.isClosing()) {
      onClientClosed();
      return;
    }
    try {
      start.checkCluster(client);
    } catch (TenureException exception) {
      stop(exception);
      return;
    }
    client.addCloseListener(closeListener);
    readerId = client.getLoop().getRandom().nextInt();
    unreachedTargetCount = followers.size();
    scheduleTick();
    unpreparedCount = followers.size();
    followers.forEach(follower -> follower.prepareStart(options));
    if (followers.isEmpty()) {
      onFollowerPrepared();
      onTargetReached();
    }
  }

  @Override
  public void onFollowerPrepared() {
    if (--unpreparedCount > 0) {
      return;
    }
    @Nullable Position[] positions = start.copyPositions();
    for (int partition : start.partitions()) {
      if (followersByPartition[partition] == null && !start.getPosition(partition).isResolved()) {
        positions[partition] = Position.UNREAD;
      }
    }
    followers.forEach(follower -> positions[follower.partition] = follower.getPosition());
    reader.setStart(start.withPositions(positions));
    // Reading starts only now: a full queue would keep the last confirmations unread.
    followers.forEach(PartitionFollower::startReading);
    snapshots.fetchPages();
    if (!opened.complete(reader)) {
      stop(null);
    }
  }

  private void onClientClosed() {
    stop(Errors.createClosedException());
  }

  @Override
  public void onTargetReached() {
    if (--unreachedTargetCount <= 0 && options.isUntilCaughtUp()) {
      stop(null);
    }
  }

  private void scheduleTick() {
    tickTimer =
        client.getLoop().schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::runTick);
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    scheduleTick();
    tickCount++;
    dispatchCount = 0;
    if (client.getLinks().getSlowFrameNanos() != slowFrameNanos) {
      slowFrameNanos = client.getLinks().getSlowFrameNanos();
      if (snapshots.awaitsNewPage()) {
        recordProgress();
      }
    }
    if (reading) {
      List.copyOf(streamsByNodeId.values()).forEach(NodeStream::checkTimeouts);
      continueSearches();
      snapshots.fetchPages();
    }
    long timeoutMillis = client.getOptions().getCallTimeout().toMillis();
    if (unpreparedCount > 0 && tickCount > toTicks(timeoutMillis / 2)) {
      // The timeout may expire before a silent stream fails. The next reader would then be opened
      // with the same routes.
      client.refreshMap();
    }
    if (unpreparedCount > 0 && tickCount > toTicks(timeoutMillis)) {
      int partition =
          followers.stream()
              .filter(follower -> !follower.isPrepared())
              .findFirst()
              .orElseThrow()
              .partition;
      stop(
          new UnavailableException(
              "%d partitions, such as partition %d, were unavailable for %d ms"
                  .formatted(unpreparedCount, partition, timeoutMillis)));
    }
    if (tickCount % CURSOR_FLUSH_TICKS == 0) {
      reader.flushAdvances();
    }
    reader.dispatchPoll();
  }

  /**
   * While no node is reachable, a few searches per tick suffice to reconnect. Thousands of them
   * would take the time of the handshakes, and then all subscribe at once.
   */
  private void continueSearches() {
    boolean disconnected =
        delayedSearches.size() > NodeStream.MIN_MOVES_PER_TICK
            && streamsByNodeId.values().stream().allMatch(NodeStream::isUnreachable);
    int searchCount = disconnected ? NodeStream.MIN_MOVES_PER_TICK : delayedSearches.size();
    for (int count = 0; count < searchCount; count++) {
      PartitionFollower follower = delayedSearches.remove();
      if (disconnected) {
        follower.sendRequest();
      } else {
        follower.continueSearch();
      }
    }
  }

  @Override
  public void addDelivery(Delivery delivery) {
    reader.addDelivery(delivery);
    if (reader.hasFullBatch()) {
      reader.dispatchPoll();
    } else if (!dispatchDeferred && dispatchCount < MAX_DISPATCHES_PER_TICK) {
      dispatchDeferred = true;
      client.getLoop().defer(this::dispatchDeliveries);
    }
    if (reader.isFull()) {
      setReading(false);
    }
  }

  private void dispatchDeliveries() {
    dispatchDeferred = false;
    dispatchCount += reader.hasWaitingPoll() ? 1 : 0;
    reader.dispatchPoll();
  }

  private void notifyLoop() {
    client
        .getLoop()
        .execute(
            () -> {
              if (reader.isClosed()) {
                stop(null);
              } else {
                setReading(!reader.isFull());
                snapshots.fetchPages();
              }
            });
  }

  private void setReading(boolean enabled) {
    if (reading != enabled) {
      reading = enabled;
      // The stream that resumes first may fill the queue by itself, so vary the order.
      List<NodeStream> streams = new ArrayList<>(streamsByNodeId.values());
      Collections.rotate(streams, client.getLoop().getRandom().nextInt());
      streams.forEach(stream -> stream.setReading(enabled));
    }
  }

  @Override
  public void recordProgress() {
    reader.recordProgress();
  }

  @Override
  public long getFreeBytes() {
    return MAX_BUFFERED_BYTES - reader.getBufferedBytes();
  }

  @Override
  public boolean isReading() {
    return reading && !stopped;
  }

  @Override
  public void stop(@Nullable RuntimeException failure) {
    if (stopped) {
      return;
    }
    stopped = true;
    if (tickTimer != null) {
      tickTimer.cancel();
    }
    client.removeCloseListener(closeListener);
    streamsByNodeId.values().forEach(NodeStream::closeConnection);
    reader.endDeliveries(failure);
    if (failure != null) {
      opened.completeExceptionally(failure);
    }
  }

  /**
   * Returns a new connection, or null if the node's address is unknown or this engine has stopped.
   */
  @Nullable Connection connectToNode(int nodeId, boolean forwarded, ConnectionHandler handler) {
    Address address = client.getRoutes().findAddress(nodeId);
    if (address == null || stopped) {
      return null;
    }
    Connection connection =
        forwarded
            ? client.getLinks().openForwardedStream(nodeId, handler)
            : client.getLinks().openStream(nodeId, address, Role.FEED, handler);
    connection.setReading(reading);
    connection.send(new FeedOpen(readerId, filter));
    return connection;
  }

  /**
   * Returns the primary, then the secondaries. All readers use one order, so that they share
   * frames.
   */
  static List<Integer> getReplicaNodeIds(ClientEngine client, int partition) {
    List<Integer> nodeIds = new ArrayList<>();
    int primary = client.getRoutes().getPrimary(partition);
    if (primary >= 0) {
      nodeIds.add(primary);
      Arrays.stream(client.getRoutes().getSecondaries(partition)).forEach(nodeIds::add);
    }
    return nodeIds;
  }

  @Override
  public ClientEngine getClient() {
    return client;
  }

  @Override
  public void delaySearch(PartitionFollower follower) {
    delayedSearches.add(follower);
  }

  @Override
  public boolean trySend(int nodeId, int partition, Message request) {
    NodeStream stream = getStream(nodeId);
    boolean sent = stream.trySend(request);
    stream.partitions.set(partition, sent);
    return sent;
  }

  @Override
  public void leaveNode(int nodeId, int partition) {
    getStream(nodeId).partitions.clear(partition);
  }

  @Override
  public @Nullable Refusal findRefusal(int nodeId) {
    return getStream(nodeId).refusal;
  }

  private NodeStream getStream(int nodeId) {
    return streamsByNodeId.computeIfAbsent(nodeId, id -> new NodeStream(this, id));
  }

  PlainPositions getPlainPositions() {
    return plainPositions;
  }

  PartitionFollower getFollower(int partition) {
    return followersByPartition[partition];
  }

  @Override
  public SnapshotLoader getSnapshots() {
    return snapshots;
  }
}
