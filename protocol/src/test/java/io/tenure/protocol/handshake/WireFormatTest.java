package io.tenure.protocol.handshake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.DelegationRequest;
import io.tenure.protocol.channel.BindCredential;
import io.tenure.protocol.channel.ChannelClose;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.Drain;
import io.tenure.protocol.channel.Envelope;
import io.tenure.protocol.feed.ConsumerRegister;
import io.tenure.protocol.feed.ConsumerRegistered;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedConfirm;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.feed.LagReply;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.protocol.feed.WatchClose;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.feed.WatchRefusal;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.protocol.request.WriteOrder;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Pins the bytes of every frame, operation, condition and result that clients exchange with nodes.
 */
class WireFormatTest {
  private static final Path GOLDEN_FILE = Path.of("src/test/resources/wire-version-2.txt");
  private static final Path ACTUAL_FILE = Path.of("target/wire-version-2.txt");
  private static final UUID CLUSTER_ID = new UUID(0x0102030405060708L, 0x090A0B0C0D0E0F10L);
  private static final byte[] KEY = {'k', 'e', 'y'};
  private static final byte[] VALUE = {0, (byte) 0xFF};
  private static final Delegation DELEGATION = new Delegation(KEY, "subject", 300, VALUE);
  private static final Member MEMBER = new Member(1, 2);
  private static final ReleaseSecret SECRET = new ReleaseSecret(7);
  private static final LockStatus LOCK = new LockStatus(KEY, "holder", 1, 2, 300, 4);
  private static final PartitionConfig CONFIG =
      new PartitionConfig(
          3,
          9,
          8,
          MEMBER,
          List.of(MEMBER, new Member(4, 5)),
          List.of(1, 4, 6),
          4,
          true,
          1L << 40,
          false);

  private final List<String> lines = new ArrayList<>();

  @Test
  void encodesAndDecodesGoldenBytes() throws IOException {
    addConnectionFrames();
    addChannelFrames();
    addRequests();
    addResponses();
    addFeedFrames();
    for (Class<?> type :
        List.of(
            ErrorCode.class,
            Role.class,
            EndpointKind.class,
            CloseReason.class,
            EffectKind.class,
            FeedNotice.Kind.class,
            LagReply.Status.class,
            NodeInfo.Lifecycle.class)) {
      lines.add(type.getSimpleName() + " " + Arrays.toString(type.getEnumConstants()));
    }
    Files.write(ACTUAL_FILE, lines);
    assertThat(String.join("\n", lines))
        .as("frames, as written to %s", ACTUAL_FILE)
        .isEqualTo(String.join("\n", Files.readAllLines(GOLDEN_FILE)));
  }

  private void addConnectionFrames() {
    addFrame(
        new Hello(CLUSTER_ID, Role.CLIENT, MEMBER, new WireSupport(2, 3, 5), 6, 7), Hello::decode);
    addFrame(new Welcome(CLUSTER_ID, MEMBER, 300, 2, 5), Welcome::decode);
    addFrame(new Refusal(ErrorCode.WRONG_CLUSTER, "reason"), Refusal::decode);
    addFrame(new Authenticate("token", DELEGATION), Authenticate::decode);
    addFrame(new MapRequest(300, true), MapRequest::decode);
    addFrame(
        new RouteUpdate(1, 300, 8, List.of(), new byte[] {7, 5, 1, 2, 0, 0}), RouteUpdate::decode);
    NodeInfo node =
        new NodeInfo(
            1,
            "node",
            new Address("localhost", 7400),
            "host",
            "zone",
            2,
            true,
            NodeInfo.Lifecycle.ACTIVE);
    addFrame(
        new MapUpdate(1, 2, 4, List.of(node), List.of(CONFIG), new ClusterMode(5, 6)),
        MapUpdate::decode);
    addFrame(new RouteWatch(3, 8), RouteWatch::decode);
    addFrame(new RouteNotice(CONFIG, node), RouteNotice::decode);
    addFrame(new RelayHint(KEY, 3), RelayHint::decode);
    addFrame(
        new RelayedGet(new Request(7, 6, 5, 1, 3, 4, 300, new Operation.Get(KEY))),
        RelayedGet::decode);
    addFrame(new Credit(true, 70_000), Credit::decode);
    addFrame(new ClockProbe(1, 2), ClockProbe::decode);
    addFrame(new AdminMessage(1, VALUE), AdminMessage::decode);
  }

  private void addChannelFrames() {
    addFrame(new ChannelOpen(300, 1, 2, true, ""), ChannelOpen::decode);
    addFrame(
        "ChannelOpen.WithAddress", new ChannelOpen(300, 1, 2, true, "a:1"), ChannelOpen::decode);
    addFrame(new ChannelClose(300, CloseReason.RESET, "detail"), ChannelClose::decode);
    addFrame(
        new Envelope(300, new MapRequest(1)),
        reader -> {
          long channelId = reader.readVarLong();
          assertThat(reader.readByte()).isEqualTo(FrameTypes.MAP_REQUEST);
          return new Envelope(channelId, MapRequest.decode(reader));
        });
    addFrame(new BindCredential(2, Authenticate.BY_CERTIFICATE), BindCredential::decode);
    addFrame(new Drain(300), Drain::decode);
    addFrame(new DelegationRequest(), reader -> new DelegationRequest());
    addFrame(DELEGATION, Delegation::decode);
  }

  private void addRequests() {
    List<Condition> conditions =
        List.of(
            new Condition.VersionEquals(KEY, 1),
            new Condition.Absent(KEY),
            new Condition.Present(KEY),
            new Condition.LockHeld(KEY, 3));
    for (Operation operation :
        List.<Operation>of(
            new Mutation.Put(KEY, VALUE, 300, 0),
            new Mutation.Delete(KEY),
            new Mutation.Acquire(KEY, 1, 2000, "holder", true, SECRET),
            new Mutation.Release(KEY, 1, SECRET),
            new Operation.Get(KEY),
            new Operation.Scan(KEY, VALUE, 300),
            new Operation.Transaction(conditions, List.of(new Mutation.Delete(KEY))),
            new Operation.GrantLease(2000, SECRET),
            new Operation.RenewLease(1),
            new Operation.RenewLeases(new long[] {1, 300}),
            new Operation.RevokeLease(2, true, SECRET),
            new Operation.ShowLease(1),
            new Operation.AwaitGrant(KEY, 1, 300, 2),
            new Operation.CancelWait(KEY, 2, true, 3, SECRET),
            new Operation.CheckToken(KEY, 1),
            new Operation.ShowLock(KEY, /* includesShared= */ false),
            new Operation.ListLocks(KEY, VALUE, 300, /* includesShared= */ false),
            new Operation.ShowTraffic())) {
      addFrame(
          "Request." + operation.getClass().getSimpleName(),
          new Request(
              7,
              6,
              5,
              1,
              3,
              4,
              300,
              operation,
              WriteOrder.ORDERED,
              2,
              new CallOrigin(3, 200),
              new ClockRange(8, 9)),
          Request::decode);
    }
  }

  private void addResponses() {
    for (Result result :
        List.<Result>of(
            new Result.Failure(ErrorCode.OVERLOADED, "reason"),
            new Result.Redirect(CONFIG, 2, true),
            new Result.Found(VALUE, 0, VALUE.length, 1, 2, 3, 4),
            new Result.NotFound(1),
            new Result.Written(300, 1, true),
            new Result.Conflict(ErrorCode.LOCK_HELD, "reason", -1, 2, LOCK),
            new Result.KeyPage(List.of(new ScanRow(KEY, VALUE, 1, 2, 3)), true, 4),
            new Result.LeaseGranted(1, 2000, 300),
            new Result.LeasesRenewed(new long[] {300, 0}),
            new Result.LeaseStatus(2, 2000, 300, true, "owner", List.of(KEY), List.of(VALUE)),
            new Result.LockGranted(1, 2, 300),
            new Result.Queued(1, 2, 300),
            new Result.NotEvaluated(Result.NotEvaluated.Reason.ORIGIN_TOO_OLD),
            new Result.LockPage(List.of(LOCK), false, 5),
            new Result.Traffic(
                new TrafficReport(
                    "node",
                    1,
                    2,
                    300,
                    List.of(
                        new TrafficReport.Count(
                            new TrafficReport.Subject(TrafficReport.Kind.CALLER, "owner", "a"),
                            4)))))) {
      addFrame(
          "Response." + result.getClass().getSimpleName(),
          new Response(6, 1, result, 300),
          Response::decode);
    }
    LockStatus shownLock =
        LOCK.withCallers("owner", "a:1", List.of(new LockStatus.Waiter("next", 3, "other", "b:2")));
    addFrame(
        "Response.LockPage.WithCallers",
        new Response(6, 1, new Result.LockPage(List.of(shownLock), false, 5), 300),
        Response::decode);
  }

  private void addFeedFrames() {
    addFrame(new FeedOpen(1, new FeedFilter("prefix", 3)), FeedOpen::decode);
    addFrame(new FeedConfirm(3), FeedConfirm::decode);
    addFrame(
        new FeedSubscribe(3, 300, FeedSubscribe.UNBOUNDED, new LogPosition(2, 301)),
        FeedSubscribe::decode);
    ByteWriter changes = new ByteWriter();
    EncodedChange.writeHeader(changes, 301, 1, EffectKind.PUT, 2, 3, 4);
    changes.writeBytes(KEY);
    changes.writeBytes(VALUE);
    addFrame(
        FeedChanges.create(List.of(new IndexRange(3, 300, 302, 2, 1)), changes),
        FeedChanges::decode);
    addFrame(
        new FeedNotice(2, FeedNotice.Kind.HISTORY_MISSING, 300, 2, CONFIG), FeedNotice::decode);
    LagRequest request = new LagRequest(3, 300, true, new LogPosition(2, 301));
    addFrame(request, LagRequest::decode);
    addFrame(
        new LagReply(request, LagReply.Status.HISTORY_MISSING, 2, 3, 4, List.of(5, 6)),
        LagReply::decode);
    addFrame(new ConsumerRegister("billing"), ConsumerRegister::decode);
    addFrame(new ConsumerRegistered(2, 3), ConsumerRegistered::decode);
    addFrame(
        new WatchOpen(
            7,
            new FeedFilter("k", 3, true),
            new FeedSubscribe(3, 300, 302, new LogPosition(2, 301))),
        WatchOpen::decode);
    addFrame(new WatchClose(7), WatchClose::decode);
    addFrame(
        new WatchPush(7, 301, 2, 1, new FeedChanges(List.of(), VALUE.length, VALUE)),
        WatchPush::decode);
    addFrame(
        new WatchNotice(7, new FeedNotice(2, FeedNotice.Kind.MOVED, 1, 0, null)),
        WatchNotice::decode);
    addFrame(new WatchRefusal(7, ErrorCode.OVERLOADED, "reason"), WatchRefusal::decode);
  }

  private void addFrame(Message message, Function<ByteReader, Message> decoder) {
    addFrame(message.getClass().getSimpleName(), message, decoder);
  }

  private void addFrame(String name, Message message, Function<ByteReader, Message> decoder) {
    byte[] body = encodeBody(message);
    assertThat(encodeBody(decoder.apply(new ByteReader(body)))).as(name).isEqualTo(body);
    lines.add(name + " " + message.getType() + " " + HexFormat.of().formatHex(body));
  }

  private static byte[] encodeBody(Message message) {
    ByteWriter writer = new ByteWriter();
    message.encode(writer);
    return writer.toByteArray();
  }
}
