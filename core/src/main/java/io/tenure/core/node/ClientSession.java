package io.tenure.core.node;

import io.tenure.core.admission.Caller;
import io.tenure.core.feed.WatchSession;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.cluster.AdminAudit;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.OperationAuthorizer;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.UnsupportedOperationTypeException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Sha256;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's connection or channel, which may last for a single call. */
final class ClientSession implements ConnectionHandler {
  private final EventLoop loop;
  private final ClientGateway gateway;
  private final CallerQueue queue;
  private final MapRequests mapRequests;
  private final RouteWatches routeWatches;
  private final ManagerLink manager;
  private final Connection connection;
  private final Principal principal;
  private final OperationAuthorizer authorizer;

  /** Whether the connection is a channel without a handshake. */
  private final boolean started;

  private boolean hasRouteWatches;
  private long lastRequestTick;
  private @Nullable WatchSession watches;
  private long lastClientId;
  private long scopedClientId;

  ClientSession(
      EventLoop loop,
      ClientGateway gateway,
      CallQueues queues,
      MapRequests mapRequests,
      RouteWatches routeWatches,
      ManagerLink manager,
      Connection connection,
      long restoreId) {
    this.loop = loop;
    this.gateway = gateway;
    this.mapRequests = mapRequests;
    this.routeWatches = routeWatches;
    this.manager = manager;
    this.connection = connection;
    this.principal = Principal.getPeer(connection);
    ChannelStart start = connection instanceof Channel channel ? channel.findStart() : null;
    this.started = start != null;
    Caller caller =
        start == null
            ? queues.createCaller(principal)
            : gateway
                .getForwardedCallers()
                .getOrCreateCaller(principal.getName(), start.callerId());
    // Any client can read the restore id from the map.
    this.queue =
        queues.createQueue(
            connection,
            caller,
            principal,
            principal.isAdmin() ? restoreId : 0,
            this::closeConnection);
    this.authorizer = new OperationAuthorizer(principal);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    switch (type) {
      case FrameTypes.REQUEST -> handleRequestFrame(body);
      case FrameTypes.RELAYED_GET -> {
        int frameBytes = body.getRemaining();
        handleRequest(RelayedGet.decode(body).request(), frameBytes, /* relayed= */ true);
      }
      case FrameTypes.MAP_REQUEST -> mapRequests.addRequest(connection, MapRequest.decode(body));
      case FrameTypes.ROUTE_WATCH -> {
        hasRouteWatches = true;
        routeWatches.addWatch(connection, queue.caller.buffers(), RouteWatch.decode(body));
      }
      case FrameTypes.CLOCK_PROBE -> {
        ClockProbe probe = ClockProbe.decode(body);
        mapRequests.sendNewerRoutes(connection, probe.knownMapVersion());
        connection.send(new ClockProbe(probe.clientNanos(), loop.getNanos()));
      }
      case FrameTypes.WATCH_OPEN, FrameTypes.WATCH_CLOSE -> getWatches().handleFrame(type, body);
      case FrameTypes.ADMIN -> handleAdminRequest(AdminMessage.decode(body));
      case DISCARDED_FRAME -> handleDiscardedFrame(body);
      default ->
          throw new MalformedDataException(
              "frame type %d is not valid from a client".formatted(type));
    }
    if (type != FrameTypes.REQUEST) {
      queue.chargeOutput();
    }
  }

  private void handleDiscardedFrame(ByteReader prefix) {
    int type = prefix.readByte();
    if (type != FrameTypes.REQUEST) {
      throw new MalformedDataException("no memory for a frame of type " + type);
    }
    queue.refuseDiscardedRequest(prefix);
  }

  /** Fails only the call whose operation this version lacks. */
  private void handleRequestFrame(ByteReader body) {
    int offset = body.getOffset();
    int frameBytes = body.getRemaining();
    Request request;
    try {
      request = Request.decode(body);
    } catch (UnsupportedOperationTypeException e) {
      connection.send(
          Request.createResponse(
              new ByteReader(body.getArray(), offset, frameBytes),
              new Result.Failure(ErrorCode.UNSUPPORTED_VERSION, String.valueOf(e.getMessage())),
              loop.getNanos()));
      queue.chargeOutput();
      return;
    }
    handleRequest(request, frameBytes, /* relayed= */ false);
  }

  /** Ignores the gets on a busy connection, which already share packets. */
  private void sendHintIfHot(Request request) {
    boolean wasIdle = gateway.getTickCount() - lastRequestTick > 1;
    lastRequestTick = gateway.getTickCount();
    if (wasIdle && request.operation() instanceof Operation.Get get) {
      RelayHint hint = gateway.getHotKeys().countGet(get.key());
      if (hint != null) {
        connection.send(hint);
      }
    }
  }

  private void handleRequest(Request request, int frameBytes, boolean relayed) {
    queue.queues.recordArrival();
    int expectedPartition;
    try {
      // Authorization, routing and relaying quote, index and encode the operation's fields.
      expectedPartition =
          OperationValidator.validateOperation(request.operation(), gateway.getPartitionCount());
    } catch (IllegalArgumentException e) {
      queue.sendResponse(
          request, new Result.Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
      return;
    }
    String denial = authorizer.findDenial(request.operation());
    if (denial != null) {
      queue.sendResponse(request, new Result.Failure(ErrorCode.NOT_AUTHORIZED, denial));
    } else if (request.operation() instanceof Operation.ShowTraffic) {
      AuditLog.recordEvent(AuditLog.Event.ADMIN_READ, connection, "top");
      queue.sendResponse(request, new Result.Traffic(gateway.createTrafficReport()));
    } else {
      if (!relayed && !started) {
        sendHintIfHot(request);
      }
      PendingCall call = new PendingCall(queue, scopeRequestId(request), frameBytes, relayed);
      call.validated = expectedPartition == request.partition();
      gateway.admitCall(call);
    }
  }

  /**
   * Hashes the principal into the client id, so that no other principal can fetch or suppress a
   * write's result with the same request id (R10).
   */
  private Request scopeRequestId(Request request) {
    if (principal.getName().isEmpty() || !request.operation().isWrite()) {
      return request;
    }
    if (scopedClientId == 0 || request.clientId() != lastClientId) {
      lastClientId = request.clientId();
      scopedClientId =
          ByteBuffer.wrap(Sha256.hashText(lastClientId + " " + principal.getName())).getLong();
    }
    return request.withClientId(scopedClientId);
  }

  private WatchSession getWatches() {
    if (watches == null) {
      watches =
          gateway
              .getWatchService()
              .createSession(connection, queue.caller.buffers(), queue::chargeOutput);
    }
    return watches;
  }

  private void handleAdminRequest(AdminMessage message) {
    Consumer<byte[]> sendReply =
        reply -> connection.send(new AdminMessage(message.sequence(), reply));
    AdminRequest request;
    try {
      request =
          ManagerMessages.parseAdminRequest(message.payload()).toBuilder()
              .setCallerPrincipal(principal.getName())
              .setCallerAddress(queue.address)
              .build();
    } catch (IllegalArgumentException exception) {
      sendReply.accept(
          ManagerMessages.createErrorReply(
                  ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage()))
              .toByteArray());
      return;
    }
    if (!principal.isAdmin()
        && !(request.hasGatewayReport() && principal.canConnectAs(Role.GATEWAY))) {
      String denial = principal.describeAdminDenial();
      AuditLog.recordDenial(connection, AdminAudit.describeRequest(request) + ": " + denial);
      sendReply.accept(
          ManagerMessages.createErrorReply(ErrorCode.NOT_AUTHORIZED, denial).toByteArray());
      return;
    }
    if (request.hasStartBackup()) {
      AdminAudit.recordOutcome(request, AdminReply.getDefaultInstance());
      sendReply.accept(AdminReply.getDefaultInstance().toByteArray());
      return;
    }
    if (request.hasDeclareHistoryLost()) {
      HistoryLossRequests.declareLoss(
          gateway.getReplicas(),
          request.getDeclareHistoryLost(),
          reply -> {
            AdminAudit.recordOutcome(request, reply);
            sendReply.accept(reply.toByteArray());
          });
      return;
    }
    manager.forwardAdminRequest(
        request.toByteArray(),
        reply -> {
          AdminAudit.recordOutcome(
              request, ManagerMessages.parseMessage(AdminReply.parser(), reply));
          sendReply.accept(reply);
        });
  }

  @Override
  public void onWritable() {
    queue.handleWritable();
    mapRequests.retryRequest(connection);
  }

  void closeConnection() {
    connection.close();
    onClose(CloseReason.RESET, "closed by the node");
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    queue.handleClose();
    mapRequests.removeRequest(connection);
    if (hasRouteWatches) {
      routeWatches.removeWatches(connection);
    }
    if (watches != null) {
      watches.handleClose();
    }
    if (started) {
      gateway.getForwardedCallers().removeIfUnused(queue.caller);
    }
  }
}
