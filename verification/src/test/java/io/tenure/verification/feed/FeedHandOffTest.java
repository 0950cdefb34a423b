package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedHandOff;
import io.tenure.protocol.feed.FeedHandOffRequest;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import io.tenure.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's part of the hand-off, with the test in the place of a gateway. */
class FeedHandOffTest implements ConnectionHandler {
  private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.nodes.getFirst();
  private final SimulatedProcess gateway =
      cluster.simulation.addMachine("gateway").startProcess("gateway");
  private final List<FeedHandOff> handOffs = new ArrayList<>();
  private Connection connection;

  FeedHandOffTest() {
    cluster.commitPut(0, "key", 1);
    gateway
        .getEventLoop()
        .execute(() -> connection = gateway.getNetwork().connect(node.getInfo().address(), this));
    sendFrame(new Hello(cluster.clusterId, Role.FEED, Member.NONE));
    sendFrame(new FeedOpen(0, FeedFilter.ALL));
  }

  private void sendFrame(Message frame) {
    gateway.getEventLoop().execute(() -> connection.send(frame));
    cluster.runForMillis(100);
  }

  private static FeedHandOff createHandOff(long index) {
    return new FeedHandOff(List.of(new FeedHandOff.Entry(0, new LogPosition(1, index))), true);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.FEED_HAND_OFF) {
      handOffs.add(FeedHandOff.decode(body));
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    throw new AssertionError(detail);
  }

  @Test
  void keepsReaderInsideARecordThatTheReplicaLacks() {
    sendFrame(new FeedSubscribe(0, 1, FeedSubscribe.UNBOUNDED, new LogPosition(1, 2)));
    sendFrame(new FeedHandOffRequest());
    cluster.commitPut(0, "key", 1);
    cluster.runForMillis(100);
    sendFrame(new FeedHandOffRequest());

    assertThat(handOffs).containsExactly(new FeedHandOff(List.of(), false), createHandOff(2));
  }

  @Test
  void answersOnlyOnceTheStreamIsDrained() {
    sendFrame(new FeedSubscribe(0, 1, FeedSubscribe.UNBOUNDED, new LogPosition(1, 1)));
    node.setWorkersPaused(true);
    cluster.commitPut(0, "key", 1);
    cluster.runForMillis(100);
    sendFrame(new FeedHandOffRequest());
    cluster.commitPut(0, "key", 1);
    cluster.runForMillis(100);
    node.setWorkersPaused(false);
    cluster.runForMillis(100);

    assertThat(handOffs).containsExactly(createHandOff(3));
  }
}
