package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway merges equal watches, and each still gets every change once. */
class GatewayWatchTest extends GatewayScenario {
  private static final int WATCHER_COUNT = 40;

  private final List<SimulatedGateway> gateway = cluster.getGateways().subList(0, 1);

  @Test
  void getsEachChangeFromTheNodeOnceForAllWatchers() {
    List<FeedReader> watches = openWatches();

    assertThat(countPushesOfAChange(watches, "first")).isEqualTo(2);
    cluster.getPrimary(0).kill();
    putValue("other", "");
    cluster.runFor(ofSeconds(10));
    assertThat(countPushesOfAChange(watches, "second")).isLessThanOrEqualTo(3);

    watches.forEach(FeedReader::close);
    cluster.runFor(ofSeconds(1));
    assertThat(gateway.getFirst().getGateway().measureUsage().sharedWatchCount()).isZero();
  }

  @Test
  void replacesAnUnsentPositionByTheNextChange() {
    List<FeedReader> watches = openWatches();
    cluster.runFor(ofSeconds(3));
    FrameRules.Rule heldPushes =
        rules.holdFrames(selectEnvelopes(cluster.getPrimary(0), FrameTypes.WATCH_PUSH));
    putValue("other", "");
    cluster.runUntil(heldPushes::hasMatched, ofSeconds(3));
    putValue("job", "value");
    FrameRules.Rule copies =
        rules.countFrames(selectEnvelopes(gateway.getFirst(), FrameTypes.WATCH_PUSH));

    heldPushes.remove();

    watches.forEach(watch -> assertThat(readValues(watch, 1)).containsExactly("value"));
    assertThat(copies.getMatchCount()).isBetween(WATCHER_COUNT, WATCHER_COUNT * 3 / 2);
  }

  @Test
  void deliversABurstInOrderToEveryWatcher() {
    List<FeedReader> watches = openWatches();
    FrameRules.Rule heldPushes =
        rules.holdFrames(selectEnvelopes(cluster.getPrimary(0), FrameTypes.WATCH_PUSH));
    List<String> values = IntStream.range(0, 40).mapToObj(index -> "v" + index).toList();
    values.forEach(value -> putValue("job", value));

    heldPushes.remove();

    watches.forEach(watch -> assertThat(readValues(watch, values.size())).isEqualTo(values));
  }

  @Test
  void missesNoChangeAfterAnOldCursor() {
    FeedReader first = openWatch(WatchOptions.key("job"));
    FeedCursor cursor = pollBatch(first).cursor();
    first.close();
    openWatches();
    List<String> values = IntStream.range(0, 30).mapToObj(index -> "v" + index).toList();
    values.forEach(value -> putValue("job", value));

    assertThat(readValues(openWatch(WatchOptions.key("job").resumeAfter(cursor)), values.size()))
        .isEqualTo(values);
  }

  @Test
  void refusesACursorIntoAnotherHistory() {
    openWatches();
    long index = putValue("other", "");
    LogPosition foreignRecord = new LogPosition(cluster.getConfig(0).primaryEpoch() + 1, index);
    FeedFilter filter = findWatchedFilter();
    FrameRules.Rule passedOpens =
        rules.countFrames(selectEnvelopes(gateway.getFirst(), FrameTypes.WATCH_OPEN));

    sendWatchOpen(
        new WatchOpen(
            1, filter, new FeedSubscribe(0, index, FeedSubscribe.UNBOUNDED, foreignRecord)));
    putValue("job", "value");
    cluster.runFor(ofSeconds(1));

    assertThat(passedOpens.getMatchCount()).as("opens that the node judges").isEqualTo(1);
  }

  private FeedFilter findWatchedFilter() {
    List<FeedFilter> filters = new ArrayList<>();
    Predicate<SimulatedFrame> opens = selectEnvelopes(gateway.getFirst(), FrameTypes.WATCH_OPEN);
    rules.addListener(
        frame -> {
          if (opens.test(frame)) {
            ByteReader body = frame.body();
            body.readVarLong();
            body.readByte();
            filters.add(WatchOpen.decode(body).filter());
          }
        });
    pollBatch(openWatch(WatchOptions.key("job")));
    cluster.runFor(ofSeconds(1));
    return filters.getFirst();
  }

  private void sendWatchOpen(WatchOpen open) {
    SimulatedProcess process = cluster.connectClient().getProcess();
    ConnectionHandler ignoring =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {}

          @Override
          public void onClose(CloseReason reason, String detail) {}
        };
    process
        .getEventLoop()
        .execute(
            () -> {
              Hello hello = new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE);
              Connection connection =
                  process.getNetwork().connect(gateway.getFirst().getAddress(), ignoring);
              connection.send(hello);
              Connection channel =
                  new Multiplexer(process.getEventLoop(), connection)
                      .openChannel(cluster.getPrimary(0).getNodeId(), 0, false, ignoring);
              channel.send(hello);
              channel.send(open);
            });
    cluster.runFor(ofSeconds(1));
  }

  /** Opens watches at different positions of the log. */
  private List<FeedReader> openWatches() {
    List<FeedReader> watches = new ArrayList<>();
    for (int index = 0; index < WATCHER_COUNT; index++) {
      putValue("other", "");
      watches.add(openWatch(WatchOptions.key("job")));
      pollBatch(watches.getLast());
    }
    cluster.runFor(ofSeconds(1));
    return watches;
  }

  private long countPushesOfAChange(List<FeedReader> watches, String value) {
    long earlierCount = cluster.getCount(Counters.Event.WATCH_PUSHES);
    putValue("job", value);
    watches.forEach(watch -> assertThat(readValues(watch, 1)).containsExactly(value));
    return cluster.getCount(Counters.Event.WATCH_PUSHES) - earlierCount;
  }

  private FeedReader openWatch(WatchOptions options) {
    return cluster.awaitResult(connectWorker(gateway).getApi().watchAsync(options));
  }

  private FeedBatch pollBatch(FeedReader watch) {
    Optional<FeedBatch> batch = cluster.awaitResult(watch.pollAsync(ofSeconds(5)));
    assertThat(batch).isPresent();
    return batch.orElseThrow();
  }

  private List<String> readValues(FeedReader watch, int count) {
    List<String> values = new ArrayList<>();
    for (int poll = 0; poll < 100 && values.size() < count; poll++) {
      pollBatch(watch).changes().forEach(change -> values.add(change.valueAsString()));
    }
    return values;
  }
}
