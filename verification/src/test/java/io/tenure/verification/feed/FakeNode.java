package io.tenure.verification.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.feed.CommittedLogs;
import io.tenure.core.feed.ConsumerRegistrar;
import io.tenure.core.feed.FeedService;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.Worker;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link FeedService} on a replica whose lag, retention and contact with its primary a
 * test controls.
 */
final class FakeNode implements CommittedLogs {
  private static final int PAGE_ROWS = 3;

  final SimulatedMachine machine;
  final Counters counters = new Counters();
  final long[] retainedAfterIndexes;
  SimulatedProcess process;
  FeedService service;
  boolean current = true;
  int stalePartition = -1;
  boolean recentChange;
  @Nullable Refusal feedRefusal;
  Duration readLatency = Duration.ofMillis(1);
  int maxPendingReadBytes;

  private final FakeCluster cluster;
  private final int id;
  private final long[] appliedIndexes;
  private final List<Runnable> heldSubmissions = new ArrayList<>();
  private boolean workersPaused;
  private boolean applying = true;
  private int pendingReadBytes;

  FakeNode(FakeCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    machine = cluster.simulation.addMachine("node-" + id);
    appliedIndexes = new long[cluster.map.getPartitionCount()];
    retainedAfterIndexes = new long[appliedIndexes.length];
  }

  NodeInfo getInfo() {
    return new NodeInfo(
        id,
        "node-" + id,
        machine.getAddress(1),
        machine.getHost(),
        "",
        1,
        true,
        NodeInfo.Lifecycle.ACTIVE);
  }

  void start() {
    process = machine.startProcess("node");
    service =
        new FeedService(
            new NodeContext(
                cluster.clusterId,
                cluster.nodeSettings,
                process.getEventLoop(),
                process.getNetwork(),
                this::createWorker,
                counters),
            this,
            createLogStore(),
            new ConsumerRegistrar((_, _) -> {}));
    Acceptor acceptor = new Acceptor(process.getEventLoop(), cluster.clusterId);
    acceptor.setIdentity(getInfo().toMember());
    acceptor.addService(
        Role.FEED,
        new Acceptor.Service() {
          @Override
          public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
            return service.acceptConnection(connection, hello);
          }

          @Override
          public @Nullable Refusal findRefusal() {
            return feedRefusal != null ? feedRefusal : service.findRefusal();
          }
        });
    acceptor.addService(Role.CLIENT, (connection, _) -> new ClientHandler(connection));
    try {
      process.getNetwork().listen(machine.getAddress(1), acceptor::startHandshake);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Worker createWorker(String name) {
    Worker worker = process.createWorker(name);
    return new Worker() {
      @Override
      public <T> void submit(Callable<T> task, Consumer<T> callback) {
        heldSubmissions.add(() -> worker.submit(task, callback));
        setWorkersPaused(workersPaused);
      }
    };
  }

  void setWorkersPaused(boolean paused) {
    workersPaused = paused;
    if (!paused) {
      heldSubmissions.forEach(Runnable::run);
      heldSubmissions.clear();
    }
  }

  void setApplying(boolean applying) {
    this.applying = applying;
    for (int partition = 0; partition < appliedIndexes.length; partition++) {
      applyRecords(partition);
    }
  }

  void applyRecords(int partition) {
    while (applying && appliedIndexes[partition] < cluster.getLastIndex(partition)) {
      LogRecord record = cluster.getRecord(partition, appliedIndexes[partition] + 1);
      appliedIndexes[partition] = record.getIndex();
      service.onCommitted(partition, record);
    }
  }

  void rollBackLog(int partition, long lastIndex) {
    appliedIndexes[partition] = lastIndex;
    service.onLogReset(partition);
  }

  void resetLog(int partition, long baseIndex) {
    appliedIndexes[partition] = baseIndex;
    retainedAfterIndexes[partition] = baseIndex;
    service.onLogReset(partition);
  }

  @Override
  public int getNodeId() {
    return id;
  }

  @Override
  public ClusterMap getMap() {
    return cluster.map;
  }

  @Override
  public long getTimeMicros(int partition) {
    return 0;
  }

  @Override
  public long getAppliedIndex(int partition) {
    return appliedIndexes[partition];
  }

  @Override
  public long getAppliedEpoch(int partition) {
    return cluster.getLastEpoch(partition);
  }

  @Override
  public boolean isRepairingHistory(int partition) {
    return false;
  }

  @Override
  public long getHistoryFloor(int partition) {
    return 0;
  }

  @Override
  public @Nullable LogPosition findChangelessEnd(int partition, LogPosition position) {
    return null;
  }

  @Override
  public void requestFloorReview(int partition) {}

  @Override
  public FeedNotice.GapState getGapState(int partition) {
    return FeedNotice.GapState.NONE;
  }

  @Override
  public boolean isCurrent(int partition) {
    return current && partition != stalePartition;
  }

  @Override
  public boolean hasRecentChange() {
    return recentChange;
  }

  @Override
  public void confirmCommitIndex(int partition, LongConsumer callback) {
    callback.accept(
        current && cluster.map.findConfig(partition).primary().nodeId() == id
            ? cluster.getLastIndex(partition)
            : -1);
  }

  @SuppressWarnings("unchecked")
  private LogStore createLogStore() {
    return (LogStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LogStore.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getFirstIndex", "getFirstIntactIndex", "reserveEarliestIndex" ->
                      retainedAfterIndexes[(int) arguments[0]] + 1;
                  case "countRecords" ->
                      cluster.countRecords(
                          (int) arguments[0], (long) arguments[1], (long) arguments[2]);
                  case "getAgeBound", "getMissingHistoryAge" -> Duration.ZERO;
                  case "estimateRetention" -> Duration.ofDays(1);
                  case "read" -> {
                    readRecords(
                        (int) arguments[0],
                        (long) arguments[1],
                        (long) arguments[2],
                        (int) arguments[3],
                        (Consumer<List<LogRecord>>) arguments[4]);
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private void readRecords(
      int partition,
      long fromIndex,
      long toIndex,
      int maxBytes,
      Consumer<List<LogRecord>> callback) {
    Invariants.checkInvariant(
        fromIndex <= toIndex && toIndex <= appliedIndexes[partition],
        "read of %d to %d is empty or exceeds appliedIndex",
        fromIndex,
        toIndex);
    pendingReadBytes += maxBytes;
    maxPendingReadBytes = Math.max(maxPendingReadBytes, pendingReadBytes);
    process
        .getEventLoop()
        .schedule(
            readLatency.toNanos(),
            () -> {
              pendingReadBytes -= maxBytes;
              List<LogRecord> records = new ArrayList<>();
              int byteCount = 0;
              for (long index = fromIndex;
                  fromIndex > retainedAfterIndexes[partition]
                      && index <= toIndex
                      && byteCount < maxBytes;
                  index = records.getLast().getIndex() + 1) {
                records.add(cluster.getRecord(partition, index));
                byteCount += records.getLast().getSize();
              }
              callback.accept(records);
            });
  }

  private Result scanPartition(int partition, Operation operation) {
    if (operation instanceof Operation.Scan scan) {
      List<ScanRow> rows = selectPage(cluster.getRows(partition), scan.prefix(), scan.startAfter());
      return new Result.KeyPage(rows, rows.size() == PAGE_ROWS, cluster.getLastIndex(partition));
    }
    Operation.ListLocks list = (Operation.ListLocks) operation;
    List<LockStatus> locks =
        selectPage(cluster.getLocks(partition), list.prefix(), list.startAfter());
    return new Result.LockPage(locks, locks.size() == PAGE_ROWS, cluster.getLastIndex(partition));
  }

  private static <T> List<T> selectPage(
      NavigableMap<String, T> rows, byte[] prefix, byte[] startAfter) {
    return rows.tailMap(FakeCluster.toText(startAfter), false).entrySet().stream()
        .filter(row -> row.getKey().startsWith(FakeCluster.toText(prefix)))
        .limit(PAGE_ROWS)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Serves the map and scans. */
  private final class ClientHandler implements ConnectionHandler {
    private final Connection connection;

    ClientHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      switch (type) {
        case FrameTypes.ROUTE_WATCH -> {
          var notice = RouteWatch.decode(body).findNotice(cluster.map);
          if (notice != null) {
            connection.send(notice);
          }
        }
        case FrameTypes.MAP_REQUEST -> {
          long knownVersion = MapRequest.decode(body).knownVersion();
          if (knownVersion < cluster.map.getVersion()) {
            connection.send(cluster.map.createUpdate(knownVersion));
          }
        }
        case FrameTypes.CLOCK_PROBE ->
            connection.send(
                new ClockProbe(ClockProbe.decode(body).clientNanos(), machine.getNanos()));
        default -> {
          Request request = Request.decode(body);
          connection.send(
              new Response(
                  request.sequence(),
                  request.attempt(),
                  current
                      ? scanPartition(request.partition(), request.operation())
                      : new Result.Failure(ErrorCode.UNAVAILABLE, "this node is not current"),
                  machine.getNanos()));
        }
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}
