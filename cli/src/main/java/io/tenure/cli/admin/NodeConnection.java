package io.tenure.cli.admin;

import io.tenure.client.system.Conversions;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import io.tenure.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A client connection to one node. Its methods may be called from any thread. */
final class NodeConnection implements ConnectionHandler {
  private final EventLoop loop;
  private final Address address;
  private final CompletableFuture<Welcome> welcome = new CompletableFuture<>();

  // Used on the event loop only.
  private final Map<Long, CompletableFuture<byte[]>> adminReplies = new HashMap<>();
  private CompletableFuture<MapUpdate> mapReply = new CompletableFuture<>();
  private @Nullable Connection connection;
  private @Nullable RuntimeException failure;

  private NodeConnection(EventLoop loop, Address address) {
    this.loop = loop;
    this.address = address;
  }

  static NodeConnection open(EventLoop loop, Network network, Address address, UUID clusterId) {
    NodeConnection node = new NodeConnection(loop, address);
    loop.execute(
        () -> {
          node.connection = network.connect(address, node);
          node.connection.send(new Hello(clusterId, Role.CLIENT, Member.NONE));
        });
    return node;
  }

  Address getAddress() {
    return address;
  }

  boolean hasAlternativeAddress() {
    return CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(connection).hasAlternativeAddress(), loop)
        .join();
  }

  CompletableFuture<Welcome> getWelcome() {
    return welcome;
  }

  CompletableFuture<MapUpdate> requestMap() {
    CompletableFuture<MapUpdate> reply = new CompletableFuture<>();
    loop.execute(
        () -> {
          mapReply = reply;
          sendRequest(new MapRequest(0, /* routesOnly= */ false, /* local= */ true), reply);
        });
    return reply;
  }

  CompletableFuture<byte[]> sendAdminRequest(byte[] payload) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    loop.execute(
        () -> {
          long sequence = adminReplies.size();
          adminReplies.put(sequence, reply);
          sendRequest(new AdminMessage(sequence, payload), reply);
        });
    return reply;
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    switch (type) {
      case FrameTypes.WELCOME -> welcome.complete(Welcome.decode(body));
      case FrameTypes.MAP_UPDATE -> mapReply.complete(MapUpdate.decode(body));
      case FrameTypes.REFUSAL -> {
        Refusal refusal = Refusal.decode(body);
        failRequests(refusal.code(), refusal.message());
      }
      case FrameTypes.ADMIN -> {
        AdminMessage message = AdminMessage.decode(body);
        CompletableFuture<byte[]> reply = adminReplies.get(message.sequence());
        if (reply != null) {
          reply.complete(message.payload());
        }
      }
      default ->
          throw new MalformedDataException("frame type %d answers no request".formatted(type));
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    failRequests(Conversions.toErrorCode(reason), detail);
  }

  private void sendRequest(Message request, CompletableFuture<?> reply) {
    if (failure != null) {
      reply.completeExceptionally(failure);
    } else {
      Objects.requireNonNull(connection).send(request);
    }
  }

  private void failRequests(ErrorCode code, String detail) {
    String message = address + ": " + detail;
    if (failure == null) {
      failure = Conversions.toException(code, message);
    }
    welcome.completeExceptionally(failure);
    mapReply.completeExceptionally(failure);
    adminReplies
        .values()
        .forEach(
            reply ->
                reply.completeExceptionally(
                    Conversions.toException(ErrorCode.OUTCOME_UNKNOWN, message)));
  }
}
