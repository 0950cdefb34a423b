package io.tenure.verification.feed;

import static io.tenure.gateway.forward.RecordingConnection.readBody;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.gateway.forward.RecordingConnection;
import io.tenure.gateway.relay.FeedMember;
import io.tenure.gateway.relay.FeedRelay;
import io.tenure.gateway.relay.ReaderStream;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedHandOff;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The relay against a scripted node, in the orders of events that two connections allow. */
class FeedRelayRulesTest {
  private final MemoryBudget budget = new MemoryBudget(64 << 20);
  private final FeedRelay relay = new FeedRelay(budget.getOwnCaller().buffers(), () -> {});
  private final List<Reader> readers = new ArrayList<>();
  private final Reader first = new Reader(FeedFilter.ALL);
  private final Reader second = new Reader(FeedFilter.ALL);
  private ConnectionHandler source;

  private final class Reader implements ReaderStream {
    final RecordingConnection client = new RecordingConnection();
    final RecordingConnection node = new RecordingConnection();
    final FeedMember member;
    boolean slow;

    Reader(FeedFilter filter) {
      this(filter, "active:1");
    }

    Reader(FeedFilter filter, String nodeAddress) {
      MemoryAccount memory = budget.createCaller("reader", readers.size()).buffers();
      member =
          relay.addReader(this, memory, 0, Address.parse(nodeAddress), new FeedOpen(0, filter));
      member.recordNotice(new FeedNotice(0, FeedNotice.Kind.SUBSCRIBED, 0, 0, null));
      readers.add(this);
    }

    void handOff(int partition, long primaryEpoch, long index) {
      member.acceptHandOff(
          new FeedHandOff(
              List.of(new FeedHandOff.Entry(partition, new LogPosition(primaryEpoch, index))),
              true));
    }

    /** Returns {@code PARTITION.INDEX} of each change, after a check that it is in its range. */
    List<String> listChanges() {
      List<String> changes = new ArrayList<>();
      for (EncodedFrame frame : client.frames) {
        FeedChanges decoded = FeedChanges.decode(readBody(frame));
        ByteReader reader = decoded.openChanges();
        for (IndexRange range : decoded.ranges()) {
          for (long index = range.afterIndex() + 1; index <= range.lastIndex(); index++) {
            assertThat(new EncodedChange(reader).index()).isEqualTo(index);
            changes.add(range.partition() + "." + index);
          }
          assertThat(range.changeCount()).isEqualTo(range.lastIndex() - range.afterIndex());
        }
      }
      return changes;
    }

    List<LogPosition> listSubscriptions() {
      return node.frames.stream()
          .filter(frame -> frame.getType() == FrameTypes.FEED_SUBSCRIBE)
          .map(frame -> FeedSubscribe.decode(readBody(frame)).lastRecord())
          .toList();
    }

    @Override
    public boolean canTakeFrame(int frameBytes) {
      return !slow;
    }

    @Override
    public void sendToReader(Message frame) {
      client.send(frame);
    }

    @Override
    public void sendToNode(Message frame) {
      node.send(frame);
    }

    @Override
    public Connection openNodeConnection(ConnectionHandler handler) {
      source = handler;
      return new RecordingConnection();
    }
  }

  private void openSource(long features) {
    relay.handleTick();
    receiveFrame(new Welcome(Hello.ANY_CLUSTER, Member.NONE, 0, 2, features));
  }

  /** Starts the shared stream at record 10 of epoch 1 in partition 0. */
  private void startSharing() {
    openSource(WireSupport.FEED_HAND_OFF);
    first.handOff(0, 1, 10);
  }

  private void receiveFrame(Message message) {
    source.onFrame(message.getType(), readBody(new EncodedFrame(message, new ByteWriter())));
  }

  private static IndexRange createRange(int partition, long epoch, long after, long last) {
    return new IndexRange(partition, after, last, epoch, (int) (last - after));
  }

  private void receiveRanges(IndexRange... ranges) {
    ByteWriter changes = new ByteWriter();
    for (IndexRange range : ranges) {
      for (long index = range.afterIndex() + 1; index <= range.lastIndex(); index++) {
        EncodedChange.writeHeader(changes, index, 0, EffectKind.PUT, 0, 0, 0);
        changes.writeString("key");
        changes.writeBytes(new byte[1_000]);
      }
    }
    receiveFrame(FeedChanges.create(List.of(ranges), changes));
  }

  private void runTicks(int tickCount, boolean hearsSource, List<Reader> heardReaders) {
    for (int tick = 0; tick < tickCount; tick++) {
      if (hearsSource) {
        receiveFrame(FeedChanges.EMPTY);
      }
      heardReaders.forEach(reader -> reader.member.recordNodeFrame());
      relay.handleTick();
    }
  }

  @Test
  void sendsEachReaderOnlyWhatFollowsItsPositionInItsPartitions() {
    Reader ahead = new Reader(FeedFilter.ALL);
    startSharing();
    first.handOff(1, 1, 20);
    receiveRanges(createRange(0, 1, 10, 13), createRange(1, 1, 20, 21));
    second.handOff(0, 1, 11);
    ahead.handOff(0, 1, 15);
    receiveRanges(createRange(1, 1, 21, 22), createRange(0, 1, 13, 14));
    receiveRanges(createRange(0, 1, 14, 16));

    assertThat(first.listChanges())
        .containsExactly("0.11", "0.12", "0.13", "1.21", "1.22", "0.14", "0.15", "0.16");
    assertThat(second.listChanges()).containsExactly("0.12", "0.13", "0.14", "0.15", "0.16");
    assertThat(ahead.listChanges()).containsExactly("0.16");
    assertThat(readers).allMatch(reader -> reader.listSubscriptions().isEmpty());

    readers.forEach(reader -> reader.member.close());
    assertThat(budget.getBuffers().getUsedBytes()).isZero();
  }

  @Test
  void returnsReaderThatPrecedesTheRecentFrames() {
    startSharing();
    receiveRanges(createRange(0, 1, 10, 12));
    runTicks(20, /* hearsSource= */ true, readers);
    second.handOff(0, 1, 11);
    receiveRanges(createRange(0, 1, 12, 13));

    assertThat(second.listChanges()).isEmpty();
    assertThat(second.listSubscriptions()).containsExactly(new LogPosition(1, 11));
  }

  @Test
  void returnsReaderWhoseLastRecordIsOfAnotherEpoch() {
    startSharing();
    second.handOff(0, 1, 12); // A recovery then loses the records after index 10.
    receiveRanges(createRange(0, 2, 10, 14));

    assertThat(second.listChanges()).isEmpty();
    assertThat(second.listSubscriptions()).containsExactly(new LogPosition(1, 12));
  }

  @Test
  void replaysNoFrameOfAnEndedSubscription() {
    startSharing();
    receiveRanges(createRange(0, 1, 10, 12));
    receiveFrame(new FeedNotice(0, FeedNotice.Kind.NOT_CURRENT, 0, 0, null));
    assertThat(first.listSubscriptions()).containsExactly(new LogPosition(1, 12));

    first.handOff(0, 1, 10);
    second.handOff(0, 1, 11);
    assertThat(second.listChanges()).isEmpty();
  }

  @Test
  void returnsReadersWhenTheSharedStreamIsSilent() {
    startSharing();
    runTicks(30, /* hearsSource= */ true, readers);
    assertThat(first.listSubscriptions()).isEmpty();
    runTicks(7, /* hearsSource= */ false, readers);
    assertThat(first.listSubscriptions()).containsExactly(new LogPosition(1, 10));
  }

  @Test
  void servesNoReaderWhoseRevocationCouldNotArrive() {
    startSharing();
    second.handOff(0, 1, 10);
    runTicks(11, /* hearsSource= */ true, List.of(first));
    receiveRanges(createRange(0, 1, 10, 11));

    assertThat(first.listChanges()).containsExactly("0.11");
    assertThat(second.listChanges()).isEmpty();
  }

  @Test
  void returnsSlowReaderAtItsPosition() {
    startSharing();
    receiveRanges(createRange(0, 1, 10, 11));
    first.slow = true;
    receiveRanges(createRange(0, 1, 11, 12));

    assertThat(first.listChanges()).containsExactly("0.11");
    assertThat(first.listSubscriptions()).containsExactly(new LogPosition(1, 11));
  }

  @Test
  void sharesNothingWithAnotherFilterOrSite() {
    startSharing();
    Reader narrow = new Reader(new FeedFilter("shop/", FeedFilter.ALL.kindMask()));
    narrow.handOff(0, 1, 10);
    Reader remote = new Reader(FeedFilter.ALL, "standby:1");
    remote.handOff(0, 1, 10);
    receiveRanges(createRange(0, 1, 10, 11));

    assertThat(narrow.listChanges()).isEmpty();
    assertThat(remote.listChanges()).isEmpty();
  }

  @Test
  void asksNoEarlierReleaseForAHandOff() {
    openSource(WireSupport.CHANNEL_START);
    runTicks(20, /* hearsSource= */ false, readers);

    assertThat(readers).allMatch(reader -> reader.node.frames.isEmpty());
  }
}
