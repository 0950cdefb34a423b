package io.tenure.client.internal;

import static java.time.Duration.ofSeconds;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.Slots;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Simulated nodes whose results a test supplies. Partition {@code p} starts on nodes {@code p} to
 * {@code p + 2}, modulo the node count.
 */
public final class ScriptedCluster {
  public static final int NODE_COUNT = 6;

  /** An attempt as a node received it. */
  public record Attempt(
      int nodeId, Request request, long nanos, long nodeNanos, Connection connection) {
    public Operation getOperation() {
      return request.operation();
    }

    public void sendResult(Result result) {
      connection.send(new Response(request.sequence(), request.attempt(), result, nodeNanos));
    }
  }

  public final class Node {
    final int id;
    public final SimulatedMachine machine;
    final Map<Connection, Long> mapRequests = new LinkedHashMap<>();
    public final List<Map.Entry<Connection, RouteWatch>> routeWatches = new ArrayList<>();
    public final List<Connection> connections = new ArrayList<>();
    public SimulatedProcess process;
    public int helloCount;
    public int probeCount;
    public int unansweredRelayedGetCount;
    public boolean cutOffFromManagers;
    int port = 1;

    Node(int id) {
      this.id = id;
      this.machine = simulation.addMachine("node-" + id);
    }

    public void start(UUID clusterId) {
      start(clusterId, id);
    }

    /** Listens at this node's address as the node {@code claimedId}. */
    public void start(UUID clusterId, int claimedId) {
      process = machine.startProcess("node");
      mapRequests.clear();
      routeWatches.clear();
      Acceptor acceptor = new Acceptor(process.getEventLoop(), clusterId);
      acceptor.setIdentity(new Member(claimedId, port));
      acceptor.addService(
          Role.CLIENT,
          (connection, hello) -> {
            helloCount++;
            connections.add(connection);
            return new Session(this, connection);
          });
      try {
        process.getNetwork().listen(machine.getAddress(port), acceptor::startHandshake);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    void answerMapRequests() {
      if (cutOffFromManagers) {
        return;
      }
      routeWatches.removeIf(
          watch -> {
            var notice = watch.getValue().findNotice(map);
            if (notice != null) {
              watch.getKey().send(notice);
            }
            return notice != null;
          });
      mapRequests
          .entrySet()
          .removeIf(
              request -> {
                boolean outdated = request.getValue() < map.getVersion();
                if (outdated) {
                  request.getKey().send(map.createUpdate(request.getValue()));
                }
                return outdated;
              });
    }
  }

  public final Simulation simulation = new Simulation(1);
  public final List<Node> nodes = new ArrayList<>();
  public final List<Attempt> attempts = new ArrayList<>();
  public final SimulatedProcess clientProcess;

  /** Returns the result of an attempt at the current primary, or null to leave it unanswered. */
  public Function<Attempt, Result> script = attempt -> null;

  private final ClusterMap map;

  public ScriptedCluster() {
    this(NODE_COUNT);
    placePartitions();
  }

  public ScriptedCluster(int partitionCount) {
    simulation.setMaxClockDrift(0.001);
    clientProcess = simulation.addMachine("client").startProcess("client");
    map = new ClusterMap(partitionCount);
    List<NodeInfo> infos = new ArrayList<>();
    for (int id = 0; id < NODE_COUNT; id++) {
      Node node = new Node(id);
      node.start(new UUID(1, 1));
      nodes.add(node);
      infos.add(
          new NodeInfo(
              id,
              "node-" + id,
              node.machine.getAddress(1),
              "host-" + id,
              "",
              1,
              true,
              NodeInfo.Lifecycle.ACTIVE));
    }
    map.applyUpdate(new MapUpdate(0, 1, partitionCount, infos, List.of()));
  }

  public void placePartitions() {
    for (int partition = 0; partition < map.getPartitionCount(); partition++) {
      promoteNode(partition, partition % NODE_COUNT);
    }
  }

  public void promoteNode(int partition, int nodeId) {
    long epoch = map.getVersion() + 1;
    List<Integer> assigned =
        IntStream.range(0, 3).mapToObj(offset -> (nodeId + offset) % NODE_COUNT).toList();
    List<Member> inSync = assigned.stream().map(id -> map.getNode(id).toMember()).toList();
    PartitionConfig config =
        new PartitionConfig(
            partition,
            epoch,
            epoch,
            inSync.get(0),
            inSync,
            assigned,
            PartitionConfig.NO_NODE,
            false,
            0,
            false);
    map.applyUpdate(
        new MapUpdate(epoch - 1, epoch, map.getPartitionCount(), List.of(), List.of(config)));
    nodes.stream()
        .filter(node -> node.process.isAlive())
        .forEach(node -> node.process.getEventLoop().execute(node::answerMapRequests));
  }

  /** Restarts a node in its next incarnation, at another address. */
  public void moveNode(int nodeId) {
    Node node = nodes.get(nodeId);
    node.process.kill();
    node.port++;
    node.start(new UUID(1, 1));
    NodeInfo old = map.getNode(nodeId);
    NodeInfo moved =
        new NodeInfo(
            nodeId,
            old.name(),
            node.machine.getAddress(node.port),
            old.host(),
            old.zone(),
            node.port,
            true,
            old.lifecycle());
    map.applyUpdate(
        new MapUpdate(
            map.getVersion(),
            map.getVersion() + 1,
            map.getPartitionCount(),
            List.of(moved),
            List.of()));
  }

  public void markNodeDown(int nodeId) {
    NodeInfo node = map.getNode(nodeId);
    NodeInfo downNode =
        new NodeInfo(
            nodeId,
            node.name(),
            node.address(),
            node.host(),
            node.zone(),
            node.incarnation(),
            false,
            node.lifecycle());
    map.applyUpdate(
        new MapUpdate(
            map.getVersion(),
            map.getVersion() + 1,
            map.getPartitionCount(),
            List.of(downNode),
            List.of()));
  }

  public static ClientOptions createOptions() {
    return ClientOptions.endpoints("node-0:1").callTimeout(ofSeconds(5));
  }

  public TenureClient connect() {
    return await(connectAsync(createOptions()));
  }

  public CompletableFuture<TenureClient> connectAsync(ClientOptions options) {
    return Clients.connectAsync(clientProcess.getEventLoop(), clientProcess.getNetwork(), options);
  }

  /** Returns a client that has not connected yet. */
  public TenureClient createClient(ClientOptions options) {
    EventLoop loop = clientProcess.getEventLoop();
    return Clients.create(
        new ClientRuntime(loop, clientProcess.getNetwork(), loop, loop, () -> 0), options);
  }

  /** Returns a hash tag of {@code partition}. */
  public String getKey(int partition) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "{" + i + "}")
        .filter(key -> getPartition(key) == partition)
        .findFirst()
        .orElseThrow();
  }

  public int getPartition(String key) {
    return Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), map.getPartitionCount());
  }

  public List<Attempt> findAttempts(Class<? extends Operation> type) {
    return attempts.stream().filter(attempt -> type.isInstance(attempt.getOperation())).toList();
  }

  /** Runs until attempt number {@code index}, from 0, of {@code type} has arrived. */
  public Attempt awaitAttempt(Class<? extends Operation> type, int index) {
    simulation.runUntil(() -> findAttempts(type).size() > index, Duration.ofMinutes(2));
    return findAttempts(type).get(index);
  }

  public <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone, Duration.ofMinutes(2));
    return future.join();
  }

  public Throwable awaitFailure(CompletableFuture<?> future) {
    return await(future.handle((value, failure) -> failure));
  }

  public Duration getTimeSince(long startNanos) {
    return Duration.ofNanos(simulation.getNanos() - startNanos);
  }

  private final class Session implements ConnectionHandler {
    private final Node node;
    private final Connection connection;

    Session(Node node, Connection connection) {
      this.node = node;
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.CLOCK_PROBE) {
        node.probeCount++;
        connection.send(
            new ClockProbe(ClockProbe.decode(body).clientNanos(), node.machine.getNanos()));
      } else if (type == FrameTypes.RELAYED_GET) {
        node.unansweredRelayedGetCount++;
      } else if (type == FrameTypes.ROUTE_WATCH) {
        node.routeWatches.add(Map.entry(connection, RouteWatch.decode(body)));
        node.answerMapRequests();
      } else if (type == FrameTypes.MAP_REQUEST) {
        node.mapRequests.put(connection, MapRequest.decode(body).knownVersion());
        node.answerMapRequests();
      } else {
        Attempt attempt =
            new Attempt(
                node.id,
                Request.decode(body),
                simulation.getNanos(),
                node.machine.getNanos(),
                connection);
        PartitionConfig config = map.findConfig(attempt.request().partition());
        if (config.primaryEpoch() != attempt.request().primaryEpoch()) {
          attempt.sendResult(new Result.Redirect(config, map.getVersion(), false));
          return;
        }
        attempts.add(attempt);
        Optional.ofNullable(script.apply(attempt)).ifPresent(attempt::sendResult);
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      node.connections.remove(connection);
    }
  }
}
