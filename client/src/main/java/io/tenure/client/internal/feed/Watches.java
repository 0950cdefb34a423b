package io.tenure.client.internal.feed;

import io.tenure.client.FeedReader;
import io.tenure.client.TenureException;
import io.tenure.client.WatchOptions;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.PushListener;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.ScheduledTask;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's watches, with one timer for all of them. Used on the event loop, except to open one.
 */
public final class Watches implements PushListener {
  private static final int TICKS_PER_SLOW_TICK = FeedEngine.toTicks(250);

  /** Above this, only a watch whose consumer has asked for more takes changes. */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private final ClientEngine client;
  private final Set<WatchEngine> watches = new LinkedHashSet<>(0);
  private final Map<Integer, WatchEngine> watchesByStreamId = new HashMap<>();
  private final Runnable closeListener = this::stopWatches;
  private @Nullable ScheduledTask timer;
  private int timerTicks;

  /** Counts ticks, so that a pause of this process expires no timeout. */
  private long tickCount;

  /** An upper bound, which each tick corrects. */
  private long bufferedBytes;

  private int lastStreamId;

  public Watches(ClientEngine client) {
    this.client = client;
  }

  /** Opens a watch, from any thread. The result completes on the event loop. */
  public CompletableFuture<FeedReader> openWatch(WatchOptions options) {
    FeedFilter filter = Filters.toFilter(options);
    int partition = filter.findPartition(client.getRoutes().getPartitionCount());
    PositionCursor start;
    try {
      start =
          options
              .getCursor()
              .map(saved -> checkCursor(PositionCursor.of(saved), filter, partition))
              .orElseGet(() -> createStart(filter, partition));
    } catch (TenureException | IllegalArgumentException exception) {
      return CompletableFuture.failedFuture(exception);
    }
    WatchEngine watch = new WatchEngine(this, client, start, partition);
    client.getLoop().execute(() -> startWatch(watch));
    return watch.opened;
  }

  private PositionCursor checkCursor(PositionCursor saved, FeedFilter filter, int partition) {
    saved.checkCluster(client);
    if (!saved.getFilter().includesFilter(filter)) {
      throw Filters.createWiderFilterError(saved.getFilter(), filter);
    }
    return saved.selectPartitions(List.of(partition)).withFilter(filter);
  }

  private PositionCursor createStart(FeedFilter filter, int partition) {
    Position[] positions = new Position[client.getRoutes().getPartitionCount()];
    positions[partition] = Position.UNRESOLVED_SNAPSHOT;
    return new PositionCursor(client.getClusterId(), filter, positions);
  }

  private void startWatch(WatchEngine watch) {
    if (client.isClosing()) {
      watch.stop(Errors.createClosedException());
      return;
    }
    client.getLinks().setPushListener(this);
    client.addCloseListener(closeListener);
    watches.add(watch);
    requestFastTick();
    watch.start();
  }

  private void stopWatches() {
    List.copyOf(watches).forEach(watch -> watch.stop(Errors.createClosedException()));
  }

  void removeWatch(WatchEngine watch) {
    watches.remove(watch);
    if (watches.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
    }
    if (watches.isEmpty()) {
      addBufferedBytes(-bufferedBytes);
    }
  }

  int addStream(WatchEngine watch) {
    do {
      lastStreamId = (lastStreamId + 1) & Integer.MAX_VALUE;
    } while (watchesByStreamId.putIfAbsent(lastStreamId, watch) != null);
    return lastStreamId;
  }

  void removeStream(int streamId) {
    watchesByStreamId.remove(streamId);
  }

  /** A server has one client per HTTP connection, so the runtime's limit applies too. */
  void addBufferedBytes(long byteCount) {
    long addedBytes = watches.isEmpty() ? -bufferedBytes : byteCount;
    bufferedBytes += addedBytes;
    client.getRuntime().scanMemory().addUsage(addedBytes);
  }

  boolean hasBufferRoom() {
    return bufferedBytes < MAX_BUFFERED_BYTES
        && client.getRuntime().scanMemory().getFreeBytes() > 0;
  }

  long getTickCount() {
    return tickCount;
  }

  void requestFastTick() {
    if (timer == null || timerTicks > 1) {
      scheduleTick(1);
    }
  }

  private void scheduleTick(int ticks) {
    if (timer != null) {
      timer.cancel();
    }
    timerTicks = ticks;
    timer =
        client
            .getLoop()
            .schedule(
                TimeUnit.MILLISECONDS.toNanos((long) ticks * FeedEngine.TICK_MILLIS),
                this::runTick);
  }

  private void runTick() {
    timer = null;
    tickCount += timerTicks;
    long byteCount = 0;
    boolean settled = true;
    for (WatchEngine watch : List.copyOf(watches)) {
      byteCount += watch.runTick();
      settled &= watch.isSettled();
    }
    addBufferedBytes(byteCount - bufferedBytes);
    if (timer == null && !watches.isEmpty()) {
      scheduleTick(settled ? TICKS_PER_SLOW_TICK : 1);
    }
  }

  @Override
  public void onPushFrame(NodeLink link, int type, ByteReader body) {
    if (type < FrameTypes.WATCH_PUSH || type > FrameTypes.WATCH_REFUSAL) {
      throw new MalformedDataException("unexpected frame type " + type);
    }
    WatchEngine watch =
        watchesByStreamId.get(
            new ByteReader(body.getArray(), body.getOffset(), body.getRemaining()).readVarInt());
    if (watch != null) {
      watch.handleFrame(type, body);
    }
  }

  @Override
  public void onDisconnect(NodeLink link) {
    List.copyOf(watches).forEach(watch -> watch.handleLinkFailure(link, /* disconnected= */ true));
  }

  @Override
  public void onSuspicion(NodeLink link) {
    List.copyOf(watches).forEach(watch -> watch.handleLinkFailure(link, /* disconnected= */ false));
  }

  /** A node that stops being the primary ends its watches itself. */
  @Override
  public void onRoutesChanged() {}
}
