package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import io.tenure.verification.simulator.RawConnection.Frame;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node serves peers of later versions, and gives those of release 0.1.0 a clear refusal. */
class WireCompatibilityTest {
  private static final String KEY_HEX = "036b6579";
  private static final String GET_STRUCTURE_HEX = "0000000504" + KEY_HEX;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 1);

  @Test
  void refusesVersion1WithBothVersionsInTheMessage() {
    byte[] hello = HexFormat.of().parseHex("00000001" + "00".repeat(16) + "000000");
    assertThat(readRefusal(Frame.ofBytes(FrameTypes.HELLO, hello)))
        .isEqualTo(
            new Refusal(
                ErrorCode.UNSUPPORTED_VERSION,
                "wire version is 1; this server supports 2, so upgrade the connecting client or"
                    + " server"));
  }

  @Test
  void negotiatesCommonVersionAndFeatures() {
    RawConnection connection =
        connect(createHello(new WireSupport(2, 9, -1), PartitionConfig.NO_NODE));
    Welcome welcome =
        Welcome.decode(new ByteReader(connection.getBodies(FrameTypes.WELCOME).getFirst()));
    assertThat(welcome.wireVersion()).isEqualTo(WireSupport.CURRENT.maxVersion());
    assertThat(welcome.features()).isEqualTo(WireSupport.CURRENT.features());
    assertThat(
            readRefusal(createHello(new WireSupport(8, 9, 0), PartitionConfig.NO_NODE)).message())
        .contains("8 to 9", "upgrade the server");
  }

  @Test
  void refusesConnectionThatIsMeantForAnotherNode() {
    assertThat(readRefusal(createHello(WireSupport.CURRENT, 77)).message())
        .contains("target node id is 77");
  }

  @Test
  void failsOnlyTheCallOfAnUnknownOperationAndIgnoresAppendedFields() {
    RawConnection connection = connect(createHello(WireSupport.CURRENT, PartitionConfig.NO_NODE));
    connection.sendFrames(
        List.of(
            createRequest(1, "00000005c8" + KEY_HEX),
            createRequest(2, "0000000704" + KEY_HEX + "ffff")));
    List<Response> responses =
        connection.getBodies(FrameTypes.RESPONSE).stream()
            .map(body -> Response.decode(new ByteReader(body)))
            .toList();
    assertThat(responses).map(Response::sequence).containsExactly(1L, 2L);
    assertThat(responses.getFirst().result())
        .isEqualTo(
            new Result.Failure(
                ErrorCode.UNSUPPORTED_VERSION,
                "operation type 200 is not supported by this server's version"));
    assertThat(responses.getLast().result()).isInstanceOf(Result.NotFound.class);
  }

  @Test
  void readsUnknownErrorCodeByWhetherItIsDefinite() {
    assertThat(ErrorCode.decode(new ByteReader(new byte[] {99, 1})))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(ErrorCode.decode(new ByteReader(new byte[] {99, 0})))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  /** Returns a request with another encoded operation, and with a field appended to it. */
  private Frame createRequest(long sequence, String operationHex) {
    ByteWriter writer = new ByteWriter();
    Operation get = new Operation.Get(new byte[] {'k', 'e', 'y'});
    new Request(1, sequence, 1, 1, 0, cluster.getConfig(0).primaryEpoch(), 0, get).encode(writer);
    String hex = HexFormat.of().formatHex(writer.toByteArray());
    assertThat(hex).containsOnlyOnce(GET_STRUCTURE_HEX);
    return Frame.ofBytes(
        FrameTypes.REQUEST,
        HexFormat.of().parseHex(hex.replace(GET_STRUCTURE_HEX, operationHex) + "ffff"));
  }

  private static Hello createHello(WireSupport support, int targetNodeId) {
    return new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE, support, targetNodeId, 0);
  }

  private RawConnection connect(Message hello) {
    return new RawConnection(cluster, cluster.getPrimary(0).getAddress(), hello);
  }

  private Refusal readRefusal(Message hello) {
    return Refusal.decode(new ByteReader(connect(hello).getBodies(FrameTypes.REFUSAL).getFirst()));
  }
}
