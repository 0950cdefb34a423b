package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.NodeDescriptor;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.NodeRules;
import io.tenure.core.manager.link.NetworkManagerLink;
import io.tenure.core.manager.proto.AttachReply;
import io.tenure.core.manager.proto.AttachRequest;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.LostHistory;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.manager.proto.ReusingRegistration;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.MalformedDataException;
import java.util.Map;
import java.util.UUID;

/**
 * Attaches sessions to processes, and registers new processes.
 *
 * <p>A registration names the incarnation that it supersedes, which the process must first learn
 * from the leader. A dead process cannot, so its delayed request never supersedes its successor.
 */
final class Registrar {
  private final Consensus consensus;
  private final ClusterState state;
  private final NodeRules rules;
  private final NodeLinks links;
  private final MapPublisher publisher;
  private final ChangeQueue queue;

  Registrar(
      Consensus consensus,
      ClusterState state,
      NodeLinks links,
      MapPublisher publisher,
      ChangeQueue queue) {
    this.consensus = consensus;
    this.state = state;
    this.rules = new NodeRules(state);
    this.links = links;
    this.publisher = publisher;
    this.queue = queue;
  }

  void handleRequest(NodeSession session, AttachRequest request) {
    if (session.attachPending || session.member != null) {
      throw new MalformedDataException(
          "attach request arrived on a session that is attaching or attached");
    }
    validateRequest(request);
    if (!state.hasMapVersion(request.getHighestMapVersion(), request.getMapLeaderId())) {
      reportLostHistory(session, request);
    } else if (request.hasMember()) {
      reattachProcess(session, request);
    } else {
      registerProcess(session, request);
    }
  }

  /**
   * Writes an entry that halts every manager, also after a restart (R17). It commits only if this
   * manager still led when it wrote it, and so should have had every committed version.
   */
  private void reportLostHistory(NodeSession session, AttachRequest request) {
    if (!session.clusterVerified) {
      throw new MalformedDataException(
          "a node with map version %d must name its cluster id"
              .formatted(request.getHighestMapVersion()));
    }
    session.attachPending = true;
    queue.submitChange(
        Change.newBuilder()
            .setLostHistory(
                LostHistory.newBuilder()
                    .setNodeName(request.getProcess().getName())
                    .setMapVersion(request.getHighestMapVersion())
                    .setLeaderId(request.getMapLeaderId())),
        _ -> session.close());
  }

  private void reattachProcess(NodeSession session, AttachRequest request) {
    Member member = ManagerMessages.toMember(request.getMember());
    NodeInfo node = state.getMap().findNode(member.nodeId());
    String error =
        node == null
            ? "node id %d is not registered".formatted(member.nodeId())
            : NetworkManagerLink.findMembershipError(node, member);
    if (error == null
        && !state.getNode(member.nodeId()).getProcess().equals(request.getProcess())) {
      error =
          "incarnation %d of node id %d belongs to another process"
              .formatted(member.incarnation(), member.nodeId());
    }
    if (error == null) {
      attachSession(session, request, member);
    } else if (rules.isRemovedStore(request.getProcess().getStoreId())) {
      sendReply(
          session,
          AttachReply.newBuilder()
              .setRejection(NodeRules.formatRemoval(request.getProcess().getName()))
              .setRemoved(true));
    } else {
      boolean removed = node != null && node.lifecycle() == NodeInfo.Lifecycle.REMOVED;
      sendReply(session, AttachReply.newBuilder().setRejection(error).setRemoved(removed));
    }
  }

  private void registerProcess(NodeSession session, AttachRequest request) {
    NodeProcess process = request.getProcess();
    int nodeId = state.findNodeId(process.getName());
    NodeProcess previous =
        nodeId == PartitionConfig.NO_NODE ? null : state.getNode(nodeId).getProcess();
    int reusedId =
        canReuseNodeIds() ? rules.findReusableNodeId(process.getName()) : PartitionConfig.NO_NODE;
    String error = rules.findRegistrationRefusal(request, reusedId != PartitionConfig.NO_NODE);
    long baseIncarnation = rules.getBaseIncarnation(process.getName());
    if (error != null) {
      sendReply(session, AttachReply.newBuilder().setRejection(error));
    } else if (previous != null && previous.getProcessId().equals(process.getProcessId())) {
      attachSession(session, request, state.getMember(nodeId));
    } else if (previous != null && isRunning(nodeId, previous, process)) {
      sendReply(session, createConflict(previous, process));
    } else if (request.getBaseIncarnation() != baseIncarnation) {
      sendReply(session, AttachReply.newBuilder().setBaseIncarnation(baseIncarnation));
    } else {
      session.attachPending = true;
      Registration.Builder registration =
          Registration.newBuilder()
              .setProcess(process)
              .setBaseIncarnation(baseIncarnation)
              .setCounter(request.getCounter());
      queue.submitChange(
          reusedId == PartitionConfig.NO_NODE
              ? Change.newBuilder().setRegistration(registration)
              : Change.newBuilder()
                  .setReusingRegistration(
                      ReusingRegistration.newBuilder()
                          .setRegistration(registration)
                          .setNodeId(reusedId)),
          applied -> {
            session.attachPending = false;
            if (applied && !session.isClosed()) {
              registerProcess(session, request);
            } else {
              session.close();
            }
          });
    }
  }

  /** A manager of an earlier build would halt at such a registration. */
  private boolean canReuseNodeIds() {
    Map<Address, ServerReport> reports = consensus.getManagerReports();
    return consensus.getMemberAddresses().stream()
        .allMatch(
            address ->
                reports
                    .getOrDefault(address, ServerReport.getDefaultInstance())
                    .getReusesNodeIds());
  }

  /**
   * Returns whether {@code previous} keeps its name. A new leader waits for its link, unless {@code
   * process} has the same address and so is most likely its restart.
   */
  private boolean isRunning(int nodeId, NodeProcess previous, NodeProcess process) {
    return state.isCurrent(state.getMember(nodeId))
        && (previous.getAddress().equals(process.getAddress())
            ? links.isLinked(nodeId)
            : !links.isLinkLost(nodeId));
  }

  private static AttachReply.Builder createConflict(NodeProcess previous, NodeProcess process) {
    String message =
        "the name '%s' belongs to a running node at %s"
            .formatted(process.getName(), previous.getAddress());
    return previous.getStoreId().equals(process.getStoreId())
        ? AttachReply.newBuilder()
            .setCloneConflict(
                message
                    + ", and this data directory is a copy of that node's; stop that node first,"
                    + " or use another name and an empty directory")
        : AttachReply.newBuilder().setConflict(message + "; choose another name");
  }

  private void attachSession(NodeSession session, AttachRequest request, Member member) {
    session.sentMapVersion = request.getMapVersion();
    if (request.hasRevocationsHash()
        && request.getRevocationsHash() == state.getRevocationsHash()) {
      session.sentRevocations = state.getRevocations();
    }
    links.attachSession(session, member);
    session.attachPending = true;
    publisher.sendMap(session);
  }

  private static void sendReply(NodeSession session, AttachReply.Builder reply) {
    session.sendMessage(LinkMessage.newBuilder().setAttachReply(reply));
  }

  /** Keeps values that the state machine could not apply out of the log. */
  private static void validateRequest(AttachRequest request) {
    NodeProcess process = request.getProcess();
    try {
      var _ =
          new NodeDescriptor(
              process.getName(),
              Address.parse(process.getAddress()),
              process.getHost(),
              process.getZone(),
              UUID.fromString(process.getStoreId()));
      var _ = UUID.fromString(process.getProcessId());
      Limits.checkRange("map_version", request.getMapVersion(), 0, request.getHighestMapVersion());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("attach request is invalid: " + e.getMessage());
    }
  }
}
