package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.AttachRequest;
import io.tenure.core.manager.proto.Heartbeat;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.Message;
import io.tenure.server.raft.RaftProto;
import io.tenure.verification.simulator.RawConnection.Frame;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A server explains and survives each invalid frame. The simulator fails a test if a process ends.
 */
class InvalidFrameTest {
  private SimulatedCluster cluster = SimulatedCluster.startCluster(1);

  @AfterEach
  void checkClusterServes() {
    TenureClient client = cluster.connectClient().getApi();
    assertThat(cluster.awaitResult(client.putAsync("key", "value"))).isPositive();
    assertThat(cluster.isHealthy()).isTrue();
  }

  private RawConnection connectToSecondary(Role role, Member sender) {
    Address address = cluster.getSecondaries(0).getFirst().getAddress();
    return role == Role.FORWARDED_FEED
        ? new RawConnection(
            cluster,
            address,
            new Hello(Hello.ANY_CLUSTER, role, sender)
                .withTargetNodeId(cluster.getPrimary(0).getNodeId()))
        : new RawConnection(cluster, address, role, sender);
  }

  private RawConnection connectToLeader(Role role) {
    return new RawConnection(cluster, cluster.awaitManagerLeader().getAddress(), role, Member.NONE);
  }

  @Test
  void explainsUnknownFrameTypeInEveryRole() {
    for (Role role : Role.values()) {
      RawConnection connection =
          role.compareTo(Role.NODE) < 0 || role.compareTo(Role.GATEWAY) >= 0
              ? connectToSecondary(role, Member.NONE)
              : connectToLeader(role);
      assertThat(connection.expectRefusal(Frame.ofBytes(200, new byte[0]))).contains("type 200");
    }
  }

  @Test
  void refusesRecordWithUndecodableBodyBeforeStoringIt() {
    assertThat(
            connectToSecondary(Role.REPLICATION, cluster.getConfig(0).primary())
                .expectRefusal(createAppend(new byte[] {77})))
        .contains("unknown record cause 77");
  }

  @Test
  void refusesAppendFromAnotherSenderThanThePrimary() {
    assertThat(
            connectToSecondary(Role.REPLICATION, new Member(9, 1))
                .expectRefusal(createAppend(new byte[] {1, 0})))
        .contains("is not the primary");
  }

  private Append createAppend(byte[] body) {
    PartitionConfig config = cluster.getConfig(0);
    LogPosition last = cluster.getPrimary(0).findReplicas().getLastPosition(0);
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(
        writer, LogRecord.Kind.EFFECTS, last.index() + 1, config.primaryEpoch(), 0);
    writer.writeRaw(body, 0, body.length);
    return new Append(
        0,
        config.epoch(),
        config.primaryEpoch(),
        1000,
        Append.Order.APPEND,
        last,
        last.index() + 1,
        0,
        Append.TimeOrder.RAISE,
        List.of(),
        List.of(new LogRecord(writer.toByteArray())),
        /* awaitsJoin= */ false,
        List.of());
  }

  @Test
  void refusesTransactionWithMillionsOfConditionsBeforeDecodingThem() {
    Operation transaction =
        new Operation.Transaction(
            Collections.nCopies(2_000_000, new Condition.Absent(new byte[0])), List.of());
    assertThat(
            connectToSecondary(Role.CLIENT, Member.NONE)
                .expectRefusal(new Request(1, 1, 1, 1, 0, 1, 0, transaction)))
        .contains("2000000 elements");
  }

  @Test
  void refusesProposalThatWouldExceedTheSizeOfALogEntry() {
    RawConnection connection = connectToLeader(Role.NODE);
    String id = new UUID(1, 1).toString();
    connection.sendFrames(
        List.of(
            createLinkFrame(
                LinkMessage.newBuilder()
                    .setAttach(
                        AttachRequest.newBuilder()
                            .setProcess(
                                NodeProcess.newBuilder()
                                    .setName("raw")
                                    .setAddress("raw:1")
                                    .setHost("raw")
                                    .setMaxFeatureLevel(ClusterMode.MAX_FEATURE_LEVEL)
                                    .setStoreId(id)
                                    .setProcessId(id))))));
    var proposal =
        PrimaryProposal.newBuilder()
            .addAllInSync(Collections.nCopies(1000, MemberId.getDefaultInstance()));
    assertThat(
            connection.expectRefusal(
                createLinkFrame(
                    LinkMessage.newBuilder()
                        .setHeartbeat(Heartbeat.newBuilder().addProposals(proposal)))))
        .contains("proposal has 2000 bytes");
  }

  private static Frame createLinkFrame(LinkMessage.Builder message) {
    return new Frame(
        FrameTypes.MANAGER_LINK, writer -> writer.writeBytes(message.build().toByteArray()));
  }

  @Test
  void refusesRaftEntryWithUnknownEnumValueOrInvalidAddress() {
    var member = RaftProto.Member.newBuilder().setAddress("raw:1");
    assertThat(
            sendEntry(
                RaftProto.Operation.newBuilder()
                    .setMembershipChange(
                        RaftProto.MembershipChange.newBuilder().setMember(member).setModeValue(9))))
        .contains("mode is 9");
    assertThat(
            sendEntry(
                RaftProto.Operation.newBuilder()
                    .setReplacement(RaftProto.Replacement.newBuilder().setOldAddress("raw:1"))))
        .contains("is not HOST:PORT");
  }

  private String sendEntry(RaftProto.Operation.Builder operation) {
    Address leader = cluster.awaitManagerLeader().getAddress();
    var envelope =
        RaftProto.Envelope.newBuilder()
            .setSender(RaftProto.Member.newBuilder().setAddress("raw:1"))
            .setReceiver(
                RaftProto.Member.newBuilder()
                    .setAddress(leader.toString())
                    .setId(cluster.getManagerAddresses().indexOf(leader) + 1L));
    envelope.getRpcBuilder().getAppendBuilder().addEntriesBuilder().setOperation(operation);
    return connectToLeader(Role.MANAGER)
        .expectRefusal(Frame.ofBytes(FrameTypes.MANAGER_ENVELOPE, envelope.build().toByteArray()));
  }

  @Test
  void refusesScanThatListsAnUnknownPartition() {
    Operation.Scan scan = new Operation.Scan(new byte[0], new byte[0], 1);
    var start = new Operation.Scan.PartitionStart(cluster.getSpec().partitionCount, new byte[0]);
    RawConnection connection =
        new RawConnection(cluster, cluster.getPrimary(0).getAddress(), Role.CLIENT, Member.NONE);

    assertInvalidArgument(
        connection, createRequest(scan.withStarts(new byte[0], List.of(start))), "partition is");
  }

  @Test
  void refusesRelayedGetThatFillsAFrame() {
    ByteWriter sampleRequest = new ByteWriter();
    createRequest(new Operation.Get(new byte[1 << 22])).encode(sampleRequest);
    int overheadBytes = sampleRequest.getSize() - (1 << 22) + 1;
    Operation get = new Operation.Get(new byte[Connection.MAX_FRAME_BYTES - overheadBytes]);

    assertInvalidArgument(
        connectToSecondary(Role.CLIENT, Member.NONE),
        new RelayedGet(createRequest(get)),
        "key size in bytes");
  }

  /** Authorization and routing follow validation, so neither sees a key beyond the limit. */
  @Test
  void refusesLongKeyAtANodeThatIsNotThePrimary() {
    assertInvalidArgument(
        connectToSecondary(Role.CLIENT, Member.NONE),
        createRequest(new Operation.Get(new byte[5 << 20])),
        "key size in bytes");
  }

  @Test
  void refusesKeyOfAnotherPartitionThanTheRequests() {
    cluster = SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 2);
    byte[] key = (cluster.findHashTag(1) + "key").getBytes(StandardCharsets.UTF_8);
    assertInvalidArgument(
        new RawConnection(cluster, cluster.getPrimary(0).getAddress(), Role.CLIENT, Member.NONE),
        createRequest(new Operation.Get(key)),
        "belongs to partition 1");
  }

  private Request createRequest(Operation operation) {
    return new Request(1, 1, 1, 1, 0, cluster.getConfig(0).primaryEpoch(), 0, operation);
  }

  private void assertInvalidArgument(RawConnection connection, Message frame, String expectedText) {
    connection.sendFrames(List.of(frame));
    cluster.runUntil(() -> !connection.getBodies(FrameTypes.RESPONSE).isEmpty());
    Result result =
        Response.decode(new ByteReader(connection.getBodies(FrameTypes.RESPONSE).getFirst()))
            .result();
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
              assertThat(failure.message()).contains(expectedText);
            });
  }
}
