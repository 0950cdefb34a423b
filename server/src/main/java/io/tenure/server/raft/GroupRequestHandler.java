package io.tenure.server.raft;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuditLog;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import java.util.List;

/** Answers the requests of a {@link GroupClient} on one connection. */
final class GroupRequestHandler implements ConnectionHandler {
  private final EventLoop loop;
  private final Connection connection;
  private final GroupParticipant participant;

  GroupRequestHandler(EventLoop loop, Connection connection, GroupParticipant participant) {
    this.loop = loop;
    this.connection = connection;
    this.participant = participant;
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    RaftProto.GroupRequest request =
        ProtobufFrame.decode(type, FrameTypes.GROUP_REQUEST, body, RaftProto.GroupRequest.parser());
    var response = RaftProto.GroupResponse.newBuilder();
    try {
      switch (request.getKindCase()) {
        case PREPARE -> prepareBootstrap(request.getPrepare());
        case ACTIVATE_CLUSTER_ID -> {
          participant.completeBootstrap(request.getActivateClusterId());
          recordChange("init: activated cluster " + request.getActivateClusterId());
        }
        case REPLACEMENT -> replaceManager(request.getReplacement());
        case LOST_ADDRESS -> response.setLossDeclared(declareLost(request.getLostAddress()));
        case KIND_NOT_SET -> {}
      }
    } catch (GroupException e) {
      response.setError(String.valueOf(e.getMessage()));
      String command =
          switch (request.getKindCase()) {
            case REPLACEMENT -> "manager replace";
            case LOST_ADDRESS -> "manager declare-lost";
            default -> "init";
          };
      recordChange(command + ": refused: " + e.getMessage());
    }
    describeManager(response);
    connection.send(new ProtobufFrame(FrameTypes.GROUP_RESPONSE, response.build()));
    if (!connection.isWritable()) {
      connection.close();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {}

  private void prepareBootstrap(RaftProto.Identity identity) {
    RaftProto.GroupDefinition definition = identity.getDefinition();
    if (!definition.getClusterId().matches(ProtobufFrame.UUID_PATTERN)) {
      throw new GroupException(
          "cluster id '%s' is not a UUID".formatted(definition.getClusterId()));
    }
    if (!GroupMember.decodeAll(definition.getInitialMembersList())
        .contains(GroupMember.decode(identity.getMember()))) {
      throw new GroupException(
          "manager %s is not an initial member".formatted(identity.getMember().getAddress()));
    }
    participant.prepareBootstrap(identity);
    recordChange("init: prepared cluster " + definition.getClusterId());
  }

  private boolean declareLost(String encodedAddress) {
    Address address = GroupMember.decodeAddress(encodedAddress);
    RaftReplica replica = participant.getReplica();
    if (replica != null && replica.isLeader()) {
      throw new GroupException(
          "the group has a leader and waits for no manager; start an empty manager at %s, or use `tenure manager replace`"
              .formatted(address));
    }
    boolean declared = participant.declareLost(address);
    if (declared) {
      recordChange("manager declare-lost: declared the store of %s lost".formatted(address));
    }
    return declared;
  }

  private void recordChange(String message) {
    AuditLog.recordEvent(AuditLog.Event.ADMIN_CHANGE, connection, message);
  }

  /**
   * Proposes the replacement if this manager leads. The client repeats the request until it sees
   * the result.
   */
  private void replaceManager(RaftProto.Replacement replacement) {
    Address oldAddress = GroupMember.decodeAddress(replacement.getOldAddress());
    Address newAddress = GroupMember.decodeAddress(replacement.getNewAddress());
    List<Address> addresses = participant.getManagerAddresses();
    RaftReplica replica = participant.getReplica();
    if (replica == null
        || !replica.isLeader()
        || (addresses.contains(newAddress) && !addresses.contains(oldAddress))) {
      return;
    }
    if (!addresses.contains(oldAddress)) {
      throw new GroupException(
          "old address %s is not one of the managers %s".formatted(oldAddress, addresses));
    }
    if (addresses.contains(newAddress)) {
      throw new GroupException(
          "new address %s is already one of the managers %s".formatted(newAddress, addresses));
    }
    recordChange("manager replace: proposed %s in place of %s".formatted(newAddress, oldAddress));
    replica.replicate(
        RaftProto.Operation.newBuilder().setReplacement(replacement).build(), _ -> {}, () -> {});
  }

  private void describeManager(RaftProto.GroupResponse.Builder response) {
    response
        .setWallMillis(loop.getWallMillis())
        .setPhase(participant.getPhase())
        .setStoreUnreadable(participant.isStoreUnreadable())
        .setProcessId(participant.getProcessId())
        .setClusterId(participant.getClusterId());
    participant
        .getManagerAddresses()
        .forEach(address -> response.addManagerAddresses(address.toString()));
    RaftProto.Identity identity = participant.getIdentity();
    if (identity != null && !identity.getActive()) {
      response.setDefinition(identity.getDefinition());
    }
    RaftReplica replica = participant.getReplica();
    GroupMember leader = replica == null ? null : replica.getLeader();
    if (leader != null) {
      response.setLeaderAddress(leader.address().toString());
    }
    if (replica != null && replica.isLeader()) {
      response.setLeader(true);
      replica
          .getCommittedVoters()
          .forEach(voter -> response.addVoterAddresses(voter.address().toString()));
    }
  }
}
