package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.gateway.forward.RecordingConnection;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.BindCredential;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.channel.ChannelService;
import io.tenure.protocol.channel.ChannelStart;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.channel.SecurePeer;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Both ends agree on the lifetime of a channel without a handshake, whichever frames cross. */
class ChannelStartTest {
  private static final Member NODE = new Member(1, 5);
  private static final int CREDENTIAL_INDEX = 1;
  private static final int MAX_SESSIONS = 2;
  private static final Message CALL = new ClockProbe(1, 0);
  private static final Message ANSWER = new ClockProbe(1, 2);
  private static final Principal CALLER =
      new Principal("caller", Set.of(Role.CLIENT), false, false, Map.of());

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("host").startProcess("test").getEventLoop();
  private final RecordingConnection toNode = new RecordingConnection();
  private final GatewayPeer toGateway = new GatewayPeer();
  private final Multiplexer opener = new Multiplexer(loop, toNode);
  private final Acceptor acceptor = new Acceptor(loop, UUID.randomUUID(), 1000, MAX_SESSIONS);
  private final ConnectionHandler node =
      new ChannelService(loop, acceptor)
          .acceptConnection(toGateway, new Hello(Hello.ANY_CLUSTER, Role.GATEWAY, Member.NONE));
  private final List<Connection> sessions = new ArrayList<>();
  private final List<Integer> receivedByNode = new ArrayList<>();
  private final List<Integer> receivedByCaller = new ArrayList<>();
  private boolean revoked;

  ChannelStartTest() {
    acceptor.setIdentity(NODE);
    acceptor.addService(
        Role.CLIENT,
        (connection, _) -> {
          sessions.add(connection);
          return createRecorder(receivedByNode);
        });
    toNode.send(new BindCredential(CREDENTIAL_INDEX, new Authenticate("token", null)));
  }

  @Test
  void endsWithTheAnswerAndWithoutAFurtherFrame() {
    Channel channel = startCall(NODE);

    sendFromNode(ANSWER);
    deliverToCaller();

    assertThat(Principal.getPeer(sessions.getFirst())).isEqualTo(CALLER);
    assertThat(channel.isAnswered()).isTrue();
    assertThat(opener.getChannelCount()).isZero();
    assertThat(sessions.getFirst().isOpen()).isFalse();
    assertThat(toNode.frames).isEmpty();
  }

  @Test
  void deliversASecondCallThatCrossesTheAnswer() {
    Channel channel = startCall(NODE);
    sendFromNode(ANSWER);

    channel.send(CALL);
    deliverToNode();
    deliverToCaller();

    assertThat(receivedByNode).hasSize(2);
    assertThat(channel.isOpen()).isTrue();
    assertThat(sessions).map(Connection::isOpen).containsExactly(false, true);
  }

  @Test
  void dropsASecondCallThatCrossesAClose() {
    Channel channel = startCall(NODE);
    sessions.getFirst().close();

    channel.send(CALL);
    deliverToNode();

    assertThat(sessions).hasSize(1);
  }

  @Test
  void keepsASessionThatLowersItsWindow() {
    Channel channel = startCall(NODE);

    sendFromNode(new Credit(/* forWrites= */ true, 128));
    sendFromNode(ANSWER);
    deliverToCaller();

    assertThat(List.of(channel, sessions.getFirst())).allMatch(Connection::isOpen);
  }

  @Test
  void keepsASessionWithALargeAnswer() {
    Channel channel = startCall(NODE);

    Result result =
        new Result.Failure(ErrorCode.UNAVAILABLE, "x".repeat(Channel.MAX_SINGLE_CALL_BYTES));
    sendFromNode(new Response(1, 1, result, 0));
    deliverToCaller();

    assertThat(List.of(channel, sessions.getFirst())).allMatch(Connection::isOpen);
  }

  @Test
  void releasesASessionOnlyOnceItsQueuedAnswerIsWritten() {
    startCall(NODE);
    toGateway.queuedBytes = 2L * Connection.WRITABLE_LIMIT_BYTES;
    sendFromNode(ANSWER);
    assertThat(toGateway.frames).isEmpty();

    toGateway.queuedBytes = 0;
    node.onWritable();
    deliverToCaller();

    assertThat(receivedByCaller).containsExactly(FrameTypes.CLOCK_PROBE);
    assertThat(sessions.getFirst().isOpen()).isFalse();
  }

  @Test
  void rejectsACallWithTheClockOfAnEarlierIncarnation() {
    startCall(new Member(NODE.nodeId(), NODE.incarnation() - 1));
    deliverToCaller();

    assertThat(receivedByNode).isEmpty();
    assertThat(receivedByCaller).containsExactly(FrameTypes.CHANNEL_REJECTION);
  }

  @Test
  void endsAndRejectsTheCallsOfARevokedCredential() {
    startCall(NODE);
    revoked = true;
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(sessions.getFirst().isOpen()).isFalse();

    startCall(NODE);
    deliverToCaller();

    assertThat(receivedByNode).hasSize(1);
    assertThat(receivedByCaller).containsExactly(FrameTypes.CHANNEL_REJECTION);
  }

  @Test
  void limitsOnlyTheSessionsThatAreKept() {
    List<Channel> channels = new ArrayList<>();
    for (int count = 0; count < 3 * MAX_SESSIONS; count++) {
      channels.add(startCall(NODE));
    }
    assertThat(sessions).hasSize(3 * MAX_SESSIONS).allMatch(Connection::isOpen);

    channels.forEach(Channel::keepOpen);
    deliverToNode();

    assertThat(sessions).filteredOn(Connection::isOpen).hasSize(MAX_SESSIONS);
  }

  private Channel startCall(Member target) {
    ChannelStart start = new ChannelStart(target, 0, false).withCaller(CREDENTIAL_INDEX, 7, "");
    Channel channel = opener.startChannel(start, createRecorder(receivedByCaller));
    channel.send(CALL);
    deliverToNode();
    return channel;
  }

  private void sendFromNode(Message frame) {
    runOnLoop(() -> sessions.getLast().send(frame));
  }

  private void deliverToNode() {
    List<EncodedFrame> frames = takeFrames(toNode);
    runOnLoop(
        () ->
            frames.forEach(
                frame -> node.onFrame(frame.getType(), RecordingConnection.readBody(frame))));
  }

  private void deliverToCaller() {
    takeFrames(toGateway)
        .forEach(frame -> opener.handleFrame(frame.getType(), RecordingConnection.readBody(frame)));
  }

  private void runOnLoop(Runnable task) {
    loop.execute(task);
    simulation.runFor(Duration.ofMillis(1));
  }

  private static List<EncodedFrame> takeFrames(RecordingConnection connection) {
    List<EncodedFrame> frames = List.copyOf(connection.frames);
    connection.frames.clear();
    return frames;
  }

  private static ConnectionHandler createRecorder(List<Integer> frameTypes) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        frameTypes.add(type);
      }

      @Override
      public void onClose(CloseReason reason, String detail) {}
    };
  }

  private final class GatewayPeer extends RecordingConnection implements SecurePeer {
    @Override
    public Principal getPrincipal() {
      return Principal.UNRESTRICTED;
    }

    @Override
    public String getToken() {
      return "";
    }

    @Override
    public Authenticate findForwardedCredential() {
      throw new UnsupportedOperationException("a node does not forward for a gateway");
    }

    @Override
    public void checkDelegation(Delegation delegation) {
      throw new UnsupportedOperationException("a node does not forward for a gateway");
    }

    @Override
    public CredentialCheck verifyForwardedCredential(Authenticate credential) {
      return () -> {
        if (revoked) {
          throw new AuthenticationException("the token is revoked");
        }
        return CALLER;
      };
    }
  }
}
