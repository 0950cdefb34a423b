package io.tenure.gateway.forward;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.GatewayReport;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.EndpointKind;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.SiteState;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standalone gateway's map current with one long poll. The poll moves to another node every
 * second, because its node may be cut off from the managers or from this gateway. After the answer
 * of an isolated node, it goes to all nodes until another answers.
 */
final class MapFollower {
  private static final Logger LOG = LoggerFactory.getLogger(MapFollower.class);
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An endpoint's first answer may take this long, while others are tried beside it. */
  private static final long ENDPOINT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this many polls in a row that no node accepted, the gateway counts as cut off. */
  private static final int MAX_FAILED_POLLS = 3;

  private final EventLoop loop;
  private final NodeConnections nodes;
  private final List<Address> endpoints;
  private final BiConsumer<UUID, ClusterMap> listener;
  private final OtherSitePoll otherSitePoll;
  private @Nullable ClusterMap map;
  private @Nullable Supplier<GatewayReport> reportSupplier;
  private Consumer<Revocations> revocationListener = _ -> {};
  private int revocationsHash;
  private int endpointIndex;
  private int unacceptedPollCount;
  private boolean heardIsolatedNode;
  private String lastFailure = "no response";

  /** {@code listener} gets the cluster id and the map after each change. */
  MapFollower(
      EventLoop loop,
      NodeConnections nodes,
      List<Address> endpoints,
      BiConsumer<UUID, ClusterMap> listener) {
    this.loop = loop;
    this.nodes = nodes;
    this.endpoints = endpoints;
    this.listener = listener;
    this.otherSitePoll = new OtherSitePoll(nodes, this::applyUpdate);
    this.endpointIndex = loop.getRandom().nextInt(endpoints.size());
  }

  /** Returns why the gateway has no current map, or null. */
  @Nullable String findError() {
    return map != null && unacceptedPollCount <= MAX_FAILED_POLLS && !nodes.isCutOff()
        ? null
        : heardIsolatedNode
            ? "the gateway reaches only nodes that reach neither a manager leader nor a primary"
            : "the gateway reaches no node: " + lastFailure;
  }

  /** Sends a report to the manager leader with each later poll. */
  void setReportSupplier(Supplier<GatewayReport> reportSupplier) {
    this.reportSupplier = reportSupplier;
  }

  /** Sets the receiver of the revocations with which the manager leader answers a report. */
  void setRevocationListener(Consumer<Revocations> revocationListener) {
    this.revocationListener = revocationListener;
  }

  void startPoll() {
    Connection connection = openPoll(selectNode());
    unacceptedPollCount++;
    if (map != null) {
      otherSitePoll.restartPoll(map);
    }
    if (heardIsolatedNode && map != null) {
      nodes.setIsolated(unacceptedPollCount > MAX_FAILED_POLLS);
      map.getNodes().stream()
          .filter(NodeInfo::up)
          .forEach(node -> openPoll(nodes.getConnection(node, /* urgent= */ false)));
    }
    if (reportSupplier != null && map != null) {
      AdminRequest request =
          AdminRequest.newBuilder()
              .setGatewayReport(
                  reportSupplier.get().toBuilder().setRevocationsHash(revocationsHash))
              .build();
      connection.send(new AdminMessage(0, request.toByteArray()));
    }
    loop.schedule(map == null ? RETRY_NANOS : POLL_NANOS, this::startPoll);
  }

  /** Asks {@code node} for a newer map, or the next endpoint if it is null. */
  private Connection openPoll(@Nullable NodeConnection node) {
    Poll poll = new Poll();
    Connection connection =
        node != null
            ? node.openChannel(CallerCredential.OWN, "", poll)
            : nodes.getNetwork().connect(endpoints.get(endpointIndex++ % endpoints.size()), poll);
    poll.connection = connection;
    connection.send(nodes.createHello(Role.CLIENT));
    connection.send(new MapRequest(map == null ? 0 : map.getVersion()));
    loop.schedule(map == null ? ENDPOINT_TIMEOUT_NANOS : POLL_NANOS, connection::close);
    return connection;
  }

  /** Alternates with the endpoints while polls fail: they may be the only right addresses. */
  private @Nullable NodeConnection selectNode() {
    if (map == null || (unacceptedPollCount > 0 && unacceptedPollCount % 2 == 0)) {
      return null;
    }
    return unacceptedPollCount == 0 ? nodes.selectAnyConnection(map) : nodes.selectConnection(map);
  }

  private void applyUpdate(MapUpdate update) {
    ClusterMap current = Objects.requireNonNull(map);
    long previousVersion = current.getVersion();
    if (!current.applyUpdate(update)) {
      return;
    }
    if (previousVersion > 0
        && SiteState.getTermOf(previousVersion) != SiteState.getTermOf(update.version())) {
      LOG.info("Following the site of term {}", SiteState.getTermOf(update.version()));
      heardIsolatedNode = false;
      unacceptedPollCount = 0;
      nodes.leaveSite();
    }
    listener.accept(nodes.getClusterId(), current);
  }

  private final class Poll implements ConnectionHandler {
    private @Nullable Connection connection;
    private UUID clusterId = Hello.ANY_CLUSTER;

    @Override
    public void onFrame(int type, ByteReader body) {
      switch (type) {
        case FrameTypes.WELCOME -> handleWelcome(Welcome.decode(body));
        case FrameTypes.REFUSAL -> recordFailure(Refusal.decode(body).message());
        case FrameTypes.MAP_UPDATE -> handleUpdate(MapUpdate.decode(body));
        case FrameTypes.ADMIN -> handleReportReply(AdminMessage.decode(body));
        default -> {} // A client's other frames do not concern a poll.
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      if (reason != CloseReason.RESET) { // It follows a refusal, which says more.
        recordFailure(detail);
      }
    }

    private void handleWelcome(Welcome welcome) {
      if (welcome.endpointKind() == EndpointKind.GATEWAY) {
        recordFailure("an endpoint is a gateway; expected a node");
        Objects.requireNonNull(connection).close();
        return;
      }
      nodes.recordFrame();
      clusterId = welcome.clusterId();
      if (welcome.isolated() && map != null) {
        heardIsolatedNode |= unacceptedPollCount > 0;
      } else {
        heardIsolatedNode = false;
        unacceptedPollCount = 0;
        lastFailure = "no response";
        nodes.setIsolated(false);
      }
    }

    private void handleReportReply(AdminMessage message) {
      AdminReply reply = ManagerMessages.parseMessage(AdminReply.parser(), message.payload());
      if (reply.hasRevocations() && clusterId.equals(nodes.getClusterId())) {
        revocationsHash = RevocationSets.computeHash(reply.getRevocations());
        revocationListener.accept(reply.getRevocations());
      }
    }

    private void handleUpdate(MapUpdate update) {
      if (map == null) {
        map = new ClusterMap(update.partitionCount());
        nodes.setClusterId(clusterId);
      }
      if (!clusterId.equals(nodes.getClusterId())) {
        recordFailure("the endpoints belong to different clusters");
        return;
      }
      applyUpdate(update);
      Objects.requireNonNull(connection).send(new MapRequest(map.getVersion()));
    }

    private void recordFailure(String detail) {
      if (findError() != null && !detail.equals(lastFailure)) {
        LOG.warn("Cannot reach a node: {}", detail);
      }
      lastFailure = detail;
    }
  }
}
