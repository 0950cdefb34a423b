import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.ChannelService;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Runs the nodes of {@code bench/large-cluster-gateway}, which speak the protocol and store
 * nothing. Arguments: the security directory, the base port, the zones of this process, and the
 * Unix time in milliseconds of the first map. One line of input has that of the last zone's
 * failure.
 *
 * <p>The map is a function of the wall clock, so that all processes have the same. Every second
 * version moves a primary. The failed zone's nodes are evicted over five versions, and a write
 * waits for that if it needs one of them.
 */
public final class StubNodes {
  private static final int NODE_COUNT = 150;
  private static final int ZONE_COUNT = 3;
  private static final int PARTITION_COUNT = 4096;
  private static final long VERSION_MILLIS = 100;
  private static final long DETECTION_MILLIS = 500;
  private static final int EVICTION_VERSION_COUNT = 5;
  private static final long LEASE_MILLIS = 10_000;
  private static final byte[] VALUE = new byte[512];

  private final NettyEventLoop loop = NettyEventLoop.start("stub-nodes");
  private final ClusterMap map = new ClusterMap(PARTITION_COUNT);
  private final MapUpdateCache updates = new MapUpdateCache(map);
  private final Random random = new Random(1);
  private final long startMillis;
  private volatile long failureMillis = Long.MAX_VALUE / 2;

  /** Each returns whether it has answered, and is otherwise repeated with the next version. */
  private final List<BooleanSupplier> pendingAnswers = new ArrayList<>();

  private long lastIndex;

  private StubNodes(long startMillis) {
    this.startMillis = startMillis;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    ServerSecurity security = new ServerSecurity(Path.of(arguments[0]), CertificateKind.NODE);
    StubNodes nodes = new StubNodes(Long.parseLong(arguments[3]));
    IntPredicate isLocal = nodeId -> arguments[2].contains(String.valueOf(nodeId % ZONE_COUNT));
    nodes.loop.submit(() -> nodes.start(security, Integer.parseInt(arguments[1]), isLocal)).join();
    System.out.println("ready");
    nodes.failureMillis = Long.parseLong(IO.readln());
    Thread.currentThread().join();
  }

  private boolean start(ServerSecurity security, int basePort, IntPredicate isLocal)
      throws IOException {
    List<NodeInfo> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                nodeId -> createNode(nodeId, new Address("127.0.0.1", basePort + nodeId), true))
            .toList();
    List<PartitionConfig> configs = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<Integer> assigned = new ArrayList<>();
      for (int index = 0; index < ZONE_COUNT; index++) {
        assigned.add(
            ZONE_COUNT * random.nextInt(NODE_COUNT / ZONE_COUNT)
                + (partition + index) % ZONE_COUNT);
      }
      configs.add(createConfig(partition, 1, 1, assigned, assigned));
    }
    map.applyUpdate(new MapUpdate(0, 1, PARTITION_COUNT, nodes, configs));
    advanceMap();
    loop.enablePacing();
    Network network = security.createNetwork(loop, _ -> new PooledWorker());
    for (NodeInfo node : nodes) {
      if (isLocal.test(node.id())) {
        Acceptor acceptor = new Acceptor(loop, new UUID(1, 1));
        acceptor.setIdentity(node.toMember());
        acceptor.addService(Role.CLIENT, (connection, _) -> new Session(node.id(), connection));
        acceptor.addService(Role.GATEWAY, new ChannelService(loop, acceptor));
        network.listen(node.address(), acceptor::startHandshake);
      }
    }
    return true;
  }

  private static NodeInfo createNode(int nodeId, Address address, boolean up) {
    return new NodeInfo(
        nodeId,
        "node-" + nodeId,
        address,
        "host-" + nodeId,
        "zone-" + nodeId % ZONE_COUNT,
        1,
        up,
        NodeInfo.Lifecycle.ACTIVE);
  }

  /** The first of {@code inSyncIds} is the primary. */
  private static PartitionConfig createConfig(
      int partition,
      long epoch,
      long primaryEpoch,
      List<Integer> inSyncIds,
      List<Integer> assigned) {
    List<Member> inSync = inSyncIds.stream().map(nodeId -> new Member(nodeId, 1)).toList();
    return new PartitionConfig(
        partition,
        epoch,
        primaryEpoch,
        inSync.getFirst(),
        inSync,
        assigned,
        PartitionConfig.NO_NODE,
        false,
        0,
        false);
  }

  private void advanceMap() {
    while (startMillis + map.getVersion() * VERSION_MILLIS <= loop.getWallMillis()) {
      long evictionStep =
          map.getVersion() - (failureMillis + DETECTION_MILLIS - startMillis) / VERSION_MILLIS;
      if (evictionStep >= 0 && evictionStep < EVICTION_VERSION_COUNT) {
        evictNodes(
            nodeId ->
                isInFailedZone(nodeId)
                    && nodeId / ZONE_COUNT % EVICTION_VERSION_COUNT == evictionStep);
      } else {
        applyChanges(List.of(), map.getVersion() % 2 == 0 ? List.of(movePrimary()) : List.of());
      }
      pendingAnswers.removeIf(BooleanSupplier::getAsBoolean);
    }
    loop.schedule(TimeUnit.MILLISECONDS.toNanos(VERSION_MILLIS / 10), this::advanceMap);
  }

  private PartitionConfig movePrimary() {
    PartitionConfig config = map.findConfig(random.nextInt(PARTITION_COUNT));
    List<Integer> inSyncIds = config.inSync().stream().map(Member::nodeId).toList().reversed();
    long epoch = config.epoch() + 1;
    return createConfig(config.partition(), epoch, epoch, inSyncIds, config.assigned());
  }

  private void evictNodes(IntPredicate isEvicted) {
    List<PartitionConfig> configs = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      PartitionConfig config = map.findConfig(partition);
      List<Integer> inSyncIds =
          config.inSync().stream().map(Member::nodeId).filter(id -> !isEvicted.test(id)).toList();
      if (inSyncIds.size() < config.inSync().size()) {
        long epoch = config.epoch() + 1;
        long primaryEpoch =
            isEvicted.test(config.primary().nodeId()) ? epoch : config.primaryEpoch();
        configs.add(createConfig(partition, epoch, primaryEpoch, inSyncIds, config.assigned()));
      }
    }
    applyChanges(
        map.getNodes().stream()
            .filter(node -> isEvicted.test(node.id()))
            .map(node -> createNode(node.id(), node.address(), false))
            .toList(),
        configs);
  }

  private void applyChanges(List<NodeInfo> nodes, List<PartitionConfig> configs) {
    map.applyUpdate(
        new MapUpdate(map.getVersion(), map.getVersion() + 1, PARTITION_COUNT, nodes, configs));
  }

  private static boolean isInFailedZone(int nodeId) {
    return nodeId % ZONE_COUNT == ZONE_COUNT - 1;
  }

  private final class PooledWorker implements Worker {
    @Override
    public <T> void submit(Callable<T> task, Consumer<T> callback) {
      CompletableFuture.runAsync(
          () -> {
            try {
              T result = task.call();
              loop.execute(() -> callback.accept(result));
            } catch (Exception exception) {
              exception.printStackTrace();
            }
          });
    }
  }

  private final class Session implements ConnectionHandler {
    private final int nodeId;
    private final Connection connection;

    Session(int nodeId, Connection connection) {
      this.nodeId = nodeId;
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      BooleanSupplier answer =
          switch (type) {
            case FrameTypes.REQUEST -> {
              Request request = Request.decode(body);
              yield () -> tryAnswerRequest(request);
            }
            case FrameTypes.MAP_REQUEST -> {
              MapRequest request = MapRequest.decode(body);
              yield () -> trySendMap(request);
            }
            case FrameTypes.ROUTE_WATCH -> {
              RouteWatch watch = RouteWatch.decode(body);
              yield () -> trySendNotice(watch);
            }
            case FrameTypes.CLOCK_PROBE -> {
              connection.send(
                  new ClockProbe(ClockProbe.decode(body).clientNanos(), loop.getNanos()));
              yield () -> true;
            }
            default -> () -> true;
          };
      if (!answer.getAsBoolean()) {
        pendingAnswers.add(() -> !connection.isOpen() || answer.getAsBoolean());
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}

    private boolean trySendMap(MapRequest request) {
      boolean isNewer = map.getVersion() > request.knownVersion();
      if (isNewer) {
        connection.send(updates.getUpdate(request));
      }
      return isNewer;
    }

    private boolean trySendNotice(RouteWatch watch) {
      RouteNotice notice = watch.findNotice(map);
      if (notice != null) {
        connection.send(notice);
      }
      return notice != null;
    }

    private boolean tryAnswerRequest(Request request) {
      PartitionConfig config = map.findConfig(request.partition());
      // A read is confirmed by the secondaries too.
      if (config.inSync().size() == ZONE_COUNT && loop.getWallMillis() >= failureMillis) {
        return false;
      }
      Result result =
          config.primary().nodeId() != nodeId || config.primaryEpoch() != request.primaryEpoch()
              ? new Result.Redirect(config, map.getVersion(), false)
              : createResult(request);
      connection.send(new Response(request.sequence(), request.attempt(), result, loop.getNanos()));
      return true;
    }

    private Result createResult(Request request) {
      long leaseId = LeaseIds.createUnusedId(request.partition());
      return switch (request.operation()) {
        case Operation.Get _ -> new Result.Found(VALUE, 0, VALUE.length, 1, 1, LeaseIds.NONE, 0);
        case Mutation.Acquire _ -> new Result.LockGranted(++lastIndex, leaseId, LEASE_MILLIS);
        case Operation.RenewLease _ -> new Result.LeaseGranted(leaseId, LEASE_MILLIS, LEASE_MILLIS);
        default -> new Result.Written(++lastIndex, 0, false, List.of(), 0);
      };
    }
  }
}
