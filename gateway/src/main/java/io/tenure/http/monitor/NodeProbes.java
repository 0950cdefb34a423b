package io.tenure.http.monitor;

import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects to the nodes about which no manager leader can tell whether they run. */
public record NodeProbes(EventLoop loop, Network network, UUID clusterId) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Probes the unlinked nodes among those that {@code filter} accepts. Blocks, so call it outside
   * the event loop.
   */
  public ClusterHealth probeHealth(
      ClusterMap map, @Nullable ManagerStatus status, Predicate<NodeInfo> filter) {
    Map<Integer, CompletableFuture<Boolean>> answersByNodeId =
        map.getNodes().stream()
            .filter(NodeInfo::up)
            .filter(node -> status == null || status.getUnlinkedNodeIdsList().contains(node.id()))
            .filter(filter)
            .collect(Collectors.toMap(NodeInfo::id, this::startProbe));
    Set<Integer> unreachableNodeIds =
        answersByNodeId.entrySet().stream()
            .filter(entry -> !entry.getValue().join())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return new ClusterHealth(map, status, unreachableNodeIds);
  }

  /** Returns whether the listed incarnation of {@code node} answers. */
  private CompletableFuture<Boolean> startProbe(NodeInfo node) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            answer.complete(
                type == FrameTypes.WELCOME
                    && Welcome.decode(body).sender().equals(node.toMember()));
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            answer.complete(false);
          }
        };
    loop.execute(
        () -> {
          Connection connection = network.connect(node.address(), handler);
          connection.send(new Hello(clusterId, Role.CLIENT, Member.NONE));
          loop.schedule(TIMEOUT_NANOS, connection::close);
        });
    return answer.completeOnTimeout(false, TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
  }
}
