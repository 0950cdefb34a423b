package io.tenure.http;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.ChannelService;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.transport.NettyEventLoop;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** The primary of all partitions, on a real socket. A test supplies each request's result. */
public final class ScriptedNode implements AutoCloseable {
  static final int PARTITION_COUNT = 16;

  /** {@code channelClosure} completes when the caller's channel closes. */
  public record Attempt(
      Request request, Connection channel, CompletableFuture<Boolean> channelClosure) {}

  private final NettyEventLoop loop = NettyEventLoop.start("scripted-node");
  private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
  private final ClusterMap map = new ClusterMap(PARTITION_COUNT);
  private final Acceptor acceptor = new Acceptor(loop, new UUID(1, 1));

  /** The map shows the node at {@code address}. */
  public ScriptedNode(Address address) {
    this(address, 0);
  }

  /** The map's version and epochs follow those of each node with a lower {@code nodeId}. */
  ScriptedNode(Address address, int nodeId) {
    NodeInfo node =
        new NodeInfo(nodeId, "node", address, "host", "", 1, true, NodeInfo.Lifecycle.ACTIVE);
    Member member = node.toMember();
    List<PartitionConfig> configs =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                partition ->
                    new PartitionConfig(
                        partition,
                        1 + nodeId,
                        1 + nodeId,
                        member,
                        List.of(member),
                        List.of(nodeId),
                        PartitionConfig.NO_NODE,
                        false,
                        0,
                        false))
            .toList();
    map.applyUpdate(new MapUpdate(0, 1 + nodeId, PARTITION_COUNT, List.of(node), configs));
    acceptor.setIdentity(member);
    acceptor.addService(Role.CLIENT, (connection, _) -> new Session(connection));
    acceptor.addService(Role.GATEWAY, new ChannelService(loop, acceptor));
    listen(address);
  }

  /** Returns an action that closes the listening socket. */
  Runnable listen(Address address) {
    var listener =
        loop.submit(() -> loop.getNetwork().listen(address, acceptor::startHandshake)).join();
    return () ->
        loop.submit(
                () -> {
                  listener.close();
                  return true;
                })
            .join();
  }

  public Attempt takeAttempt() throws InterruptedException {
    return attempts.take();
  }

  public void sendResult(Attempt attempt, Result result) {
    Request request = attempt.request();
    loop.execute(
        () ->
            attempt
                .channel()
                .send(
                    new Response(request.sequence(), request.attempt(), result, loop.getNanos())));
  }

  @Override
  public void close() {
    loop.close();
  }

  private final class Session implements ConnectionHandler {
    private final Connection connection;
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.CLOCK_PROBE) {
        connection.send(new ClockProbe(ClockProbe.decode(body).clientNanos(), loop.getNanos()));
      } else if (type == FrameTypes.MAP_REQUEST
          && MapRequest.decode(body).knownVersion() < map.getVersion()) {
        connection.send(map.createUpdate(0));
      } else if (type == FrameTypes.REQUEST) {
        attempts.add(new Attempt(Request.decode(body), connection, closure));
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      closure.complete(true);
    }
  }
}
