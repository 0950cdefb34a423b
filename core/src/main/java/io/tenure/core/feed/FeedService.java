package io.tenure.core.feed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Permission;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.feed.ConsumerRegister;
import io.tenure.protocol.feed.FeedConfirm;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Serves a node's feed streams (R14). Without readers it has no timer and keeps no record. */
public final class FeedService implements Acceptor.Service, CommittedLogs.Listener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /**
   * A batch costs each reader a socket write, a wake-up and a range per partition, so it covers one
   * tick for every this many streams.
   */
  private static final int STREAMS_PER_TICK = 16;

  private static final int MAX_BATCH_TICKS = 4;

  /** A batch of this size does not wait for further ticks. */
  private static final long FULL_BATCH_BYTES = 2 << 20;

  /**
   * A stream with a prefix gets its position this often, or less often to stay within the next
   * limit.
   */
  private static final int MIN_PROGRESS_TICKS = 16;

  private static final int MAX_PROGRESS_RANGES_PER_TICK = 512;

  /**
   * The live frames, the backlog frames, and the two caches of records together, each take at most
   * this part of the callers' buffer memory.
   */
  private static final int CACHE_DIVISOR = 8;

  private static final long MIN_CACHE_BYTES = 4 << 20;

  /**
   * While the thread that writes the sockets is this late on most ticks, the commit limit falls,
   * but never to zero. A checkpoint beside it causes shorter delays.
   */
  private static final long MAX_OFFLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final double THROTTLE_STEP = 0.02;
  private static final double MAX_THROTTLE = 0.85;

  /** A stream that is behind in many partitions has its backlog counted less often. */
  private static final int COUNTED_SUBSCRIPTIONS_PER_TICK = 32;

  private static final int TICKS_PER_REPLICA_CHECK = 4;
  private static final int TICKS_PER_SECOND = 40;

  private final NodeContext context;
  private final Subscriptions subscriptions;
  private final LivePublisher publisher;
  private final BacklogReader backlog;
  private final RecordCache cache;
  private final BacklogFrames backlogFrames;
  private final ReaderBalancer balancer;
  private final HandOffs handOffs;
  private final LoopScheduler.Job sendJob;
  private final StreamSteps steps;
  private final SequencedSet<FeedStream> sendingStreams = new LinkedHashSet<>();
  private final BitSet usedStreamIds = new BitSet();
  private final CommittedLogs logs;
  private final LogStore store;
  private final HistoryChecks history;
  private final ConsumerRegistrar registrar;
  private final Map<Integer, FeedStream> streamsById = new TreeMap<>();
  private final Map<String, ExcessOutput> excessOutputByPrincipal = new HashMap<>();
  private double throttle;
  private boolean tickScheduled;
  private long tickCount;
  private long batchTick;

  public FeedService(
      NodeContext context, CommittedLogs logs, LogStore store, ConsumerRegistrar registrar) {
    this.registrar = registrar;
    this.context = context;
    this.logs = logs;
    sendJob = context.admission().scheduler().createJob(WorkClass.LIVE_FEED, this::sendNextStream);
    steps = new StreamSteps(context.admission().scheduler());
    context.admission().commitWindow().addBacklogSource(() -> throttle);
    long cacheBytes =
        Math.max(
            MIN_CACHE_BYTES,
            context.admission().memory().getBuffers().getCapacityBytes() / CACHE_DIVISOR);
    this.store = store;
    history = new HistoryChecks(logs, store);
    subscriptions = new Subscriptions(logs, history);
    cache = new RecordCache(context.loop(), logs, cacheBytes / 2);
    backlogFrames = new BacklogFrames(context.loop(), cacheBytes);
    backlog =
        new BacklogReader(
            context,
            logs,
            store,
            subscriptions,
            cache,
            backlogFrames,
            cacheBytes / 2,
            this::makeLive);
    publisher = new LivePublisher(context, logs, cacheBytes, backlog, cache, streamsById);
    handOffs = new HandOffs(subscriptions);
    balancer = new ReaderBalancer(context, logs, subscriptions);
  }

  public int getStreamCount() {
    return streamsById.size();
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    int streamId = usedStreamIds.nextClearBit(0);
    String principal = Principal.getPeer(connection).getName();
    MemoryBudget budget = context.admission().memory();
    MemoryAccount memory = budget.createCaller(principal, streamId).buffers();
    ExcessOutput excessOutput =
        excessOutputByPrincipal.computeIfAbsent(
            principal, _ -> new ExcessOutput(budget.getBuffers()));
    FeedStream stream = new FeedStream(context, memory, excessOutput, streamId, connection);
    if (!memory.canCharge(FeedStream.BYTES)) {
      stream.refuseForMemory();
    } else {
      connection.setMaxInboundFrameBytes(2 * Limits.MAX_KEY_BYTES);
      connection.offloadSocket();
      streamsById.put(streamId, stream);
      usedStreamIds.set(streamId);
      stream.updateCharge();
      scheduleTick();
    }
    return new StreamHandler(stream, connection);
  }

  @Override
  public void onCommitted(int partition, LogRecord record) {
    PartitionFeed feed = subscriptions.findFeed(partition);
    if (feed != null && record.getPreviousIndex() != record.getIndex() - 1) {
      // A reader that waits ahead of this replica may have records that the recovery lost (R7).
      subscriptions.redirectAll(feed);
    } else if (feed != null) {
      publisher.addRecord(feed, record);
    }
  }

  @Override
  public void onLogReset(int partition) {
    PartitionFeed feed = subscriptions.findFeed(partition);
    if (feed != null) {
      subscriptions.redirectAll(feed);
    }
  }

  private void scheduleTick() {
    if (!tickScheduled && !streamsById.isEmpty()) {
      tickScheduled = true;
      context.loop().schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    tickCount++;
    updateThrottle();
    List.copyOf(streamsById.values()).forEach(this::checkStream);
    handOffs.answerRequests();
    if (isBatchDue()) {
      batchTick = publisher.getUnpublishedBytes() > 0 ? tickCount : batchTick;
      publisher.publishRecords(this::scheduleSends);
    }
    publisher.joinFromCache(this::scheduleSends);
    cache.evictRecords();
    backlog.evictReads();
    backlogFrames.evictChunks(/* hasReaders= */ !streamsById.isEmpty());
    if (tickCount % TICKS_PER_REPLICA_CHECK == 0) {
      subscriptions.redirectFromStaleReplicas(steps);
    }
    if (tickCount % TICKS_PER_SECOND == 0) {
      balancer.moveReaders();
    }
    scheduleTick();
  }

  private void checkStream(FeedStream stream) {
    if (stream.closing) {
      return;
    }
    long phase = tickCount + stream.id;
    // A share below one read limits the stream's rate, so it is checked on every tick.
    if (phase % MAX_BATCH_TICKS == 0
        || stream.computeAvailableBytes() < BacklogReader.MAX_READ_BYTES) {
      stream.updateCharge();
      if (!stream.backlog.isEmpty()) {
        backlog.scheduleReads(stream);
      }
    }
    if (stream.isStalledOverShare()) {
      stream.refuseForMemory();
      removeStream(stream);
      return;
    }
    publisher.enforceWindow(stream);
    stream.sendHeartbeatIfIdle();
    if (!stream.backlog.isEmpty() && phase % MAX_BATCH_TICKS == 0) {
      if (tickCount - stream.countTick >= stream.backlog.size() / COUNTED_SUBSCRIPTIONS_PER_TICK) {
        stream.countTick = tickCount;
        stream.countBacklog(logs);
      }
      backlog.scheduleReads(stream);
    }
    int progressTicks =
        Math.max(MIN_PROGRESS_TICKS, subscriptions.getCount() / MAX_PROGRESS_RANGES_PER_TICK);
    if (!stream.getFilter().prefix().isEmpty()
        && tickCount - stream.progressTick >= progressTicks
        && phase % MIN_PROGRESS_TICKS == 0) {
      stream.progressTick = tickCount;
      publisher.requestProgress(stream);
    }
  }

  /** The first record after an idle time does not wait. */
  private boolean isBatchDue() {
    int batchTicks = Math.min(MAX_BATCH_TICKS, Math.ceilDiv(streamsById.size(), STREAMS_PER_TICK));
    return publisher.hasUnpublishedOutput()
        && (tickCount - batchTick >= batchTicks
            || publisher.getUnpublishedBytes() >= FULL_BATCH_BYTES);
  }

  private void scheduleSends() {
    for (FeedStream stream : streamsById.values()) {
      if (stream.hasEncodedFrame()) {
        sendingStreams.add(stream);
        sendJob.wake();
      }
    }
  }

  private boolean sendNextStream() {
    sendingStreams.removeFirst().sendQueuedFrames();
    return !sendingStreams.isEmpty();
  }

  /**
   * Without this, a saturated node would commit more than it can send. A slow reader or a short
   * stall has no effect.
   */
  private void updateThrottle() {
    boolean late = context.loop().getOffloadDelayNanos() > MAX_OFFLOAD_DELAY_NANOS;
    throttle =
        streamsById.isEmpty()
            ? 0
            : Math.clamp(throttle + (late ? THROTTLE_STEP : -THROTTLE_STEP), 0, MAX_THROTTLE);
  }

  private void makeLive(Subscription subscription) {
    publisher.makeLive(subscription);
  }

  /** The stream keeps its id until its last subscription has ended. */
  private void removeStream(FeedStream stream) {
    if (stream.closing || !stream.equals(streamsById.get(stream.id))) {
      return;
    }
    stream.closing = true;
    stream.requests.clear();
    Iterator<Subscription> remaining =
        List.copyOf(stream.subscriptionsByPartition.values()).iterator();
    steps.addSource(() -> unsubscribeNext(stream, remaining));
  }

  private boolean unsubscribeNext(FeedStream stream, Iterator<Subscription> remaining) {
    if (!remaining.hasNext()) {
      streamsById.remove(stream.id);
      backlog.removeStream(stream);
      usedStreamIds.clear(stream.id);
      stream.releaseMemory();
      return false;
    }
    Subscription subscription = remaining.next();
    if (!subscription.ended) {
      subscriptions.removeSubscription(subscription);
    }
    return true;
  }

  /** Handles one reader's frames. */
  private final class StreamHandler implements ConnectionHandler {
    private final FeedStream stream;
    private final Connection connection;
    private final BitSet pendingPartitions = new BitSet();
    private final LagResponder lagResponder;
    private final TimeSearch timeSearch;
    private boolean opened;
    private boolean registering;

    StreamHandler(FeedStream stream, Connection connection) {
      this.connection = connection;
      this.stream = stream;
      this.lagResponder = new LagResponder(logs, store, history, connection);
      this.timeSearch = new TimeSearch(context.loop(), logs, store, history, this::answerConfirm);
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.FEED_LAG_REQUEST) {
        lagResponder.handleRequest(LagRequest.decode(body));
        return;
      }
      if (type == FrameTypes.CONSUMER_REGISTER && !registering) {
        registering = true;
        registrar.handleRequest(connection, ConsumerRegister.decode(body));

        return;
      }
      if (opened == (type == FrameTypes.FEED_OPEN)) {
        throw new MalformedDataException(
            "frame type %d is out of order: FEED_OPEN comes first, and once".formatted(type));
      }
      // A reader awaits each partition's answer, so only its start and end notices can be queued.
      if (stream.getQueuedNoticeCount() > 2 * logs.getMap().getPartitionCount()) {
        throw new MalformedDataException(
            "reader sent a request with %d notices unread"
                .formatted(stream.getQueuedNoticeCount()));
      }
      opened = true;
      switch (type) {
        case FrameTypes.FEED_OPEN -> openStream(FeedOpen.decode(body));
        case FrameTypes.FEED_CONFIRM -> handleConfirm(FeedConfirm.decode(body));
        case FrameTypes.FEED_HAND_OFF_REQUEST -> handOffs.addRequest(stream);
        case FrameTypes.FEED_SUBSCRIBE -> queueSubscription(FeedSubscribe.decode(body));
        default ->
            throw new MalformedDataException(
                "unexpected frame type %d on a feed stream".formatted(type));
      }
    }

    /** The filter applies to every later frame, so this is the stream's only authorization. */
    private void openStream(FeedOpen request) {
      Principal principal = Principal.getPeer(connection);
      byte[][] prefixes = request.filter().encodePrefixes();
      byte[] prefix =
          Arrays.stream(prefixes)
              .filter(candidate -> !principal.hasPermission(Permission.FEED, candidate))
              .findFirst()
              .orElse(null);
      if (prefix == null) {
        stream.setReader(request);
      } else {
        connection.send(
            new Refusal(
                ErrorCode.NOT_AUTHORIZED,
                AuditLog.recordDenial(
                    connection, principal.describeDenial(Permission.FEED, prefix))));
        connection.close();
        removeStream(stream);
      }
    }

    private void handleConfirm(FeedConfirm request) {
      checkNoRequestPending(request.partition());
      pendingPartitions.set(request.partition());
      if (request.beforeWallMillis() == 0) {
        history.confirmCommitIndex(request.partition(), this::answerConfirm);
      } else {
        timeSearch.addRequest(request);
      }
    }

    private void answerConfirm(FeedNotice notice) {
      pendingPartitions.clear(notice.partition());
      stream.addNotice(notice);
    }

    private void queueSubscription(FeedSubscribe request) {
      checkNoRequestPending(request.partition());
      if (!stream.canAddSubscription()) {
        stream.refuseForMemory();
        removeStream(stream);
        return;
      }
      pendingPartitions.set(request.partition());
      if (stream.requests.isEmpty()) {
        steps.addSource(this::subscribeNext);
      }
      stream.requests.add(request);
    }

    private boolean subscribeNext() {
      FeedSubscribe request = stream.requests.poll();
      if (request == null) {
        return false;
      }
      pendingPartitions.clear(request.partition());
      FeedSubscribe served = history.skipChangelessRecords(request);
      // Only the search for the earliest record subscribes to an empty range.
      boolean earliestSearch = request.lastIndex() == request.afterIndex();
      Subscription subscription =
          subscriptions.addSubscription(stream, served, earliestSearch, context.loop().getNanos());
      if (subscription != null) {
        stream.backlogRecordCount +=
            logs.getAppliedIndex(request.partition()) - served.afterIndex();
        if (served.afterIndex() > request.afterIndex()) {
          backlog.sendProgress(subscription, request.afterIndex(), served.lastRecord());
        }
        backlog.catchUp(subscription);
      }
      return !stream.requests.isEmpty();
    }

    private void checkNoRequestPending(int partition) {
      int partitionCount = logs.getMap().getPartitionCount();
      if (partition >= partitionCount
          || pendingPartitions.get(partition)
          || stream.subscriptionsByPartition.containsKey(partition)) {
        throw new MalformedDataException(
            "partition %d has a pending request or is not below partitionCount %d"
                .formatted(partition, partitionCount));
      }
    }

    @Override
    public void onWritable() {
      stream.sendQueuedFrames();
      backlog.scheduleReads(stream);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      timeSearch.cancelRequests();
      removeStream(stream);
    }
  }
}
